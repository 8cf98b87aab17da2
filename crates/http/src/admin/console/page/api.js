// Calls to the admin port, with the token that it may ask for. The token lasts as long as the tab.

import { byId } from "./view.js";

// Longer than the node keeps a call waiting.
const PATIENCE_MS = 15_000;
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
    signal: AbortSignal.any([AbortSignal.timeout(PATIENCE_MS), signal].filter(Boolean)),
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
  // Anything else could not be sent in a header, and so would never be refused either.
  sessionStorage.setItem("token", byId("token").value.replace(/[^!-~]/g, ""));
  location.reload();
});
byId("change-token").hidden = !sessionStorage.getItem("token");
byId("change-token").addEventListener("click", () => askForToken(""));
