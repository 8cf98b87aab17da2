"""The record: a line of JSON for each thing that a client sent and got, on the machine's monotonic clock."""

import json
from collections import defaultdict
from time import monotonic as now


class Recorder:
    def __init__(self, file):
        self.file, self.topic = open(file, "w", buffering=1), file.stem

    def note(self, kind, **fields):
        self.file.write(json.dumps({"kind": kind, "t1": now(), **fields}) + "\n")

    def claim(self, says, got, expected=True):
        """A sentence of the documents that one scripted exchange settles."""
        self.note("claim", topic=self.topic, says=says, got=got, expected=expected)


def load(folder):
    """The record's events by kind, each in order of time."""
    events = [json.loads(line) for file in folder.glob("*.jsonl") for line in file.read_text().splitlines()]
    record = defaultdict(list)
    for event in sorted(events, key=lambda event: event["t1"]):
        record[event["kind"]].append(event)
    return record


def unless(holds, *evidence):
    """A check yields one of these for each case that it judges: None if it holds, or else the evidence."""
    return None if holds else evidence


def grouped(events, *fields):
    groups = defaultdict(list)
    for event in events:
        groups[tuple(event[field] for field in fields)].append(event)
    return groups.values()


def middle(events, **fields):
    matching = [e for e in events if all(e.get(name) == value for name, value in fields.items())]
    return matching[len(matching) // 2]
