// Three Freshet nodes for the example, with a SQLite file and a directory for their database and bucket.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

const STAYS_DEAD_MS = 5000;

export class Cluster {
  #home = mkdtempSync(join(tmpdir(), "freshet-chat-"));
  #nodes = [{}, {}, {}];
  #adminToken;

  constructor(program) {
    this.program = program;
    process.on("exit", () => {
      this.#nodes.forEach((node) => node.child?.kill("SIGKILL"));
      rmSync(this.#home, { recursive: true, force: true, maxRetries: 10 });
    });
  }

  async start() {
    this.#run("key", "new");
    this.#adminToken = this.#run("token", "--admin", "--expires-in=30d");
    for (const node of this.#nodes) await this.#launch(node);
  }

  urls() {
    return this.#nodes.map((node) => node.url);
  }

  // A real application would sign its own with a JWT library, as docs/security.md shows.
  token(...rights) {
    return this.#run("token", ...rights, "--expires-in=5m");
  }

  // For the page's diagram. A real application does not care which node owns what.
  async describe(stream) {
    const owner = await this.#owner(stream);
    return this.#nodes.map((node) => ({ url: node.url, up: node.isUp, owns: node === owner }));
  }

  async killOwner(stream) {
    const node = await this.#owner(stream);
    if (!node?.isUp || this.#nodes.filter((node) => node.isUp).length === 1) return;
    node.isUp = false;
    node.child.kill("SIGKILL");
    sleep(STAYS_DEAD_MS).then(() => this.#launch(node));
  }

  // A young cluster is still spreading its shards. If this one moved, killing its owner would no
  // longer cut the page off, which is what the example is there to show.
  async pin(stream) {
    const { shard, node_epoch: owner } = await (await this.#admin(`owner/${stream}`)).json();
    await this.#admin(`pin/${shard}/${owner}`, { method: "POST" });
  }

  async #owner(stream) {
    const { url } = await (await this.#admin(`owner/${stream}`)).json();
    return this.#nodes.find((node) => node.url === url);
  }

  // A node that has just started answers 503 until it knows which tokens are revoked.
  // One that is being killed does not answer.
  async #admin(path, request) {
    const headers = { Authorization: `Bearer ${this.#adminToken}` };
    const signal = AbortSignal.timeout(30_000);
    for (; ; await sleep(100)) {
      const { adminUrl } = this.#nodes.find((node) => node.isUp);
      const asking = fetch(`${adminUrl}/${path}`, { ...request, headers, signal });
      const response = await asking.catch(() => signal.throwIfAborted());
      if (response && response.status !== 503) return response;
      await response?.body?.cancel();
    }
  }

  #run(...args) {
    return `${execFileSync(this.program, args, { cwd: this.#home, env: {}, stdio: "pipe" })}`.trim();
  }

  // The node takes any free ports, and its log says which. After a kill it has its old URL again.
  async #launch(node) {
    const ports = ["--admin-listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0"];
    ports.push(`--listen=${node.url ? new URL(node.url).host : "127.0.0.1:0"}`);
    const flags = ["--sql=sqlite:meta.db", "--store=bucket", "--create", "--threads=2", "--log-format=json"];
    flags.push("--auth-keys=auth-keys.json");
    const options = { cwd: this.#home, env: {}, stdio: ["ignore", "ignore", "pipe"] };
    node.child = spawn(this.program, ["serve", ...flags, ...ports], options);
    const log = createInterface(node.child.stderr).on("line", (line) => {
      const { level, message, url, admin_url: adminUrl } = JSON.parse(line);
      if (message === "joining") Object.assign(node, { url, adminUrl });
      if (message.startsWith("serving")) log.emit("serving");
      if (level !== "INFO") console.error(line);
    });
    await once(log, "serving", { signal: AbortSignal.timeout(60_000) });
    node.isUp = true;
  }
}
