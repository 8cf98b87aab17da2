"""The change feed: every stream under a prefix, followed from a position."""

import inspect
import json
import math
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple, TypedDict

from ._batch import Item
from ._cluster import Cluster, Request
from ._error import FreshetError, parse_error
from ._executor import Executor
from ._operations import Inspect, Operation, TakeStamp
from ._records import Record, decode_records
from ._tail import resuming_lines

# The most changes between two calls of `on_position`, each of which may be a write.
CHANGES_PER_SAVED_POSITION = 256
# The most changes between two of a worker's positions. Its successor may repeat that many.
CHANGES_PER_WORKER_POSITION = 32
# The entries in one generation of a `RepeatFilter`, which has two. A stream takes one or two.
_FILTER_ENTRIES = 200_000
# Begins the position of a worker's retries, which are out of the feed's order.
_RETRY_MARK = "retry."


@dataclass(frozen=True, slots=True)
class Change:
    """News of one stream. Several changes may be joined into one."""

    stream: str
    id: str
    """Differs between two streams that had the same name."""
    next: int
    """The number that the stream's next record will get."""
    closed: bool
    deleted: bool
    records: list[Record]
    next_offset: str
    """`next` as an offset, with which a read or a trim reaches no later stream of the name."""
    undeleted_ms: int | None = None
    """When the stream's deletion was undone, if the change begins with that. Its records then begin
    anew."""
    _place: int = field(default=0, compare=False, repr=False)
    """Its place among a worker's changes."""


@dataclass(frozen=True, slots=True)
class ChangedMeta:
    """All of a stream's metadata, after one or more changes to it."""

    stream: str
    id: str
    meta: dict[str, Any]


class ChangeOptions(TypedDict, total=False):
    from_position: str
    """`"start"`, the default, for every stream that exists; `"now"`; or a saved position."""
    records: bool
    """With False, changes come without their records."""
    # Off because it costs the cluster a look-up of each stream. Turn it on if a record has an effect
    # that must not be repeated, such as a mail. See `journal/bugs/bug-537-outbox-after-a-restore.md`.
    keys: bool
    """With True, each record has a `key`."""
    on_meta: Callable[[ChangedMeta], object]
    """Called between changes with metadata that has changed. A repeat can go back, but ends on the
    latest."""
    # Lets a follower resume after a long absence. Off because a mirror would keep erased streams.
    # Give it if the caller can find those. See `journal/bugs/bug-242-forgotten-deletions.md`.
    on_deletions_forgotten: Callable[[], object]
    """Called if the position is so old that some deletions are no longer known:
    compare what you hold with a listing then. Without it, the feed fails with `deletions_forgotten`."""


class _GivenLife(NamedTuple):
    """What has been given of one life of a stream.

    A life lasts from the stream's creation, or from the undo of a deletion, until the next deletion.
    The times of those events tell the lives of one ID apart.
    """

    id: str
    next: int
    closed: bool
    last_ms: float
    """The timestamp of the record before `next`, or infinity if the feed has not given that record."""
    undeleted_ms: int | None
    deleted: bool = False
    deleted_ms: int | None = None


class RepeatFilter:
    """Drops what a feed repeats after a failure, for the streams that have changed most recently.

    Its methods take a change's `fields` as a node sends them.
    """

    def __init__(self) -> None:
        # By name, the life of the last change that was let through. By ID and name, a life that has
        # ended.
        self._recent: dict[str, _GivenLife] = {}
        self._older: dict[str, _GivenLife] = {}

    def news(self, fields: dict[str, Any], change: Change) -> Change | None:
        """What is new in the change, if anything is.

        A repeat can go back to a stream that had the name earlier, and was never seen. The later
        stream is then given again, or the earlier would have the last word.
        """
        given = self._life_of(fields)
        # Timestamps never fall within a stream, so a newer record under an old number is no repeat.
        if given and any(
            it.seq < given.next and it.timestamp_ms > given.last_ms for it in change.records
        ):
            raise _rolled_back(change)
        if not self.has_news(fields):
            return None
        if len(self._recent) >= _FILTER_ENTRIES:
            self._older = self._recent
            self._recent = {}
        last = change.records[-1] if change.records else None
        last_ms = last.timestamp_ms if last and last.seq == change.next - 1 else math.inf
        if given and change.next == given.next:
            last_ms = given.last_ms
        undeleted_ms = (given or change).undeleted_ms
        life = _GivenLife(change.id, change.next, change.closed, last_ms, undeleted_ms)
        key = _ended_key(fields)
        if change.deleted:
            life = (given or life)._replace(deleted=True, deleted_ms=fields.get("deleted_ms"))
            self._recent[key] = life
        else:
            self._recent.pop(key, None)
            self._older.pop(key, None)
        self._recent[change.stream] = life
        if not given:
            return change
        change.records[:] = [record for record in change.records if record.seq >= given.next]
        return replace(change, undeleted_ms=None) if change.undeleted_ms else change

    def has_news(self, fields: dict[str, Any]) -> bool:
        given = self._life_of(fields)
        if not given:
            return True
        if not fields["deleted"]:
            return not given.deleted and _outgrows(fields, given)
        deleted_ms = fields.get("deleted_ms")
        if not given.deleted:
            return not _is_before(deleted_ms, given.undeleted_ms)
        if _is_before(given.deleted_ms, deleted_ms):
            return True
        # This deletion has been given. But a repeat may since have left an earlier stream with the
        # last word.
        last = self._get(fields["stream"])
        return last is not None and not last.deleted and _is_before(last.last_ms, deleted_ms)

    def is_outdated(self, fields: dict[str, Any]) -> bool:
        """Whether metadata is of a stream that has been given as deleted, or as replaced."""
        last = self._get(fields["stream"])
        return bool(self._get(_ended_key(fields)) or (last and last.id != fields["id"]))

    def outgrown_life(self, fields: dict[str, Any]) -> _GivenLife | None:
        """The life that has been given as ended, if the change goes beyond all that was given of it."""
        given = self._life_of(fields)
        if given and given.deleted and not fields["deleted"] and _outgrows(fields, given):
            return given
        return None

    def clear(self) -> None:
        self._recent.clear()
        self._older.clear()

    def _life_of(self, fields: dict[str, Any]) -> _GivenLife | None:
        """What has been given of the change's stream, unless the change begins a later life."""
        given = self._get(_ended_key(fields)) or self._get(fields["stream"])
        if not given or given.id != fields["id"]:
            return None
        undeleted_ms = fields.get("undeleted_ms")
        if undeleted_ms is None:
            return given
        if given.deleted:
            is_later = not _is_before(undeleted_ms, given.deleted_ms)
        else:
            is_later = undeleted_ms > (given.undeleted_ms or 0)
        return None if is_later else given

    def _get(self, key: str) -> _GivenLife | None:
        return self._recent.get(key) or self._older.get(key)


def _ended_key(fields: dict[str, Any]) -> str:
    return f"{fields['id']}\n{fields['stream']}"


def _outgrows(fields: dict[str, Any], given: _GivenLife) -> bool:
    return bool(fields["next"] > given.next or fields["closed"] > given.closed)


def _is_before(earlier: float | None, later: float | None) -> bool:
    """Whether both times are known, and in this order."""
    return earlier is not None and later is not None and earlier < later


def _rolled_back(change: Change) -> FreshetError:
    return FreshetError(
        "rolled_back",
        f"{change.stream} has other records than the feed gave, so the cluster has been "
        "put back to an earlier state; follow it from the start",
    )


class _InspectLife(Operation[tuple[str, int | None]]):
    """Finds a stream's ID, and when its deletion was last undone."""

    def item(self, last_deletion: str, take_stamp: TakeStamp) -> Item:
        return Inspect(self.stream).item(last_deletion, take_stamp)

    def decode(self, reply: dict[str, Any], last_deletion: str) -> tuple[str, int | None]:
        return reply["id"], reply.get("undeleted_ms")


async def _goes_on(cluster: Cluster, stream: str, ended: _GivenLife) -> bool:
    """Whether the cluster has the stream, and not because the deletion that `ended` that life has
    been undone."""
    try:
        present_id, undeleted_ms = await Executor(cluster).one(_InspectLife(stream))
    except FreshetError as error:
        if error.code in ("not_found", "gone", "forbidden"):
            return False
        raise
    is_undone = undeleted_ms is not None and not _is_before(undeleted_ms, ended.deleted_ms)
    return present_id == ended.id and not is_undone


async def feed_events(
    cluster: Cluster,
    prefix: str,
    options: ChangeOptions,
    repeats: RepeatFilter,
    limit: int | None,
    live: bool = True,
) -> AsyncGenerator[Change | str, None]:
    """Yields a feed's changes and positions. After a failure it resumes at the last position."""
    if unknown := options.keys() - ChangeOptions.__optional_keys__:
        raise TypeError(f"a feed has no option {unknown.pop()}")
    body: dict[str, Any] = {
        "prefix": prefix,
        "from": options.get("from_position", "start"),
        "records": options.get("records", True),
        "live": live,
    } | ({"limit": limit} if limit else {})
    with_keys, on_meta = options.get("keys", False), options.get("on_meta")
    is_round = str(body["from"]).startswith(_RETRY_MARK)
    flags = {"keys": with_keys, "meta": on_meta, "leave_round": is_round}
    query = "&".join(f"{name}=true" for name, is_set in flags.items() if is_set)

    def request() -> Request:
        return Request("POST", f"/v1/feed?{query}" if query else "/v1/feed", json.dumps(body))

    def is_progress(line: dict[str, Any]) -> bool:
        if "change" in line:
            return repeats.has_news(line["change"])
        return "position" in line and line["position"] != body["from"]

    async with aclosing(resuming_lines(cluster, request, is_progress)) as lines:
        async for line in lines:
            if "error" in line:
                raise parse_error(line["error"])
            if "change" in line:
                decoded = _decode_change(line["change"])
                if with_keys:
                    _add_keys(decoded, line["change"].get("keys", []))
                # A repeat can have records that were first joined into the deletion. But a life that
                # has ended never goes on.
                ended = repeats.outgrown_life(line["change"])
                if ended and await _goes_on(cluster, decoded.stream, ended):
                    raise _rolled_back(decoded)
                if change := repeats.news(line["change"], decoded):
                    yield change
            elif on_meta and (fields := line.get("metadata")):
                meta = ChangedMeta(fields["stream"], fields["id"], fields["meta"])
                if not repeats.is_outdated(fields) and inspect.isawaitable(
                    handled := on_meta(meta)
                ):
                    await handled
            elif "position" in line:
                if _is_retry(body["from"]) and not _is_retry(line["position"]):
                    repeats.clear()
                body["from"] = line["position"]
                yield line["position"]
                if line["up_to_date"] and not live:
                    return
            elif line.get("warning", {}).get("code") == "deletions_forgotten":
                on_deletions_forgotten = options.get("on_deletions_forgotten")
                if on_deletions_forgotten is None:
                    message = f"{line['warning']['message']}; give on_deletions_forgotten to go on"
                    raise FreshetError("deletions_forgotten", message)
                if inspect.isawaitable(handled := on_deletions_forgotten()):
                    await handled


def _is_retry(position: str) -> bool:
    return position.startswith(_RETRY_MARK)


def _add_keys(change: Change, keys: list[str]) -> None:
    if len(keys) != len(change.records):
        raise FreshetError("invalid", "this node gives no keys; upgrade the cluster")
    change.records[:] = [replace(it, key=key) for it, key in zip(change.records, keys)]


def _decode_change(fields: dict[str, Any]) -> Change:
    records = decode_records(fields["stream"], fields) if "first" in fields else []
    state = fields["id"], fields["next"], fields["closed"], fields["deleted"]
    rest = records, fields["next_offset"], fields.get("undeleted_ms")
    return Change(fields["stream"], *state, *rest)
