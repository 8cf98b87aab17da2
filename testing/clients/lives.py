"""The Python consumers of lives.test.js. Each prints what it is given, as lines of JSON."""

import json
import sys
from pathlib import Path

from freshet import Freshet

role, urls, token, prefix = sys.argv[1:]


def show(value):
    print(json.dumps(value), flush=True)


def show_change(change):
    records = [{"seq": it.seq, "value": it.value} for it in change.records]
    state = {"stream": change.stream, "id": change.id, "deleted": change.deleted}
    show({**state, "undeletedMs": change.undeleted_ms, "records": records})


def run_loader(client):
    """Runs the cookbook's own tables and `load`, without the example that follows them."""
    source = (Path(__file__).parents[2] / "examples/cookbook/warehouse.py").read_text()
    recipe = {}
    exec(source.split("class CaughtUp")[0], recipe)  # noqa: S102

    def handle(changes):
        recipe["load"](client, changes)
        show(recipe["warehouse"].execute("select stream, id, seq, value from events").fetchall())

    client.work_in_batches(prefix, handle, group="groups/loader")


with Freshet(urls.split(","), token=token) as client:
    if role == "loader":
        run_loader(client)
    elif role == "feed":
        for change in client.feed(prefix):
            show_change(change)
    else:
        for change in client.work(prefix, group="groups/python", auto_commit=True):
            show_change(change)
