// The page keeps nothing but the chat's name, in its address. All that it shows is in streams.

import { Freshet } from "freshet-client";
import { FreshetChatTransport } from "freshet-client/ai";

import { PlainChat } from "./plain-chat.js";

if (!location.hash) history.replaceState(null, "", `#${crypto.randomUUID()}`);
addEventListener("hashchange", () => location.reload());
const id = location.hash.slice(1);
const stream = `chats/${id}`;
// Few, so that there is soon something to page back to.
const PAGE_MESSAGES = 4;
const main = document.querySelector("main");
const form = document.querySelector("form");

const element = (tag, className, textContent) =>
  Object.assign(document.createElement(tag), { className, textContent });

function showMessages() {
  const isBusy = chat.status === "submitted" || chat.status === "streaming";
  const paragraph = (message) => {
    const text = message.parts.map((part) => part.text ?? "").join("");
    if (message.role === "user") return element("p", "question", text);
    return element("p", isBusy && message === chat.lastMessage ? "answer unfinished" : "answer", text);
  };
  const wasAtEnd = main.scrollHeight - main.scrollTop - main.clientHeight < 30;
  main.replaceChildren(...chat.messages.map(paragraph));
  if (chat.error) main.append(element("p", "dead", chat.error.message));
  if (wasAtEnd) main.scrollTop = main.scrollHeight;
  document.querySelector("#send").disabled = isBusy;
  document.querySelector("#stop").hidden = !isBusy;
  document.querySelector("#older").hidden = !oldestPage.older;
}

async function showChats() {
  const link = ({ name, meta }) => {
    const chatLink = element("a", name === stream ? "current" : "", meta.title ?? "…");
    return Object.assign(chatLink, { href: `#${name.slice("chats/".length)}` });
  };
  // The depth leaves out the streams of answers' tokens, which lie under their chats.
  for await (const chats of client.watch("chats/", { meta: true, depth: 1, limit: 50 })) {
    document.querySelector("#chats").replaceChildren(...chats.map(link));
  }
}

async function showNodes() {
  const nodes = await (await fetch(`${stream}/nodes`)).json();
  const chip = ({ up, owns }, index) => {
    const label = [`Node ${index + 1}`, up ? owns && "owns this chat" : "killed"];
    return element("li", up ? (owns ? "owner" : "") : "dead", label.filter(Boolean).join(" · "));
  };
  document.querySelector("ul").replaceChildren(...nodes.map(chip));
  return nodes;
}

// Any node would do. The owner comes first so that killing it cuts this page off as well.
await fetch(`${stream}/pin`, { method: "POST" });
const url = (await showNodes()).sort((a, b) => b.owns - a.owns).map((node) => node.url);
setInterval(showNodes, 400);

async function token() {
  const response = await fetch(`${stream}/token`);
  if (!response.ok) throw new Error(await response.text());
  return response.text();
}

const client = new Freshet({ url, token });
const transport = new FreshetChatTransport({ client, api: `${stream}/ask`, stopApi: `${stream}/stop` });
let oldestPage = await transport.loadPage(id, { size: PAGE_MESSAGES });
const chat = new PlainChat({ id, transport, messages: oldestPage.messages, onChange: showMessages });
transport.follow(chat);
showMessages();
showChats();
chat.resumeStream();

form.addEventListener("submit", (event) => {
  event.preventDefault();
  chat.sendMessage({ text: form.question.value });
  form.question.value = "";
});
document.querySelector("#stop").onclick = () => transport.stop(id);
document.querySelector("#older").onclick = async ({ target: button }) => {
  button.disabled = true;
  oldestPage = await oldestPage.older().finally(() => (button.disabled = false));
  chat.messages = [...oldestPage.messages, ...chat.messages];
};
document.querySelector("#reload").onclick = () => location.reload();
document.querySelector("#kill").onclick = () => fetch(`${stream}/kill`, { method: "POST" });
