// Three Freshet nodes for the example, with a SQLite file and a directory for their database and bucket.

import { spawn } from "node:child_process";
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

  constructor(program) {
    this.program = program;
    process.on("exit", () => {
      this.#nodes.forEach((node) => node.child?.kill("SIGKILL"));
      rmSync(this.#home, { recursive: true, force: true, maxRetries: 10 });
    });
  }

  async start() {
    for (const node of this.#nodes) await this.#launch(node);
  }

  urls() {
    return this.#nodes.filter((node) => node.isUp).map((node) => node.url);
  }

  // For the page's diagram. A real application does not care which node owns what.
  async describe(stream) {
    const owner = await this.#owner(stream);
    return this.#nodes.map((node) => ({ url: node.url, up: node.isUp, owns: node === owner }));
  }

  async killOwner(stream) {
    const node = await this.#owner(stream);
    if (!node?.isUp || this.urls().length === 1) return;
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

  #admin(path, request) {
    return fetch(`${this.#nodes.find((node) => node.isUp).adminUrl}/${path}`, request);
  }

  // The node takes any free ports, and its log says which.
  async #launch(node) {
    const ports = ["--listen", "--admin-listen", "--peer-listen"].map((it) => `${it}=127.0.0.1:0`);
    const flags = ["--sql=sqlite:meta.db", "--store=bucket", "--threads=2", "--log-format=json"];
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
