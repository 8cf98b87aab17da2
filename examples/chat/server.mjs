// The application's own server. It writes answers to Freshet, and holds no connection to a reader.

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";

import { Cluster } from "./cluster.mjs";
import { speak } from "./model.mjs";
import { writer } from "./writer.mjs";

const FILES = {
  "/": ["index.html", "text/html; charset=utf-8"],
  "/chat.js": ["chat.js", "text/javascript"],
  "/reader.js": ["reader.js", "text/javascript"],
  "/style.css": ["style.css", "text/css"],
};

const cluster = new Cluster(process.argv[2]);

async function create(stream) {
  const request = { method: "PUT", headers: { "Content-Type": "application/json" } };
  const response = await fetch(`${cluster.urls()[0]}/v1/stream/${stream}`, request);
  if (!response.ok) throw new Error(await response.text());
  if (response.status === 201) await cluster.pin(stream);
}

async function ask(stream, question) {
  const append = writer(() => cluster.urls(), stream);
  const turn = crypto.randomUUID();
  await append({ turn, question });
  for await (const word of speak(question)) await append({ turn, word });
  await append({ turn, done: true });
}

async function serve(request, response) {
  if (request.url in FILES) {
    const [file, type] = FILES[request.url];
    const body = await readFile(new URL(`page/${file}`, import.meta.url));
    return response.setHeader("Content-Type", type).end(body);
  }
  const [, stream, action] = request.url.match(/^\/(chats\/[\w-]{1,64})(\/\w+)?$/) ?? [];
  switch (stream && `${request.method} ${action ?? ""}`.trim()) {
    case "PUT":
      await create(stream);
      return response.end();
    case "POST /ask":
      // The answer goes on being written, whether or not anybody is still there to read it.
      ask(stream, await text(request)).catch(console.error);
      return response.writeHead(202).end();
    case "GET /nodes":
      return response.end(JSON.stringify(await cluster.describe(stream)));
    case "POST /kill":
      await cluster.killOwner(stream);
      return response.end();
    default:
      return response.writeHead(404).end();
  }
}

for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => process.exit());
await cluster.start();
const server = createServer((request, response) =>
  serve(request, response).catch((error) => response.writeHead(503).end(error.message)),
);
server.listen(process.env.PORT ?? 4440, "127.0.0.1", () =>
  console.log(`Open http://127.0.0.1:${server.address().port}`),
);
