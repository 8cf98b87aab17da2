// A real cluster that asks for tokens, and real load balancers in front of it, for the clients' tests.

import assert from "node:assert/strict";
import { createPrivateKey, sign } from "node:crypto";
import { chmodSync, existsSync, readFileSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";

import { ROOT, program, scratch, start, until } from "../browser/rig.js";

export { ROOT, openPage, start, until } from "../browser/rig.js";

// An address on loopback that no other process uses, so that any port on it is free.
const OWN_HOST = `127.${64 + (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;
let nextPort = 14437;

/** Starts three nodes with PostgreSQL and the stand-in store, which last as long as the test. */
export async function startCluster(test, labFlags = [], nodeFlags = ["--threads=2"]) {
  const stateFile = resolve(scratch(), "state.json");
  const args = ["up", "--tenants=1", `--state=${stateFile}`, ...labFlags, "--", ...nodeFlags];
  const lab = process.env.FRESHET_LAB_BIN ?? program("freshet-lab");
  const running = start(test, lab, args, { stdio: ["ignore", "ignore", "pipe"] });
  running.stderr.on("data", (text) => {
    if (/error/i.test(text)) process.stderr.write(text);
  });
  await until(() => existsSync(stateFile));
  const state = JSON.parse(readFileSync(stateFile, "utf8"));
  const key = createPrivateKey({ key: state.signing_key, encoding: "hex", format: "der", type: "pkcs8" });

  return {
    state,
    nodes: state.nodes,
    urls: state.nodes.map((node) => node.url),
    /** Kills the node that a load balancer has named in `Served-By`. nginx lists all that it tried. */
    kill(servedBy) {
      const node = state.nodes.find(({ url }) => servedBy.endsWith(new URL(url).host));
      process.kill(node.pid, "SIGKILL");
    },
    /** Cuts the first node from its peers, if the lab was given `--cuttable`. */
    cutFirst: () => running.kill("SIGUSR1"),
    /** Mints a token as docs/security.md says. It lasts for `seconds`, or up to one more. */
    token({ read = ["*"], write = ["*"], seconds = 3600, ...rights } = {}) {
      const encode = (part) => Buffer.from(JSON.stringify(part)).toString("base64url");
      const claims = { exp: Math.ceil(Date.now() / 1000) + seconds, freshet: { read, write, ...rights } };
      const signed = `${encode({ alg: "EdDSA", kid: "lab" })}.${encode(claims)}`;
      return `${signed}.${sign(null, Buffer.from(signed), key).toString("base64url")}`;
    },
  };
}

/** Starts HAProxy with deploy/haproxy.cfg, as `edit` changes it, and returns its URL. */
export async function startHaproxy(test, cluster, edit = (settings) => settings) {
  const address = `${OWN_HOST}:${nextPort++}`;
  const settings = deployed("haproxy.cfg", cluster)
    .replace("bind :4437", `bind ${address}`)
    .replace(/^backend nodes$/m, `$&
      http-response set-header Served-By %si:%sp
      http-response add-header Access-Control-Expose-Headers Served-By`)
    .replace(/node(\d) (\S+) port 4438/g, (_, number, node) => {
      return `node${number} ${node} port ${new URL(cluster.nodes[number - 1].admin_url).port}`;
    });
  const file = resolve(scratch(), "haproxy.cfg");
  writeFileSync(file, edit(settings));
  return startBalancer(test, address, "haproxy", ["-q", "-db", "-n", "4000", "-f", file]);
}

/** Starts nginx with deploy/nginx.conf, as `edit` changes it, and returns its URL. */
export async function startNginx(test, cluster, edit = (settings) => settings) {
  const address = `${OWN_HOST}:${nextPort++}`;
  const inMemory = scratch(existsSync("/dev/shm") ? "/dev/shm" : undefined);
  chmodSync(inMemory, 0o755);
  const settings = deployed("nginx.conf", cluster)
    .replace(/10\.0\.0\.(\d):4438/g, (_, number) => new URL(cluster.nodes[number - 1].admin_url).host)
    .replace("/run/nginx-freshet", resolve(inMemory, "checks"))
    .replace("listen 4437;", `listen ${address}; add_header Served-By $upstream_addr;`);
  const folder = scratch();
  // Started by root, nginx gives its workers to another user, who keeps large bodies here.
  chmodSync(folder, 0o755);
  const kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
  const temporaryPaths = kinds.map((kind) => `${kind}_temp_path ${kind};`).join(" ");
  writeFileSync(
    resolve(folder, "nginx.conf"),
    `daemon off; pid nginx.pid; error_log stderr crit; events { worker_connections 1000; }
    http { ${temporaryPaths}\n${edit(settings)} }`,
  );
  return startBalancer(test, address, "nginx", ["-p", folder, "-c", "nginx.conf", "-e", "stderr"]);
}

/** A file of deploy/, with the cluster's addresses in place of the examples. */
function deployed(name, cluster) {
  const text = readFileSync(resolve(ROOT, "deploy", name), "utf8");
  return text.replace(/10\.0\.0\.(\d):4437/g, (_, number) => new URL(cluster.urls[number - 1]).host);
}

async function startBalancer(test, address, command, args) {
  const env = { PATH: `${process.env.PATH}:/usr/sbin` };
  const child = start(test, command, args, { env });
  const url = `http://${address}`;
  await until(async () => {
    assert.equal(child.exitCode, null, `${command} has ended`);
    return (await fetch(`${url}/openapi.json`).catch(() => null))?.ok;
  });
  return url;
}

export const range = (count) => Array.from({ length: count }, (_, number) => number);

/** The values of all of an iterator's records. */
export async function values(records) {
  const found = [];
  for await (const record of records) found.push(record.value);
  return found;
}

/** The environment in which `python3` finds the client, and what scripts/install has fetched for it. */
export function pythonEnvironment() {
  const tools = resolve(ROOT, process.env.CARGO_TARGET_DIR ?? "target", "tools/python-client");
  const PYTHONPATH = `${resolve(ROOT, "clients/python/src")}:${tools}`;
  return { ...process.env, PYTHONPATH, PYTHONDONTWRITEBYTECODE: "1" };
}
