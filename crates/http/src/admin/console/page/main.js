// The console. It asks its node for everything once a second, and keeps the history itself.

import { askForToken, get, sleep } from "./api.js";
import { charts } from "./charts.js";
import { showCluster, healthOf } from "./cluster.js";
import { Interval, Metrics } from "./metrics.js";
import { openBrowser } from "./streams.js";
import { byId } from "./view.js";

// Rates are taken over this many samples.
const SMOOTHING = 5;

let samples = [];

function announce(text, severity, isStale = false) {
  Object.assign(byId("health"), { textContent: text, className: `badge ${severity}` });
  document.querySelector("main").classList.toggle("stale", isStale);
}

async function refresh() {
  const overview = await (await get("console/overview")).json();
  const metrics = new Metrics(await (await get("metrics")).text());
  const nodes = new Map(overview.nodes.map((node) => [node.epoch, node]));
  // A new epoch may be a new process, whose counters have started again.
  samples = samples.filter(({ epoch }) => epoch === overview.node_epoch).slice(1 - SMOOTHING);
  const { node_epoch: epoch, latencies } = overview;
  samples.push({ at: performance.now(), epoch, metrics, nodes, latencies });

  const interval = new Interval(samples[0], samples.at(-1));
  if (samples.length > 1) charts.forEach((chart) => chart.add(interval));
  showCluster(overview, metrics, interval);
  announce(...healthOf(overview, metrics));
  const release = metrics.select("freshet_build_info")[0].labels.version;
  byId("version").textContent = `${release}, seen from node ${overview.node_epoch ?? "–"}`;
}

for (let isFirst = true; ; await sleep(1000)) {
  try {
    await refresh();
    if (isFirst) openBrowser();
    isFirst = false;
  } catch (error) {
    announce(error.status ? error.message : "This node does not answer", "bad", true);
    if (error.status === 401 || error.status === 403) await askForToken(error.message);
    else if (!error.status) console.warn(error);
  }
}
