"""Does the commands of shared.test.js with the Python client: the `plain` one, or that for `asyncio`."""

import asyncio
import json
import sys
import traceback
from concurrent.futures import Future

from freshet import Appended, AsyncFreshet, Freshet, FreshetError

IS_PLAIN = sys.argv[1] == "plain"
NAMES = {
    "ttlSeconds": "ttl",
    "retentionSeconds": "retention",
    "keepLast": "keep_last",
    "bufferBytes": "buffer_bytes",
    "contentType": "content_type",
    "ifNext": "if_next",
    "from": "from_seq",
}
VIEW = {"meta": True, "last": True, "depth": 1, "limit": 2}
clients = {}
holders = {}
views = {}
# For each stream whose `append_all` awaits its values, the future of those.
waiting = {}


async def call(method, *args, **options):
    return await (asyncio.to_thread(method, *args, **options) if IS_PLAIN else method(*args, **options))


async def stored(queued):
    """Queueing does not wait, so records keep the order of their commands."""
    return await (asyncio.wrap_future(queued) if isinstance(queued, Future) else await queued)


def outcome(result):
    if isinstance(result, Appended):
        return [result.first, result.next]
    return result.code if isinstance(result, FreshetError) else "done"


def given_later(values):
    yield from values.result()


async def given_later_async(values):
    for value in await asyncio.wrap_future(values):
        yield value


async def tail(client, streams):
    seen = []
    records = client.tail(streams, on_end=lambda _, error: seen.append(error.code if error else "closed"))
    while record := await call(next if IS_PLAIN else anext, records, None):
        seen.append(record.value)
    return seen


async def perform(command, client, **fields):
    if command == "connect":
        urls, patience = fields.pop("urls"), fields.pop("patienceMs") / 1000
        clients[client] = (Freshet if IS_PLAIN else AsyncFreshet)(urls, patience=patience, **fields)
        return None
    client = clients[client]
    stream = fields.pop("stream", None)
    match command:
        case "produce":
            value = fields.pop("value")
            return await stored(client.producer(**fields).append(stream, value))
        case "appendAll":
            waiting[stream] = Future()
            values = fields.pop("values", None) or (given_later if IS_PLAIN else given_later_async)(waiting[stream])
            await call(client.producer(**fields).append_all, stream, values)
        case "give":
            waiting[stream].set_result(fields["values"])
        case "append":
            return outcome(await call(client.append, stream, **fields))
        case "claim":
            claim = holders[fields["holder"]] = await call(client.claim, stream)
            return {"next": claim.info.next, "epoch": claim.epoch}
        case "write":
            return await stored(holders[fields["holder"]].append(fields["value"]))
        case "page":
            page = await call(client.page, stream, **fields)
            return {"values": [record.value for record in page.records], "more": page.more}
        case "configure":
            await call(client.configure, stream, **fields)
        case "batch":
            items = [{item.pop("kind"): item} for item in fields["items"]]
            return [outcome(result) for result in await call(client.batch, items)]
        case "offsets":
            items = [{item.pop("kind"): item} for item in fields["items"]]
            return [result.next_offset for result in await call(client.batch, items)]
        case "tail":
            return await tail(client, fields["streams"])
        case "create":
            await call(client.create, stream, **fields)
        case "mergeMeta":
            await call(client.configure, stream, **fields)
        case "meta":
            return (await call(client.info, stream)).meta
        case "fromSnapshot":
            page = await call(client.page, stream, from_offset="snapshot")
            return {"values": [record.value for record in page.records], "more": page.more}
        case "backToSnapshot":
            records = client.read(stream, from_offset="snapshot", backwards=True)
            return await call(lambda: [it.seq for it in records]) if IS_PLAIN else [it.seq async for it in records]
        case "latest":
            streams = await call(client.latest, fields["prefix"], **VIEW)
            return [[it.name, it.meta, it.last] for it in streams]
        case "watch":
            view = views.setdefault(fields["prefix"], client.watch(fields["prefix"], **VIEW))
            streams = await call(next if IS_PLAIN else anext, view)
            return [[it.name, it.meta, it.last] for it in streams if it.name == fields.get("only", it.name)]
        case "fork":
            await call(client.fork, stream, **fields)
        case "erase":
            return (await call(client.erase, stream)).deleted
        case "erasePrefix":
            return (await call(client.erase_prefix, fields["prefix"])).deleted


async def answer(id, **fields):
    try:
        result = {"value": await perform(**{NAMES.get(name, name): it for name, it in fields.items()})}
    except FreshetError as error:
        result = {"error": error.code}
    except Exception:  # noqa: BLE001
        result = {"error": traceback.format_exc()}
    print(json.dumps({"id": id, **result}), flush=True)


async def main():
    lines = asyncio.StreamReader(limit=1 << 24)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async with asyncio.TaskGroup() as tasks:
        async for line in lines:
            tasks.create_task(answer(**json.loads(line)))


asyncio.run(main())
