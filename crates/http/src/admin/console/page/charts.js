// What is charted: requests, latency and cost.

import { Chart } from "./chart.js";
import { quantile } from "./metrics.js";
import { byId, dollars, duration, rate } from "./view.js";

const MONTH_S = 30 * 24 * 3600;
// S3's list prices, in dollars for each request.
const PRICES = { put: 5e-6, list: 5e-6, get: 0.4e-6 };
// Those of S3 Express, for log buckets.
const EXPRESS_PRICES = { put: 1.13e-6, list: 1.13e-6, get: 0.03e-6 };

const line = (label, color, read) => ({ label, color: `var(--${color})`, read });
const calls = (...call) => (it) => it.rate("freshet_requests_total", { call });
const latency = (of, fraction) => (it) =>
  quantile(fraction, it.last.latencies.bounds, it.last.latencies[of]);
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);

const logBuckets = (interval) => interval.last.metrics.sum("freshet_log_buckets");

function ownCost(interval) {
  const cost = (prices, labels) => {
    const perS = (method) =>
      interval.rate("freshet_store_requests_total", { method: [method], ...labels });
    return MONTH_S * sum(Object.entries(prices).map(([method, price]) => perS(method) * price));
  };
  const wal = { folder: ["log", "acks", "cookies"] };
  const saving = logBuckets(interval) > 0 ? cost(PRICES, wal) - cost(EXPRESS_PRICES, wal) : 0;
  return cost(PRICES) - saving;
}

function clusterCost(interval) {
  const ofStore = (epoch, prices, store) =>
    interval.requestsPerS(epoch, store, "puts_and_lists") * prices.put +
    interval.requestsPerS(epoch, store, "gets") * prices.get;
  const ofNode = (epoch) => ofStore(epoch, PRICES, 0) + ofStore(epoch, EXPRESS_PRICES, 1);
  return MONTH_S * sum([...interval.last.nodes.keys()].map(ofNode));
}

export const charts = [
  new Chart(byId("requests"), rate, 1, [
    line("Appends", "blue", calls("append", "create")),
    line("Reads", "green", calls("read", "live", "tail", "feed")),
    line("Batched", "violet", (it) => it.rate("freshet_batch_items_total")),
    line("Refused", "red", (it) => it.rate("freshet_refusals_total")),
  ]),
  new Chart(byId("latency"), duration, 0.01, [
    line("p99", "blue", latency("writes", 0.99)),
    line("p50", "green", latency("writes", 0.5)),
    line("WAL PUT p99", "amber", latency("wal_puts", 0.99)),
  ]),
  new Chart(byId("cost"), dollars, 10, [
    line("The cluster", "blue", clusterCost),
    line("This node in all", "green", ownCost),
  ]),
];
