"""A warehouse loader: every record once, in batches, and deleted streams are deleted there too."""

import json
import os
import sqlite3
import uuid

from freshet import Change, Freshet, FreshetError

URLS = os.environ.get("FRESHET_SERVER", "http://127.0.0.1:4437").split(",")
SHOP = f"cookbook/{uuid.uuid4()}"
ORDERS, GROUP = f"{SHOP}/orders/", f"{SHOP}/groups/loader"

warehouse = sqlite3.connect(":memory:", check_same_thread=False)
warehouse.execute("create table events (stream, id, seq, value, primary key (stream, id, seq))")
warehouse.execute("create table streams (stream, id, deleted, primary key (stream, id))")


def load(client: Freshet, changes: list[Change]) -> None:
    """A batch comes again unless this returns, and a worker that has paused may bring one late.

    The key makes a repeat harmless. A deleted stream keeps its row in `streams`, so no late batch brings it back.
    """
    with warehouse:
        for change in changes:
            key = (change.stream, change.id)
            warehouse.execute("insert or ignore into streams values (?, ?, true)", key)
            is_live = warehouse.execute("select not deleted from streams where stream = ? and id = ?", key).fetchone()[0]
            if change.deleted or not is_live:
                # A name may be used again, and a deletion undone. Only the cluster knows which stream is left.
                marks = "update streams set deleted = id is not ? where stream = ?"
                warehouse.execute(marks, (present_id(client, change.stream), change.stream))
            rows = [(*key, it.seq, json.dumps(it.value)) for it in change.records]
            warehouse.executemany("insert or ignore into events values (?, ?, ?, ?)", rows)
            deleted = "select stream, id from streams where stream = ? and deleted"
            warehouse.execute(f"delete from events where (stream, id) in ({deleted})", (change.stream,))


def present_id(client: Freshet, stream: str) -> str | None:
    try:
        return client.info(stream).id
    except FreshetError as error:
        if error.code in ("not_found", "gone"):
            return None
        raise


class CaughtUp(Exception):
    """Ends the example. A real loader goes on for ever, and any number of them share the work."""


def load_until(client: Freshet, rows: int) -> list[list[Change]]:
    batches: list[list[Change]] = []

    def handle(changes: list[Change]) -> None:
        load(client, changes)
        batches.append(changes)
        if warehouse.execute("select count(*) from events").fetchone() == (rows,):
            raise CaughtUp

    try:
        client.work_in_batches(ORDERS, handle, group=GROUP)
    except CaughtUp:
        print(f"{rows} rows; the lag is {client.group_status(ORDERS, group=GROUP).lag_ms} ms")
    return batches


with Freshet(URLS, token=os.environ.get("FRESHET_TOKEN")) as client:
    producer = client.producer(create=True)
    for number in range(100):
        producer.append(f"{ORDERS}{number % 10}", {"total": number})
    producer.flush()
    first_batches = load_until(client, rows=100)

    # The loader has failed before it committed its last batch, so its successor gets that again.
    client.delete(f"{ORDERS}3")
    client.delete(f"{ORDERS}4")
    client.append(f"{ORDERS}4", [{"total": 100}], create=True)
    load_until(client, rows=81)
    loaded = warehouse.execute("select * from events order by stream, seq").fetchall()
    assert len({stream for stream, *_ in loaded}) == 9

    # A worker that had paused for longer than its lease wakes up, and loads what it has in hand.
    for batch in first_batches:
        load(client, batch)
    assert warehouse.execute("select * from events order by stream, seq").fetchall() == loaded
