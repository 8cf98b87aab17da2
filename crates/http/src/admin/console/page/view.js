// Making elements, and writing numbers. Strings only ever become text, never markup.

export const byId = (id) => document.getElementById(id);

function fill(element, { color, ...attributes }, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  if (color) element.style.color = color;
  element.append(...children);
  return element;
}

export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const dot = (color) => html("span", { class: "dot", color });
export const badge = (text, severity) => html("span", { class: `badge ${severity}` }, text);

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const count = (number) => compact.format(number);
export const rate = (perSecond) => count(Math.round(perSecond * 10) / 10);
export const dollars = (amount) => `$${count(Math.round(amount))}`;
export const duration = (s) => (s < 1 ? `${Math.round(s * 1000)} ms` : `${count(s)} s`);
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(bytes || 1) / 3));
  return `${count(bytes / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function clock(unixMs) {
  const time = new Date(unixMs);
  return html("time", { title: time.toISOString() }, time.toLocaleTimeString("en-GB"));
}
