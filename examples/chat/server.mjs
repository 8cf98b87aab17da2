// The application's own server. It writes answers to Freshet, and holds no connection to a reader.

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import { convertToModelMessages, streamText } from "ai";
import { build } from "esbuild";
import { Freshet } from "freshet-client";
import { stopAnswer, storeAnswer } from "freshet-client/ai";

import { Cluster } from "./cluster.mjs";
import { model } from "./model.mjs";

const page = (file) => fileURLToPath(new URL(`page/${file}`, import.meta.url));
const bundle = await build({ entryPoints: [page("chat.js")], bundle: true, format: "esm", write: false });
const FILES = {
  "/": [await readFile(page("index.html")), "text/html; charset=utf-8"],
  "/chat.js": [bundle.outputFiles[0].text, "text/javascript"],
  "/style.css": [await readFile(page("style.css")), "text/css"],
};

for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => process.exit());
const cluster = new Cluster(process.argv[2]);
await cluster.start();
const freshet = new Freshet({ url: cluster.urls(), token: () => cluster.token("--read=chats/", "--write=chats/") });

async function ask(stream, messages) {
  const prompt = await convertToModelMessages(messages);
  const answer = (abortSignal) => streamText({ model, prompt, abortSignal }).toUIMessageStream();
  const producer = freshet.producer({ create: true });
  const { response, stored } = await storeAnswer({ producer, stream, message: messages.at(-1), answer });
  // The answer goes on being written, whether or not anybody is still there to read it.
  stored.catch(console.error);
  // The first question is the chat's title in the sidebar.
  const title = messages[0].parts[0].text?.slice(0, 80);
  if (messages.length === 1) freshet.configure(stream, { meta: { title } }).catch(console.error);
  return response;
}

async function serve(request, response) {
  if (request.url in FILES) {
    const [body, type] = FILES[request.url];
    return response.setHeader("Content-Type", type).end(body);
  }
  // A real application would check here that the chat is this user's.
  const [, stream, action] = request.url.match(/^\/(chats\/[\w-]{1,64})(\/\w+)$/) ?? [];
  switch (`${request.method} ${action}`) {
    case "POST /ask":
      return response.end(await (await ask(stream, (await json(request)).messages)).text());
    case "POST /stop":
      return response.end(await stopAnswer({ client: freshet, stream, turns: (await json(request)).turns }));
    case "GET /token":
      return response.end(cluster.token("--read=chats/"));
    case "GET /nodes":
      return response.end(JSON.stringify(await cluster.describe(stream)));
    case "POST /pin":
      return response.end(await cluster.pin(stream));
    case "POST /kill":
      return response.end(await cluster.killOwner(stream));
    default:
      return response.writeHead(404).end();
  }
}

const server = createServer((request, response) =>
  serve(request, response).catch((error) => response.writeHead(503).end(error.message)),
);
server.listen(process.env.PORT ?? 4440, "127.0.0.1", () =>
  console.log(`Open http://127.0.0.1:${server.address().port}`),
);
