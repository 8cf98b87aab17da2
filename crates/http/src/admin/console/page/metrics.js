// Parses /metrics, and computes rates from two samples of it, and quantiles from a histogram.

export class Metrics {
  #series = new Map();

  constructor(text) {
    for (const [, name, labels = "", value] of text.matchAll(/^(\w+)(?:\{(.*)\})? (\S+)$/gm)) {
      const pairs = [...labels.matchAll(/(\w+)="(.*?)"/g)].map((match) => match.slice(1));
      if (!this.#series.has(name)) this.#series.set(name, []);
      this.#series.get(name).push({ labels: Object.fromEntries(pairs), value: Number(value) });
    }
  }

  // The series of a metric. `wanted` maps labels to the values that a series must have one of.
  select(name, wanted = {}) {
    const fits = ({ labels }) => Object.keys(wanted).every((it) => wanted[it].includes(labels[it]));
    return (this.#series.get(name) ?? []).filter(fits);
  }

  sum(name, wanted) {
    return this.select(name, wanted).reduce((sum, { value }) => sum + value, 0);
  }
}

// The time between two samples.
export class Interval {
  constructor(first, last) {
    Object.assign(this, { first, last, seconds: (last.at - first.at) / 1000 });
  }

  rise(name, wanted) {
    return this.last.metrics.sum(name, wanted) - this.first.metrics.sum(name, wanted);
  }

  rate(name, wanted) {
    return this.rise(name, wanted) / this.seconds;
  }

  // A node writes one object for each WAL batch, and its heartbeat says how many it has written.
  walPutsPerS(epoch) {
    return this.#growthPerS(epoch, (node) => node?.batches);
  }

  // Heartbeats also count the requests to the main store (0) and to log buckets (1).
  requestsPerS(epoch, store, kind) {
    return this.#growthPerS(epoch, (node) => node?.requests?.[store][kind]);
  }

  #growthPerS(epoch, read) {
    const [first, last] = [this.first, this.last].map((it) => read(it.nodes.get(epoch)) ?? NaN);
    return Math.max(0, (last - first) / this.seconds || 0);
  }
}

// Interpolated within its bucket, as Prometheus does. NaN if nothing was observed.
export function quantile(fraction, bounds, counts) {
  let rank = fraction * counts.reduce((a, b) => a + b, 0);
  if (rank === 0) return NaN;
  for (const [index, bound] of bounds.entries()) {
    const floor = bounds[index - 1] ?? 0;
    if (counts[index] >= rank) return floor + ((bound - floor) * rank) / counts[index];
    rank -= counts[index];
  }
  return bounds.at(-1);
}
