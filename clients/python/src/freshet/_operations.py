"""The calls on one stream, each as the item that it sends and the way to read the result.

A copy of a request can arrive late. So every change names the last deletion of its stream's name, and
reaches no later stream.
"""

import json
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from json.encoder import encode_basestring_ascii as quote
from typing import Any, Generic, Literal, TypeVar

from ._batch import Item
from ._error import DeletedSince, FreshetError
from ._json import as_typescript_spells
from ._records import (
    CreateOptions,
    Headers,
    SettingsChange,
    StreamInfo,
    append_fields,
    check_name,
    check_options,
    decode_info,
    encode_change,
    encode_meta,
    encode_record,
    encode_settings,
    is_json_type,
    join_records,
    seq_at,
)
from ._stream_queue import ClaimedOpening

R = TypeVar("R")

# The most that one append may hold.
_MAX_APPEND_BYTES = 8 << 20
_MAX_JSON_RECORDS = 100_000
_MAX_BASE64_RECORDS = 10_000

# Gives a producer's ID and an epoch, as JSON, which no other call to the stream is using.
TakeStamp = Callable[[str], str]


class AppendOptions(CreateOptions, total=False):
    """The settings other than `content_type` are for the stream that the append creates."""

    if_next: int | str | None
    """Append only if the stream ends at this `next_offset` or number. Otherwise it fails with
    `not_next`, which has the real `next`."""
    key: str | None
    """Lets any process repeat the append. For at least a day, the same append with this key stores
    nothing and gets the first one's numbers, whatever its `if_next`. Another fails with `key_reused`."""
    create: bool
    """Create the stream if it does not exist."""
    trim: bool
    """Drop all earlier records, if and only if these are stored. It needs the right to trim."""
    snapshot: bool
    """Mark the first record as the latest snapshot. It needs the right to trim."""
    close: bool
    """End the stream with these records."""
    headers: Headers | Sequence[Headers | None] | None
    """The headers of all the records, or a list with each one's."""


@dataclass(frozen=True, slots=True)
class Appended:
    first: int
    """The number of the first record."""
    next: int
    """The number after the last record."""
    next_offset: str
    """The position after them, to save or for the next `if_next`. No other stream accepts it."""


class Operation(Generic[R]):
    # What is looked up first: a `stream` that must exist, or a `name` that need not have one.
    looks_up: Literal["stream", "name"] | None = None
    # The codes of the failures that are as good as a success.
    tolerated: tuple[str, ...] = ()
    deletes = False

    def __init__(self, stream: str) -> None:
        check_name(stream)
        self.stream = stream

    def item(self, last_deletion: str, take_stamp: TakeStamp) -> Item:
        raise NotImplementedError

    def decode(self, reply: dict[str, Any], last_deletion: str) -> R:
        raise NotImplementedError

    def ends_doubt(self, refusal: FreshetError) -> bool:
        """Whether a refusal proves that no attempt has had an effect, or will."""
        return False

    def _encode(self, kind: str, **fields: Any) -> str:
        return json.dumps({kind: {"stream": self.stream, **fields}})


class Inspect(Operation[StreamInfo]):
    def item(self, last_deletion: str, take_stamp: TakeStamp) -> Item:
        return Item(self.stream, "none", self._encode("inspect"))

    def decode(self, reply: dict[str, Any], last_deletion: str) -> StreamInfo:
        return decode_info(self.stream, reply)


class Create(Inspect):
    def __init__(self, stream: str, settings: CreateOptions) -> None:
        super().__init__(stream)
        # The node rejects a misspelt setting, so that is passed on as it is.
        self._fields = {**settings, **encode_settings(settings), **encode_meta(settings)}
        self.looks_up = "name" if self._fields.get("meta") is not None else None

    def item(self, last_deletion: str, take_stamp: TakeStamp) -> Item:
        def encode(last_deletion: str) -> str:
            return self._encode("create", **self._fields, last_deletion=last_deletion)

        def correct(refusal: FreshetError, in_doubt: bool) -> str | None:
            # A creation that may have been done must not bring its metadata back after a deletion.
            if isinstance(refusal, DeletedSince) and not (self.looks_up and in_doubt):
                return encode(refusal.last_deletion)
            return None

        return Item(self.stream, "idempotent", encode(last_deletion), correct=correct)


class Configure(Inspect):
    looks_up = "stream"

    def __init__(self, stream: str, change: SettingsChange) -> None:
        super().__init__(stream)
        self._fields = encode_change(change)

    def item(self, last_deletion: str, take_stamp: TakeStamp) -> Item:
        text = self._encode("configure", **self._fields, last_deletion=last_deletion)
        return Item(self.stream, "destructive", text)


class Destructive(Operation[None]):
    looks_up = "stream"

    def __init__(
        self, kind: Literal["close", "trim", "delete"], stream: str, **fields: int | str
    ) -> None:
        super().__init__(stream)
        self._kind = kind
        self._fields = fields
        self.deletes = kind == "delete"
        self.tolerated = ("not_found", "gone") if self.deletes else ()

    def item(self, last_deletion: str, take_stamp: TakeStamp) -> Item:
        text = self._encode(self._kind, **self._fields, last_deletion=last_deletion)
        return Item(self.stream, "destructive", text)

    def decode(self, reply: dict[str, Any], last_deletion: str) -> None:
        return None


class TakeOver(Operation[tuple[StreamInfo, ClaimedOpening]]):
    """A claim names the epoch that it replaces, so that a late copy of it fences no later holder."""

    looks_up = "stream"

    def item(self, last_deletion: str, take_stamp: TakeStamp) -> Item:
        def encode(if_epoch: int | None) -> str:
            return self._encode("claim", if_epoch=if_epoch or 0, last_deletion=last_deletion)

        def correct(refusal: FreshetError, _: bool) -> str | None:
            return encode(refusal.epoch) if refusal.code == "stale_producer" else None

        return Item(self.stream, "idempotent", encode(0), correct=correct)

    def decode(
        self, reply: dict[str, Any], last_deletion: str
    ) -> tuple[StreamInfo, ClaimedOpening]:
        holder = reply["producer"]
        opening = ClaimedOpening(holder["id"], holder["epoch"], last_deletion)
        return decode_info(self.stream, reply), opening


class AtomicAppend(Operation[Appended]):
    """Records that are stored together or not at all.

    They have a key or a producer's stamp, which the owner checks before `if_next`. So a retry of an
    append that was stored learns its numbers, wherever the stream ends now.
    """

    def __init__(self, stream: str, values: Sequence[Any], options: AppendOptions) -> None:
        super().__init__(stream)
        check_options("an append", options, AppendOptions.__optional_keys__)
        if not isinstance(values, list | tuple) or not values:
            raise FreshetError("invalid", "give a list of records")
        headers = options.get("headers")
        each = (
            [headers] * len(values) if headers is None or isinstance(headers, Mapping) else headers
        )
        if len(each) != len(values):
            raise FreshetError("invalid", "give one dict of headers for all records, or one each")
        self.looks_up = "name" if options.get("create") else "stream"
        self._is_json = is_json_type(options)
        self._if_next = options.get("if_next")
        flags = ("trim", "close", "snapshot")
        conditions = "".join(f',"{flag}":true' for flag in flags if options.get(flag))
        if meta := encode_meta(options):
            conditions += f",{json.dumps(meta)[1:-1]}"
        if self._if_next is not None:
            conditions += f',"if_next":{json.dumps(self._if_next)}'
        self._key = options.get("key")
        if self._key is not None:
            if not isinstance(self._key, str):
                raise FreshetError("invalid", "give the key as a string")
            conditions += f',"key":{quote(self._key)}'
        self._is_plain = not conditions
        self._fields = append_fields(options, self.looks_up == "name") + conditions
        self.records = [encode_record(it, self._is_json, own) for it, own in zip(values, each)]
        self._size = sum(len(value) + len(own) for value, own in self.records)
        # Records that are not JSON are counted in base64.
        max_size = _MAX_APPEND_BYTES if self._is_json else _MAX_APPEND_BYTES * 1.5
        max_records = _MAX_JSON_RECORDS if self._is_json else _MAX_BASE64_RECORDS
        if len(values) > max_records or (len(values) > 1 and self._size > max_size):
            message = f"an append may have {max_records} records and 8 MiB; use a producer for more"
            raise FreshetError("invalid", message)

    def absorb(self, later: "AtomicAppend") -> bool:
        """Takes in the next append's records, if both are small, alike and without conditions."""
        are_alike = self._is_plain and self._fields == later._fields
        fit = len(self.records) + len(later.records) <= _MAX_BASE64_RECORDS
        if not are_alike or not fit or self._size + later._size > _MAX_APPEND_BYTES / 2:
            return False
        self.records += later.records
        self._size += later._size
        return True

    def keep_only(self, count: int) -> None:
        """Undoes `absorb`, given how many records are the append's own."""
        self._size -= sum(len(value) + len(own) for value, own in self.records[count:])
        del self.records[count:]

    def item(self, last_deletion: str, take_stamp: TakeStamp) -> Item:
        values, headers = zip(*self.records)
        producer = f'"producer":{take_stamp(self.stream)},' if self._key is None else ""
        records = own = join_records(values, headers, self._is_json)
        fields, is_respelt = self._fields, False

        def encode() -> str:
            return (
                f'{{"append":{{"stream":{quote(self.stream)},{producer}{records}{fields}'
                f',"last_deletion":{quote(last_deletion)}}}}}'
            )

        def correct(refusal: FreshetError, in_doubt: bool) -> str:
            nonlocal last_deletion, records, fields, is_respelt
            if isinstance(refusal, DeletedSince) and self.looks_up == "name" and not in_doubt:
                last_deletion = refusal.last_deletion
            # A node compares the bytes of a key's appends, and the first may be TypeScript's.
            if refusal.code == "key_reused" and not is_respelt:
                records, fields = as_typescript_spells(own), as_typescript_spells(fields)
                is_respelt = True
            return encode()

        return Item(self.stream, "idempotent", encode(), correct=correct)

    def decode(self, reply: dict[str, Any], last_deletion: str) -> Appended:
        return Appended(reply["first"], reply["next"], reply["next_offset"])

    def ends_doubt(self, refusal: FreshetError) -> bool:
        # A stream that had the append would have called it a duplicate. It cannot take it later.
        if refusal.code == "not_next" and self._if_next is not None:
            return (refusal.next or 0) > seq_at(self._if_next)
        return refusal.code in ("closed", "key_reused")
