// A line chart of the last few minutes. It starts narrow, and widens as its history grows.

import { dot, html, svg } from "./view.js";

const [SHORTEST_S, LONGEST_S] = [30, 300];
const [LEFT, TOP, BOTTOM] = [44, 6, 16];

// The least even round number that is no less than `value`.
function ceiling(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 3, 4, 6, 8, 10].find((step) => step * unit >= value);
}

export class Chart {
  #points = [];

  // Each of `lines` has a `label`, a `color`, and a function to `read` its value off an interval.
  constructor(figure, format, least, lines) {
    Object.assign(this, { format, least, lines });
    figure.append((this.plot = svg("svg", {})), (this.legend = html("figcaption", {})));
  }

  add(interval) {
    const [now, values] = [interval.last.at / 1000, this.lines.map(({ read }) => read(interval))];
    this.#points = this.#points.filter(({ at }) => now - at <= LONGEST_S);
    this.#points.push({ at: now, values });
    this.#draw(now);
    const key = ({ label, color }, line) => {
      const value = Number.isNaN(values[line]) ? "–" : this.format(values[line]);
      return html("span", {}, dot(color), `${label} `, html("b", {}, value));
    };
    this.legend.replaceChildren(...this.lines.map(key));
  }

  #draw(now) {
    const { width, height } = this.plot.getBoundingClientRect();
    const span = Math.max(SHORTEST_S, now - this.#points[0].at);
    const known = this.#points.flatMap(({ values }) => values).filter(Number.isFinite);
    const top = ceiling(Math.max(this.least, ...known) * 1.05);
    const x = (at) => width - 2 - ((now - at) / span) * (width - 2 - LEFT);
    const y = (value) => TOP + (1 - value / top) * (height - TOP - BOTTOM);

    const label = (text, x, y, anchor) => svg("text", { x, y, "text-anchor": anchor }, text);
    const grid = [0, top / 2, top].flatMap((value) => [
      svg("line", { x1: LEFT, x2: width, y1: y(value), y2: y(value) }),
      label(this.format(value), LEFT - 6, y(value) + 3, "end"),
    ]);
    const path = ({ color }, line) => {
      const steps = this.#points.map(({ at, values }, index) => {
        if (!Number.isFinite(values[line])) return "";
        const follows = Number.isFinite(this.#points[index - 1]?.values[line]);
        return `${follows ? "L" : "M"}${x(at)} ${y(values[line])}h0`;
      });
      return svg("path", { d: steps.join(""), color });
    };
    this.plot.replaceChildren(
      ...grid,
      label(`${Math.round(span)} s ago`, LEFT, height - 2, "start"),
      label("now", width, height - 2, "end"),
      ...this.lines.map(path).reverse(),
    );
  }
}
