// Runs cases with each client, against one cluster.
//
// A client is driven by a small program in its own language, which takes a command on each line of JSON and
// answers each by its `id`. Its requests pass through proxies, where a case sees them and breaks them.

import { once } from "node:events";
import { createInterface } from "node:readline";

import { Freshet } from "../../../clients/typescript/dist/index.js";
import { program } from "../../browser/rig.js";
import { ROOT, pythonEnvironment, start, startCluster } from "../rig.js";
import { startNetwork } from "./network.js";

const DRIVERS = {
  TypeScript: ["node", `${ROOT}/testing/clients/shared/driver.js`],
  asyncio: ["python3", `${ROOT}/testing/clients/shared/driver.py`, "asyncio"],
  "plain Python": ["python3", `${ROOT}/testing/clients/shared/driver.py`, "plain"],
  Rust: [program("examples/client-driver")],
};

/** Starts a driver, and returns the function that has it do a command. That rejects with the error's `code`. */
function startDriver(t, [command, ...args]) {
  const driver = start(t, command, args, { env: pythonEnvironment(), stdio: ["pipe", "pipe", "inherit"] });
  createInterface(driver.stdout).on("line", (line) => driver.emit(`answer ${JSON.parse(line).id}`, line));
  let lastId = 0;
  return async (fields) => {
    driver.stdin.write(`${JSON.stringify({ ...fields, id: ++lastId })}\n`);
    const { value, error } = JSON.parse(await once(driver.setMaxListeners(0), `answer ${lastId}`));
    if (error) throw Object.assign(new Error(error), { code: error });
    return value;
  };
}

/** Runs `cases` with every client, and `scriptingCases` with all but the Rust client. */
export async function runWithEachClient(t, cases, scriptingCases) {
  const cluster = await startCluster(t, [], ["--threads=2", "--max-record-size=1MiB"]);
  const direct = new Freshet({ url: cluster.urls[0], token: cluster.token() });
  let lastCase = 0;

  async function runCase(t, check, driver, speaksHttp2) {
    const send = startDriver(t, driver);
    const network = await startNetwork(t, cluster, speaksHttp2);
    let lastClient = 0;
    async function connect(options) {
      const client = ++lastClient;
      const defaults = { urls: [network.urls[0]], token: cluster.token(), patienceMs: 60_000, direct: false };
      await send({ command: "connect", client, ...defaults, ...options });
      return (command, fields) => send({ command, client, ...fields });
    }
    const prefix = `case-${++lastCase}/`;
    await check({ cluster, network, connect, direct, prefix, stream: `${prefix}s` });
  }

  const runAll = ([language, driver]) =>
    t.test(language, async (t) => {
      const own = language === "Rust" ? cases : { ...cases, ...scriptingCases };
      for (const [name, check] of Object.entries(own)) {
        await t.test(name, { timeout: 90_000 }, (t) => runCase(t, check, driver, language === "Rust"));
      }
    });
  await Promise.all(Object.entries(DRIVERS).map(runAll));
}
