// The stream browser: names by prefix, and the live tail of the one that is chosen.

import { get, sleep } from "./api.js";
import { byId, clock, html, plural, size } from "./view.js";

const KEPT_RECORDS = 200;
// The status that means that the stream is gone, or no longer has the position of the tail.
const PLACE_LOST = 404;

// Returns a function that makes an abort signal for a new job, and aborts the previous job.
function onlyLatest() {
  let latest;
  return () => {
    latest?.abort();
    return (latest = new AbortController()).signal;
  };
}
const [nextListing, nextTail] = [onlyLatest(), onlyLatest()];

async function list(after = null) {
  const [signal, note, more] = [nextListing(), byId("listing-note"), byId("more")];
  try {
    const query = { prefix: byId("prefix").value, after };
    const page = await (await get("console/streams", query, signal)).json();
    byId("streams")[after ? "append" : "replaceChildren"](...page.streams.map(entry));
    note.textContent = byId("streams").children.length || page.next_after ? "" : "No such streams.";
    more.hidden = !page.next_after;
    more.onclick = () => list(page.next_after);
  } catch (error) {
    if (signal.aborted) return;
    if (!after) byId("streams").replaceChildren();
    note.textContent = error.message;
  }
}

const extent = ({ first, next, closed }) =>
  html("small", {}, plural(next - first, "record"), closed ? ", closed" : "");

function entry(stream) {
  const { name } = stream;
  const button = html("button", { title: name }, html("bdi", {}, name), extent(stream));
  button.addEventListener("click", () => tail(name, nextTail()));
  return html("li", {}, button);
}

function showChosen(stream) {
  for (const button of byId("streams").querySelectorAll("button")) {
    button.ariaCurrent = button.title === stream.name ? "true" : null;
    if (button.ariaCurrent) button.lastChild.replaceWith(extent(stream));
  }
  byId("tail-note").textContent = `${stream.content_type}, ${stream.closed ? "closed" : "live"}`;
}

async function tail(name, signal) {
  byId("tailed").textContent = name;
  let place = {};
  while (!signal.aborted) {
    if (place.from === undefined) byId("records").replaceChildren();
    try {
      const news = await (await get("console/records", { name, ...place }, signal)).json();
      showRecords(news.records);
      showChosen(news.stream);
      if (!news.place) return;
      place = news.place;
      await sleep(200);
    } catch (error) {
      if (signal.aborted) return;
      byId("tail-note").textContent = error.message;
      if (error.status === PLACE_LOST) place = {};
      await sleep(1000);
    }
  }
}

function showRecords(records) {
  const [pane, rows] = [byId("tail"), byId("records")];
  const follows = pane.scrollTop + pane.clientHeight >= pane.scrollHeight - 8;
  for (const { seq, timestamp_ms, preview, omitted_bytes } of records) {
    const rest = omitted_bytes ? html("small", {}, ` and ${size(omitted_bytes)} more`) : "";
    const cells = [
      html("td", { class: "number plain" }, `${seq}`),
      html("td", {}, clock(timestamp_ms)),
      html("td", { class: "body" }, preview, rest),
    ];
    rows.append(html("tr", {}, ...cells));
  }
  while (rows.children.length > KEPT_RECORDS) rows.firstChild.remove();
  if (follows) pane.scrollTop = pane.scrollHeight;
}

// A listing asks every node, so it waits for a pause in the typing.
export function openBrowser() {
  let pause;
  byId("prefix").addEventListener("input", () => {
    clearTimeout(pause);
    pause = setTimeout(() => list(), 250);
  });
  list();
}
