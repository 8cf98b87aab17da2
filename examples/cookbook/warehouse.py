"""A warehouse loader: every record once, in batches, and deleted streams are deleted there too."""

import json
import os
import sqlite3
import uuid

from freshet import Change, Freshet

URLS = os.environ.get("FRESHET_SERVER", "http://127.0.0.1:4437").split(",")
SHOP = f"cookbook/{uuid.uuid4()}"
ORDERS, GROUP = f"{SHOP}/orders/", f"{SHOP}/groups/loader"

warehouse = sqlite3.connect(":memory:", check_same_thread=False)
warehouse.execute("create table events (stream, id, seq, value, primary key (stream, id, seq))")


def load(changes: list[Change]) -> None:
    """A batch comes again unless this returns. The key makes a repeat harmless."""
    with warehouse:
        for change in changes:
            # Another ID means that the name has been used again. A repeat may go back, but comes forward again.
            stale = "delete from events where stream = ? and (id != ? or ?)"
            warehouse.execute(stale, (change.stream, change.id, change.deleted))
            rows = [(change.stream, change.id, it.seq, json.dumps(it.value)) for it in change.records]
            warehouse.executemany("insert or ignore into events values (?, ?, ?, ?)", rows)


class CaughtUp(Exception):
    """Ends the example. A real loader goes on for ever, and any number of them share the work."""


def load_until(client: Freshet, rows: int) -> None:
    def handle(changes: list[Change]) -> None:
        load(changes)
        if warehouse.execute("select count(*) from events").fetchone() == (rows,):
            raise CaughtUp

    try:
        client.work_in_batches(ORDERS, handle, group=GROUP)
    except CaughtUp:
        print(f"{rows} rows; the lag is {client.group_status(ORDERS, group=GROUP).lag_ms} ms")


with Freshet(URLS, token=os.environ.get("FRESHET_TOKEN")) as client:
    producer = client.producer(create=True)
    for number in range(100):
        producer.append(f"{ORDERS}{number % 10}", {"total": number})
    producer.flush()
    load_until(client, rows=100)

    # The loader has failed before it committed its last batch, so its successor gets that again.
    client.delete(f"{ORDERS}3")
    load_until(client, rows=90)
    assert warehouse.execute("select count(distinct stream) from events").fetchone() == (9,)
