#!/usr/bin/env python3
"""Prints a line of JSON each second, with what a Linux machine and its programs have used so far.

Run it on every machine of a benchmark, and give the files to `summarise.py`. A line has only the values that have changed.
"""

import argparse
import json
import os
import re
import subprocess
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

Values = dict[str, float]

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SOCKET_COUNTERS = ["data_segs_out", "data_segs_in", "segs_out", "segs_in", "bytes_sent", "bytes_received"]
# Listing thousands of sockets takes tens of milliseconds.
SOCKETS_EVERY_S = 10
NAP_S = 0.02


def rows(path: str | Path) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def machine() -> Values:
    stat = {row[0]: row[1:] for row in rows("/proc/stat")}
    values = {f"cpu.{state}": int(ticks) / TICKS_PER_S for state, ticks in zip(CPU_STATES, stat["cpu"])}
    values["cores"] = os.cpu_count() or 0
    for row in rows("/proc/net/dev")[2:]:
        for name, column in [("bytes_in", 1), ("packets_in", 2), ("bytes_out", 9), ("packets_out", 10), ("drops_out", 12)]:
            values[f"net.{row[0].rstrip(':')}.{name}"] = int(row[column])
    protocols = rows("/proc/net/snmp") + rows("/proc/net/netstat")
    for names, counts in zip(protocols[::2], protocols[1::2]):
        for name, count in zip(names, counts):
            if name in ("OutSegs", "RetransSegs", "RcvbufErrors", "TCPTimeouts", "ListenDrops", "ActiveOpens"):
                values[f"{names[0].rstrip(':')}.{name}"] = int(count)
    values["disk.busy_s"] = sum(int(row[12]) for row in rows("/proc/diskstats")) / 1e3
    values["memory.available"] = next(int(row[1]) << 10 for row in rows("/proc/meminfo") if row[0] == "MemAvailable:")
    return values


def threads(pattern: re.Pattern[str]) -> Values:
    """By program and thread name: the time on a core, the time spent waiting for one, and how often it was got."""
    values: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        try:
            program = (process / "comm").read_text().strip()
            for task in (process / "task").iterdir() if pattern.search(program) else []:
                name, _, stat = (task / "stat").read_text().partition("(")[2].rpartition(")")
                ran_ns, queued_ns, wake_ups = rows(task / "schedstat")[0]
                values[f"thread.{program}.{name}.ran_ms"] += int(ran_ns) // 1_000_000
                values[f"thread.{program}.{name}.kernel_ms"] += int(stat.split()[12]) * 1000 // TICKS_PER_S
                values[f"thread.{program}.{name}.queued_ms"] += int(queued_ns) // 1_000_000
                values[f"thread.{program}.{name}.wake_ups"] += int(wake_ups)
        except OSError:
            continue  # The process has ended.
    return dict(values)


def sockets(names_by_port: dict[str, str]) -> Values:
    """The sums over the open TCP connections of each port, apart for those that were accepted and those that were dialled."""
    values: Counter[str] = Counter()
    listing = subprocess.run(["ss", "-tinOH", "state", "established"], capture_output=True, text=True, check=True)
    for line in listing.stdout.splitlines():
        _, _, local, remote, *details = line.split()
        for address, end in [(local, "accepted"), (remote, "dialled")]:
            if name := names_by_port.get(address.rpartition(":")[2]):
                fields = dict(detail.partition(":")[::2] for detail in details)
                values[f"tcp.{name}.{end}.open"] += 1
                values[f"tcp.{name}.{end}.round_trips_us"] += int(float(fields.get("rtt", "0").partition("/")[0]) * 1e3)
                for counter in SOCKET_COUNTERS:
                    values[f"tcp.{name}.{end}.{counter}"] += int(fields.get(counter, 0))
    return dict(values)


def metrics(url: str) -> Values:
    try:
        with urllib.request.urlopen(url, timeout=0.7) as answer:
            lines = [line.rpartition(" ") for line in answer.read().decode().splitlines() if line[:1].isalpha()]
    except OSError:
        return {"metrics.answered": 0}
    return {"metrics.answered": 1} | {name: round(float(value), 3) for name, _, value in lines}


class Stalls(threading.Thread):
    """Measures how late a short sleep ends, which shows when the whole machine stood still."""

    longest_ms = 0

    def run(self) -> None:
        while True:
            began = time.monotonic()
            time.sleep(NAP_S)
            self.longest_ms = max(self.longest_ms, int((time.monotonic() - began - NAP_S) * 1e3))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=re.compile, default="freshet|postgres", help="a pattern for the programs' names")
    parser.add_argument("--metrics", metavar="URL", help="a node's /metrics")
    parser.add_argument("--port", metavar="NUMBER=NAME", action="append", default=[], help="count its TCP segments, with `ss`")
    options = parser.parse_args()
    names_by_port = dict(port.split("=") for port in options.port)
    stalls = Stalls(daemon=True)
    stalls.start()
    last: Values = {}
    while True:
        time.sleep(1 - time.time() % 1)
        now = time.time()
        values = {"time": round(now, 3), "stall_ms": stalls.longest_ms} | machine() | threads(options.programs)
        stalls.longest_ms = 0
        if names_by_port and int(now) % SOCKETS_EVERY_S == 0:
            values |= sockets(names_by_port)
        if options.metrics:
            values |= metrics(options.metrics)
        changes = {name: value for name, value in values.items() if last.get(name, 0) != value}
        print(json.dumps(changes, separators=(",", ":")), flush=True)
        last |= values


if __name__ == "__main__":
    main()
