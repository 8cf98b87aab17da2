// Calls to the admin port, with the token that it may ask for. The token lasts as long as the tab.

import { byId } from "./view.js";

// How long a call may take. It is longer than the node keeps a long-poll waiting.
const TIMEOUT_MS = 15_000;
const dialog = byId("sign-in");

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export class Refusal extends Error {
  constructor(status, message) {
    super(message.trim());
    this.status = status;
  }
}

export async function get(path, query = {}, signal = undefined) {
  const given = Object.entries(query).filter(([, value]) => value != null);
  const token = sessionStorage.getItem("token");
  const response = await fetch(`${path}?${new URLSearchParams(given)}`, {
    headers: token ? { authorization: `Bearer ${token}` } : {},
    cache: "no-store",
    signal: AbortSignal.any([AbortSignal.timeout(TIMEOUT_MS), signal].filter(Boolean)),
  });
  if (!response.ok) throw new Refusal(response.status, await response.text());
  return response;
}

// Resolves when the dialog has been closed, with or without a new token.
export function askForToken(why) {
  byId("refusal").textContent = sessionStorage.getItem("token") ? why : "";
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
}

dialog.querySelector("form").addEventListener("submit", () => {
  // Keeps only what a header can hold. With anything else `fetch` would throw, and the page would
  // never get the 401 that makes it ask again.
  sessionStorage.setItem("token", byId("token").value.replace(/[^!-~]/g, ""));
  location.reload();
});
byId("change-token").hidden = !sessionStorage.getItem("token");
byId("change-token").addEventListener("click", () => askForToken(""));
