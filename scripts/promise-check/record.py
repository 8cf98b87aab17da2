"""The record: a line of JSON for each thing that a client sent and got, on the machine's monotonic clock."""

import json
from time import monotonic as now

KINDS = ("append", "read", "tail", "tail_end", "renewal", "final", "fault", "claim", "machine")


class Recorder:
    def __init__(self, file):
        self.file = open(file, "w", buffering=1)

    def note(self, kind, **fields):
        self.file.write(json.dumps({"kind": kind, "t1": now(), **fields}) + "\n")

    def claim(self, says, got, expected=True):
        """A sentence of the documents that one scripted exchange settles."""
        self.note("claim", says=says, got=got, expected=expected)


def load(folder):
    """The record's events by kind, each in order of time."""
    events = [json.loads(line) for file in folder.glob("*.jsonl") for line in file.read_text().splitlines()]
    record = {kind: [] for kind in KINDS}
    for event in sorted(events, key=lambda event: event["t1"]):
        record[event["kind"]].append(event)
    return record
