"""Runs each check on the real record, and then on a forgery that it must catch."""

import gc
import json
from collections import Counter
from multiprocessing import get_context

import record
from forgeries import FORGERIES
from safety import History
from timeliness import append_waits, overlaps, tail_delays

events = {}


def examine(check):
    """A check with no cases, or one that its forgery gets past, has not passed."""
    history = History(events)
    cases = list(check(history))
    broken = [case for case in cases if case]
    FORGERIES[check](history)
    caught = sum(1 for case in check(History(events)) if case) > len(broken)
    word = "BROKEN" if broken else "UNTESTED" if not cases else "holds" if caught else "BLIND"
    report = f"{word:8} {check.__name__.replace('_', ' ')}: {len(broken)} of {len(cases)}"
    report += f"; forgery {'caught' if caught else 'missed'}"
    return word == "holds", report + "".join(f"\n           {json.dumps(case)[:600]}" for case in broken[:8])


def describe(h):
    for kind in ("append", "read"):
        print(f"{kind}s: {dict(Counter(event['result'] for event in getattr(h, kind)))}")
    print(f"{len(h.number)} records in {len(h.truth)} streams; {len(h.tail)} deliveries to tails\n")
    waits, delays = list(append_waits(h)), list(tail_delays(h))
    print("fault            nodes           from  longest wait  slowest tail  load average  client lag")
    for f, until in zip(h.fault, [f["t0"] for f in h.fault[1:]] + [h.machine[-1]["t1"]]):
        span = f | {"t1": until}
        wait = max((w for w, a in waits if overlaps(span, a["t0"] + w, a["t0"] + w)), default=0)
        delay = max((d for d, a, _ in delays if overlaps(span, a["t1"], a["t1"])), default=0)
        load, lag = (max(m[key] for m in h.machine if overlaps(span, m["t1"], m["t1"])) for key in ("load", "lag"))
        print(f"{f['name']:16} {f['nodes']!s:12} {f['t0']:7.1f} {wait:11.2f} s {delay:11.2f} s {load:13.0f} {lag:9.2f} s")
    print()


def judge(folder):
    gc.disable()
    events.update(record.load(folder))
    describe(History(events))
    # A fork for each check, so that its forgery spoils only its own copy of the record.
    with get_context("fork").Pool(4, maxtasksperchild=1) as pool:
        passed, reports = zip(*pool.map(examine, FORGERIES, chunksize=1))
    print(*reports, sep="\n")
    return all(passed)
