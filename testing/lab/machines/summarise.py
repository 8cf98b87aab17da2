#!/usr/bin/env python3
"""Says what groups of machines used in a period, from the files that `sample.py` wrote.

    summarise.py --from 1799558860 --to 1799558880 --group 'store=store-*.log' --group 'nodes=node-*.log'

Nodes are shown apart as writers and standbys. Each row has the mean over a group's machines, and their median, 90th percentile and largest.
"""

import argparse
import glob
import json
import re
import statistics
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

Values = dict[str, float]

BUSY_STATES = ["user", "nice", "system", "irq", "softirq"]
# What is shown of each machine, beside the figures that `usage` derives.
SHOWN = re.compile(r"cpu\.(steal|idle|iowait)|net\.|Tcp|Udp|disk|thread\..*(ran_ms|queued_ms|wake_ups)|tcp\..*segs_out")


def samples(path: Path) -> Iterator[Values]:
    """Each second's values, whole."""
    values: Values = defaultdict(float)
    for line in path.read_text().splitlines():
        if line.startswith("{") and line.endswith("}"):
            values = values | json.loads(line)
            yield values


def rates(period: list[Values]) -> Values:
    """How much each counter grew in a second. One that falls has lost a process or a connection, and that step is left out."""
    growth: Values = defaultdict(float)
    for before, after in pairwise(period):
        for name, value in after.items():
            growth[name] += max(0, value - before.get(name, 0))
    return defaultdict(float, {name: amount / growth["time"] for name, amount in growth.items()})


def usage(period: list[Values]) -> Values:
    per_s = rates(period)
    figures = {name: rate for name, rate in per_s.items() if SHOWN.match(name)}
    figures["cpu.busy"] = sum(per_s[f"cpu.{state}"] for state in BUSY_STATES)
    figures["longest_stall_ms"] = max(values["stall_ms"] for values in period[1:])
    figures["least_memory_available_mb"] = min(values["memory.available"] for values in period) / 1e6
    return figures


def show(group: str, machines: list[Values], least: float) -> None:
    print(f"\n{f'{group}: {len(machines)} machines, each second':<52}{'mean':>12}{'median':>12}{'p90':>12}{'max':>12}")
    for name in sorted({name for figures in machines for name in figures}):
        each = sorted(figures.get(name, 0) for figures in machines)
        if each[-1] >= least or name.startswith("cpu."):
            columns = [statistics.mean(each), statistics.median(each), each[len(each) * 9 // 10], each[-1]]
            print(f"{name:<52}" + "".join(f"{value:>12.{2 if each[-1] < 10 else 0}f}" for value in columns))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--from", dest="start", type=float, required=True, help="in seconds of Unix time")
    parser.add_argument("--to", dest="end", type=float, required=True)
    parser.add_argument("--group", metavar="NAME=GLOB", action="append", required=True)
    parser.add_argument("--least", type=float, default=5, help="leave out the rows in which no machine reaches this")
    options = parser.parse_args()
    groups: dict[str, list[Values]] = defaultdict(list)
    for name, pattern in (group.split("=") for group in options.group):
        for path in sorted(glob.glob(pattern)):
            period = [values for values in samples(Path(path)) if options.start <= int(values["time"]) <= options.end]
            if len(period) < 2:
                print(f"{path} has no samples of that period")
            elif "metrics.answered" in period[-1]:
                is_writer = statistics.mean(values["freshet_shards"] > 0 for values in period) > 0.5
                groups[f"{name} ({'writers' if is_writer else 'standbys'})"].append(usage(period))
            else:
                groups[name].append(usage(period))
    for name, machines in groups.items():
        show(name, machines, options.least)


if __name__ == "__main__":
    main()
