"""Names, settings and records, to and from the JSON of the batch calls."""

import json
import re
from base64 import b64decode, b64encode
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from itertools import chain, count
from typing import Any, TypedDict
from urllib.parse import quote

from ._error import FreshetError

_MAX_NAME_BYTES = 512
_MAX_RECORD_BYTES = 8 << 20
_MAX_HEADERS_BYTES = 16 << 10
# A control character, or half of a surrogate pair.
_BAD_TEXT = re.compile(r"[\x00-\x1f\x7f\ud800-\udfff]")
# Segments without those, of which none is empty, `.` or `..`, and the first is not `__ds`.
_SEGMENT = r"(?!\.\.?(?:/|\Z))[^\x00-\x1f\x7f\ud800-\udfff/]++"
_NAME = re.compile(rf"(?!__ds(?:/|\Z)){_SEGMENT}(?:/{_SEGMENT})*+")
_to_json = json.JSONEncoder(separators=(",", ":"), allow_nan=False).encode

# An offset that every stream accepts. Only a number that the caller has chosen may get its second part.
ANY_STREAM = "0000000000000000_0000000000000000"

# Text about a record, by name: up to 16 KiB, with no control characters.
Headers = Mapping[str, str]


class StreamSettings(TypedDict, total=False):
    """What a stream is created with. All but the content type can be changed later."""

    content_type: str
    """`application/json` by default."""
    ttl: int
    """The stream expires once nobody has read or written it for this many seconds."""
    expires_at: datetime
    retention: int
    """Each record is trimmed once it is this many seconds old."""
    keep_last: int
    """The retention spares this many of the newest records, whatever their age."""


class MetaChange(TypedDict, total=False):
    meta: Mapping[str, Any]
    """Keys to set in the stream's metadata, in the same commit. `None` removes a key."""


class CreateOptions(StreamSettings, MetaChange, total=False):
    pass


class SettingsChange(MetaChange, total=False):
    """The settings to change. Those that are `None` are removed, and those that are absent stay."""

    ttl: int | None
    expires_at: datetime | None
    retention: int | None
    keep_last: int | None


@dataclass(frozen=True, slots=True)
class Record:
    stream: str
    seq: int
    """The record's number in its stream, from 0."""
    timestamp_ms: int
    """When the record was stored, by its owner's clock, in milliseconds since 1970."""
    value: Any
    """The parsed value in a JSON stream, or else an `UnparsedJson`; and `bytes` in any other."""
    headers: Headers
    next_offset: str
    """The position after the record. Save this as a later `from_offset`: no other stream takes it."""
    key: str | None = None
    """In a feed with `keys`, a text that no other record has, and that a restore leaves as it is."""


@dataclass(frozen=True, slots=True)
class ListedStream:
    name: str
    content_type: str
    first: int
    """The number of the oldest record that is kept."""
    next: int
    """The number that the next record will get."""
    closed: bool
    bytes: int | None
    """The size of all records that have been appended, even if trimmed. `None` from `create`."""
    changed_ms: int | None
    """The time of a client's latest change, in ms since 1970. `None` from `create`."""


@dataclass(frozen=True, slots=True)
class StreamInfo(ListedStream):
    id: str
    """Differs between two streams that had the same name."""
    ttl: int | None
    expires_at: datetime | None
    retention: int | None
    next_offset: str
    """The stream's end, as a position to save."""
    keep_last: int | None = None
    meta: dict[str, Any] | None = None
    """Only from `info`, and only if the stream has any."""
    snapshot: int | None = None
    """Only from `info`: the number of the latest snapshot, if there has been one."""


def check_options(taker: str, given: Mapping[str, object], known: Collection[str]) -> None:
    if unknown := given.keys() - known:
        raise TypeError(f"{taker} has no option {unknown.pop()}; give {', '.join(sorted(known))}")


def check_name(name: str) -> None:
    """Raises if a node would refuse the name, which would fail every other item of its call too."""
    if not _NAME.fullmatch(name) or len(name.encode()) > _MAX_NAME_BYTES:
        raise FreshetError("invalid", f"{name!r} is not a stream's name; give one such as chats/42")


def stream_path(name: str) -> str:
    check_name(name)
    return f"/v1/stream/{quote(name)}"


def encode_time(time: datetime | None) -> str | None:
    return time.astimezone().isoformat() if time else None


def encode_settings(settings: StreamSettings) -> dict[str, Any]:
    fields = {
        "content_type": settings.get("content_type"),
        "ttl": settings.get("ttl"),
        "expires_at": encode_time(settings.get("expires_at")),
        "retention": settings.get("retention"),
        "keep_last": settings.get("keep_last"),
    }
    return {name: value for name, value in fields.items() if value is not None}


def encode_change(change: SettingsChange) -> dict[str, Any]:
    check_options("configure", change, SettingsChange.__optional_keys__)
    fields = {
        name: encode_time(it) if isinstance(it, datetime) else it for name, it in change.items()
    }
    return fields | encode_meta(change)


def encode_meta(change: MetaChange) -> dict[str, Any]:
    """The field for a change's metadata, if it has any. Raises for what is no object of JSON values."""
    if (meta := change.get("meta")) is None:
        return {}
    if not isinstance(meta, Mapping):
        raise FreshetError("invalid", "give the metadata as a dict of JSON values")
    return {"meta": json.loads(_to_json(dict(meta)))}


def is_json_type(settings: StreamSettings) -> bool:
    content_type = settings.get("content_type", "application/json")
    return bool(re.match(r"application/json\s*(;|$)", content_type, re.IGNORECASE))


def append_fields(settings: StreamSettings, creates: bool) -> str:
    """The JSON of an append's content type, and its settings if it `creates`, each after a comma."""
    fields = encode_settings(settings)
    if not creates:
        fields = {name: value for name, value in fields.items() if name == "content_type"}
    text = _to_json(fields | {"create": True} if creates else fields)[1:-1]
    return text and f",{text}"


def join_records(values: Sequence[str], headers: Sequence[str], is_json: bool) -> str:
    """The JSON of an append's records, and of their headers if any has some."""
    text = f'"{"records" if is_json else "base64"}":[{",".join(values)}]'
    if not any(headers):
        return text
    return f'{text},"headers":[{",".join(it or "null" for it in headers)}]'


def encode_record(value: Any, is_json: bool, headers: Headers | None) -> tuple[str, str]:
    """A record's value and its headers as JSON text. Raises if a node would refuse the record.

    The value is an element of `records` if its stream is JSON, and of `base64` otherwise. If there
    are no headers, their text is empty.
    """
    if is_json:
        text = _to_json(value)
        size = len(text)
    else:
        body = value.encode() if isinstance(value, str) else value
        if not isinstance(body, bytes | bytearray):
            raise TypeError("give str or bytes, or use a producer of JSON")
        text = f'"{b64encode(body).decode()}"'
        size = len(body)
    if not 0 < size <= _MAX_RECORD_BYTES - (_check_headers(headers) if headers else 0):
        raise FreshetError("invalid", "give a record of 1 byte to 8 MiB")
    return text, _to_json(dict(headers)) if headers else ""


def _check_headers(headers: Headers) -> int:
    """Returns the bytes that the headers take in a record, or raises if a node would refuse them."""
    texts = list(chain.from_iterable(headers.items()))
    if "" in headers or any(not isinstance(text, str) or _BAD_TEXT.search(text) for text in texts):
        raise FreshetError("invalid", "give each header a name and a str, without control codes")
    sizes = [len(text.encode()) for text in texts]
    stored_bytes = sum(size + (1 if size < 128 else 2) for size in sizes)
    if stored_bytes > _MAX_HEADERS_BYTES:
        raise FreshetError("invalid", "a record's headers may be 16 KiB")
    return stored_bytes


def offset_at(seq: int, known: str) -> str:
    """The offset of a record's number in the stream of the offset `known`."""
    return f"{seq:016}{known[16:]}"


def offset_in(page: dict[str, Any], seq: int) -> str:
    """The offset that the stream itself gives to one of a page's numbers."""
    reaching = (offset for offset in page.get("earlier_offsets", ()) if seq <= seq_at(offset))
    return offset_at(seq, next(reaching, page["next_offset"]))


def seq_at(position: int | str) -> int:
    """The number of the record at a position."""
    return int(position.partition("_")[0]) if isinstance(position, str) else position


def decode_values(page: dict[str, Any]) -> Iterable[Any]:
    values: Iterable[Any] = page["records"] if "records" in page else map(b64decode, page["base64"])
    return values


def decode_records(stream: str, page: dict[str, Any]) -> list[Record]:
    values = decode_values(page)
    headers = page.get("headers") or [{} for _ in page["timestamps_ms"]]
    next_offsets = (offset_in(page, seq) for seq in count(page["first"] + 1))
    columns = zip(count(page["first"]), page["timestamps_ms"], values, headers, next_offsets)
    return [Record(stream, *fields) for fields in columns]


def decode_listed(fields: dict[str, Any]) -> ListedStream:
    return ListedStream(
        name=fields["name"],
        content_type=fields["content_type"],
        first=fields["first"],
        next=fields["next"],
        closed=fields["closed"],
        bytes=fields["bytes"],
        changed_ms=fields["changed_ms"],
    )


def decode_info(name: str, fields: dict[str, Any]) -> StreamInfo:
    expires_at = fields.get("expires_at")
    return StreamInfo(
        name=name,
        content_type=fields["content_type"],
        first=fields["first"],
        next=fields["next"],
        closed=fields["closed"],
        bytes=fields.get("bytes"),
        changed_ms=fields.get("changed_ms"),
        id=fields["id"],
        ttl=fields.get("ttl"),
        expires_at=datetime.fromisoformat(expires_at) if expires_at else None,
        retention=fields.get("retention"),
        next_offset=fields["next_offset"],
        keep_last=fields.get("keep_last"),
        meta=fields.get("meta"),
        snapshot=fields.get("snapshot"),
    )
