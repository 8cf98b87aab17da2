"""Runs each of a stage's checks on the real record, and then on a forgery that it must catch."""

import gc
import json
from contextlib import suppress
from multiprocessing import get_context

from rig import record

on_trial = {}  # Inherited by each fork, which is cheaper than sending it.


def examine(index):
    """A check with no cases, or one that its forgery gets past, has not passed."""
    stage, events, history = on_trial["stage"], on_trial["events"], on_trial["history"]
    check, forge = list(stage.FORGERIES.items())[index]
    cases = list(check(history))
    broken = [json.dumps(case) for case in cases if case]  # Written out before the forgery can change them.
    with suppress(LookupError, StopIteration, ValueError):  # The record lacks what the forgery would doctor, so it is missed.
        forge(history)
    caught = sum(1 for case in check(stage.History(events)) if case) > len(broken)
    word = "BROKEN" if broken else "UNTESTED" if not cases else "holds" if caught else "BLIND"
    report = f"{word:8} {check.__name__.replace('_', ' ')}: {len(broken)} of {len(cases)}"
    report += f"; forgery {'caught' if caught else 'missed'}"
    return word == "holds", report + "".join(f"\n           {case[:900]}" for case in broken[:8])


def judge(stage, folder):
    gc.disable()
    events = record.load(folder)
    on_trial.update(stage=stage, events=events, history=stage.History(events))
    print(f"\n== {folder.name}\n")
    stage.describe(on_trial["history"])
    print(flush=True)
    # A fork for each check, so that its forgery spoils only its own copy of the record.
    with get_context("fork").Pool(4, maxtasksperchild=1) as pool:
        passed, reports = zip(*pool.map(examine, range(len(stage.FORGERIES)), chunksize=1))
    print(*reports, sep="\n", flush=True)
    return all(passed)
