"""The change feed: every stream under a prefix, followed from a position."""

import inspect
import json
import math
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple, TypedDict

from ._cluster import Cluster, Request
from ._error import FreshetError, parse_error
from ._executor import Executor
from ._operations import Inspect
from ._records import Record, decode_records
from ._tail import resuming_lines

# The most changes between two calls of `on_position`, each of which may be a write.
CHANGES_PER_SAVED_POSITION = 256
# The most changes between two of a worker's positions. Its successor may repeat that many.
CHANGES_PER_WORKER_POSITION = 32
# The entries in one generation of a `RepeatFilter`, which has two. A stream takes one or two.
_FILTER_ENTRIES = 200_000
# Begins the position of a worker's retries. That feed has only parked changes, and tells of no
# undeletion.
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


class _SeenChange(NamedTuple):
    id: str
    next: int
    closed: bool
    last_ms: float
    """The timestamp of the record before `next`, or infinity if the feed has not given that record."""
    undeleted_ms: int | None
    is_undone: bool = False
    """Whether the stream's deletion is known to be undone, though the feed has yet to say so."""


class RepeatFilter:
    """Drops what a feed repeats after a failure, for the streams that have changed most recently."""

    def __init__(self) -> None:
        # By name, the last change that was let through. By ID and name, what was last given of a
        # deleted stream.
        self._recent: dict[str, _SeenChange] = {}
        self._older: dict[str, _SeenChange] = {}

    def news(self, change: Change) -> Change | None:
        """What is new in the change, if anything is.

        A repeat can go back to a stream that had the name earlier, and was never seen. The later
        stream is then given again, or the earlier would have the last word.
        """
        when_deleted = self._get(_deletion_key(change))
        last = change.records[-1] if change.records else None
        last_ms = last.timestamp_ms if last and last.seq == change.next - 1 else math.inf
        seen = when_deleted or self._get(change.stream)
        if seen and seen.id == change.id:
            # Timestamps never fall within a stream, so a newer record under an old number is no repeat.
            if any(it.seq < seen.next and it.timestamp_ms > seen.last_ms for it in change.records):
                raise _rolled_back(change)
            if not self.has_news(change):
                return None
            last_ms = seen.last_ms if change.next == seen.next else last_ms
            change.records[:] = [record for record in change.records if record.seq >= seen.next]
        if len(self._recent) >= _FILTER_ENTRIES:
            self._older = self._recent
            self._recent = {}
        undeleted_ms = seen.undeleted_ms if seen and seen.id == change.id else None
        self._recent[change.stream] = _SeenChange(
            change.id, change.next, change.closed, last_ms, change.undeleted_ms or undeleted_ms
        )
        if change.deleted:
            last_given = seen if seen and seen.id == change.id else self._recent[change.stream]
            self._recent[_deletion_key(change)] = last_given
        return change

    def note_undeletion(self, change: Change) -> None:
        """Forgets what was given of a stream that has come back, unless the change only repeats that."""
        if change.undeleted_ms is None:
            return
        seen, deletion = self._get(change.stream), _deletion_key(change)
        if self._get(deletion) or not seen or seen.undeleted_ms != change.undeleted_ms:
            for generation in (self._recent, self._older):
                generation.pop(deletion, None)
                generation.pop(change.stream, None)

    def expect_undeletion(self, change: Change) -> None:
        """Notes an undeletion that the feed has yet to reach."""
        if seen := self._get(_deletion_key(change)):
            self._recent[_deletion_key(change)] = seen._replace(is_undone=True)

    def has_news(self, change: Change) -> bool:
        if self._get(_deletion_key(change)):
            return False
        seen = self._get(change.stream)
        if not seen or seen.id != change.id:
            return True
        return change.deleted or change.next > seen.next or change.closed > seen.closed

    def is_outdated(self, change: ChangedMeta) -> bool:
        """Whether metadata is of a stream that has been given as deleted, or as replaced."""
        seen = self._get(change.stream)
        return bool(self._get(_deletion_key(change)) or (seen and seen.id != change.id))

    def outgrows_deletion(self, change: Change) -> bool:
        """Whether the change goes beyond all that was given of a stream before a deletion that is
        not known to be undone."""
        seen = self._get(_deletion_key(change))
        if not seen or seen.is_undone or change.deleted:
            return False
        return change.next > seen.next or change.closed > seen.closed

    def _get(self, key: str) -> _SeenChange | None:
        return self._recent.get(key) or self._older.get(key)


def _rolled_back(change: Change) -> FreshetError:
    return FreshetError(
        "rolled_back",
        f"{change.stream} has other records than the feed gave, so the cluster has been "
        "put back to an earlier state; follow it from the start",
    )


async def _shows_rollback(
    cluster: Cluster, prefix: str, position: str, repeats: RepeatFilter, suspect: Change
) -> bool:
    """Whether the change is of a stream that has outlived its deletion without an undeletion.

    A repeat can have records that were first joined into the deletion, and the deletion may have
    been undone since. The rest of the feed then says so. This looks ahead for that, in a second feed
    from the same position.
    """
    if not repeats.outgrows_deletion(suspect) or position.startswith(_RETRY_MARK):
        return False
    if not await _exists(cluster, suspect):
        return False

    def request() -> Request:
        body = {"prefix": prefix, "from": position, "records": False, "live": False}
        return Request("POST", "/v1/feed", json.dumps(body))

    def is_progress(line: dict[str, Any]) -> bool:
        return bool(line.get("position", position) != position)

    is_live = True
    async with aclosing(resuming_lines(cluster, request, is_progress)) as lines:
        async for line in lines:
            if "error" in line:
                raise parse_error(line["error"])
            if "change" in line:
                change = _to_change(line["change"], [])
                if change.undeleted_ms is not None:
                    repeats.expect_undeletion(change)
                if change.stream == suspect.stream:
                    is_live = change.id == suspect.id and not change.deleted
            if line.get("up_to_date"):
                break
            position = line.get("position", position)
    return is_live and repeats.outgrows_deletion(suspect)


async def _exists(cluster: Cluster, change: Change) -> bool:
    try:
        return (await Executor(cluster).one(Inspect(change.stream))).id == change.id
    except FreshetError as error:
        if error.code in ("not_found", "gone", "forbidden"):
            return False
        raise


def _deletion_key(change: Change | ChangedMeta) -> str:
    return f"{change.id}\n{change.stream}"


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
    query = "&".join(f"{name}=true" for name, on in [("keys", with_keys), ("meta", on_meta)] if on)

    def request() -> Request:
        return Request("POST", f"/v1/feed?{query}" if query else "/v1/feed", json.dumps(body))

    def is_progress(line: dict[str, Any]) -> bool:
        if "change" in line:
            return repeats.has_news(_to_change(line["change"], []))
        return "position" in line and line["position"] != body["from"]

    async with aclosing(resuming_lines(cluster, request, is_progress)) as lines:
        async for line in lines:
            if "error" in line:
                raise parse_error(line["error"])
            if "change" in line:
                decoded = _decode_change(line["change"])
                if with_keys:
                    _add_keys(decoded, line["change"].get("keys", []))
                repeats.note_undeletion(decoded)
                if await _shows_rollback(cluster, prefix, body["from"], repeats, decoded):
                    raise _rolled_back(decoded)
                if change := repeats.news(decoded):
                    yield change
            elif on_meta and (fields := line.get("metadata")):
                meta = ChangedMeta(fields["stream"], fields["id"], fields["meta"])
                if not repeats.is_outdated(meta) and inspect.isawaitable(handled := on_meta(meta)):
                    await handled
            elif "position" in line:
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


def _add_keys(change: Change, keys: list[str]) -> None:
    if len(keys) != len(change.records):
        raise FreshetError("invalid", "this node gives no keys; upgrade the cluster")
    change.records[:] = [replace(it, key=key) for it, key in zip(change.records, keys)]


def _decode_change(fields: dict[str, Any]) -> Change:
    return _to_change(fields, decode_records(fields["stream"], fields) if "first" in fields else [])


def _to_change(fields: dict[str, Any], records: list[Record]) -> Change:
    state = fields["id"], fields["next"], fields["closed"], fields["deleted"]
    rest = records, fields["next_offset"], fields.get("undeleted_ms")
    return Change(fields["stream"], *state, *rest)
