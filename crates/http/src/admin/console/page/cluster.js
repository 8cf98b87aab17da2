// The cluster as this node sees it: totals, nodes, shards and handoffs.

import { badge, byId, clock, count, dot, html, plural, rate, size, svg } from "./view.js";

const SEVERITIES = { failover: "bad", drain: "busy", move: "plain", placement: "good" };
// The colours of nodes, in the order in which they are first seen. Red is kept for faults.
const HUES = [245, 160, 75, 305, 200, 120, 345];

const hues = new Map();
const total = (shards, field) => shards.reduce((sum, shard) => sum + shard[field], 0);
const cell = (...content) => html("td", {}, ...content);
const figure = (text) => html("td", { class: "number" }, text);

function colorOf(epoch) {
  if (epoch === null) return "var(--red)";
  if (!hues.has(epoch)) hues.set(epoch, HUES[hues.size % HUES.length]);
  return `oklch(.72 .13 ${hues.get(epoch)})`;
}

function stateOf({ sealed, weight, stalled }, shards) {
  if (sealed) return ["Sealed", "bad"];
  if (stalled) return ["Stalled", "bad"];
  if (weight === 0) return shards.length ? ["Draining", "busy"] : ["Relay only", "plain"];
  return shards.length ? ["Writer", "good"] : ["Standby", "plain"];
}

export function healthOf({ shards, nodes, balanced }, metrics) {
  const stopped = shards.filter((shard) => shard.stopped).length;
  if (stopped) return [`${plural(stopped, "shard")} stopped`, "bad"];
  if (metrics.sum("freshet_database_silence_seconds") > 2) return ["The database does not answer", "bad"];
  if (metrics.sum("freshet_store_silence_seconds") > 2) return ["The object store does not answer", "bad"];
  if (nodes.some((node) => node.sealed)) return ["Failing over", "busy"];
  return balanced ? ["Healthy", "good"] : ["Balancing", "busy"];
}

export function showCluster(overview, metrics, interval) {
  showTotals(overview, metrics);
  showShards(overview.shards);
  showNodes(overview, interval);
  showHandoffs(overview.handoffs);
}

function showTotals({ nodes, shards }, metrics) {
  const totals = {
    nodes: count(nodes.filter((node) => !node.sealed).length),
    writers: count(metrics.sum("freshet_cluster_writers")),
    shards: count(shards.length),
    requests: count(total(shards, "ops_per_s")),
    readers: count(metrics.sum("freshet_readers")),
    cached: count(metrics.sum("freshet_warm_streams")),
    compactions: count(metrics.sum("freshet_merges_due")),
    memory: size(metrics.sum("process_resident_memory_bytes")),
  };
  for (const [name, value] of Object.entries(totals)) byId(`total-${name}`).textContent = value;
}

function showShards(shards) {
  const busiest = shards.reduce((most, shard) => Math.max(most, shard.ops_per_s), 1);
  const place = (shard) => (shard ? parseInt(shard.start, 16) / 2 ** 64 : 1);
  const bar = (shard, index) => {
    const [x, height] = [place(shard), 0.12 + (0.88 * shard.ops_per_s) / busiest];
    const width = (place(shards[index + 1]) - x) * 0.88;
    const state = shard.stopped ?? `node ${shard.owner ?? "none"}, ${shard.ops_per_s} requests/s`;
    const title = svg("title", {}, `Shard ${shard.start}: ${state}`);
    return svg("rect", { x, y: 1 - height, width, height, color: colorOf(shard.owner) }, title);
  };
  // Replacing the bars would close a tooltip that is open.
  if (!byId("shards").matches(":hover")) byId("shards").replaceChildren(...shards.map(bar));
}

function showNodes({ nodes, shards, node_epoch }, interval) {
  const owned = Map.groupBy(shards, (shard) => shard.owner);
  const row = (node) => {
    const own = owned.get(node.epoch) ?? [];
    const here = node.epoch === node_epoch ? html("small", {}, " this one") : "";
    const cells = [
      cell(dot(colorOf(node.epoch)), `${node.epoch}`, here),
      cell(node.url),
      cell(node.zone || "–"),
      cell(badge(...stateOf(node, own))),
      figure(count(own.length)),
      figure(count(total(own, "ops_per_s"))),
      figure(rate(interval.walPutsPerS(node.epoch))),
      figure(size(total(own, "run_bytes"))),
    ];
    return html("tr", {}, ...cells);
  };
  byId("nodes").replaceChildren(...nodes.map(row));
}

function showHandoffs(handoffs) {
  const row = ({ at, cause, from, to, shards }) => {
    const way = cell(from === null ? `to ${to}` : `${from} → ${to}`);
    const cells = [cell(clock(at)), cell(badge(cause, SEVERITIES[cause])), way];
    return html("tr", {}, ...cells, figure(plural(shards, "shard")));
  };
  const none = html("tr", {}, html("td", { class: "note" }, "None yet."));
  byId("handoffs").replaceChildren(...(handoffs.length ? handoffs.map(row) : [none]));
}
