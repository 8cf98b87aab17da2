"""The records of a thread's stream.

A record is a line of JSON, followed by the bytes of the serialised values that the line lists. Most
records are entries: a checkpoint, or one task's writes. An entry names the previous entry of its
namespace, and every record has the thread's directory, which leads to each namespace's newest entry.
So the stream's last record is the way to any namespace, however long the thread is.
"""

import hashlib
import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from .._records import Record

# A value as a serializer gives it: its type, and its bytes.
Typed = tuple[str, bytes]
# The number of each namespace's newest entry, under the namespace's key.
Heads = Mapping[str, int]


def key_of(namespace: str) -> str:
    """Namespaces with the same key share a chain of entries, which costs only some reading."""
    return hashlib.blake2b(namespace.encode(), digest_size=4).hexdigest() if namespace else ""


@dataclass(frozen=True, slots=True)
class Directory:
    recent: Heads = field(default_factory=dict)
    """The heads of the root graph, and of the namespaces that were written last."""
    segments: Sequence[tuple[int, int]] = ()
    """The records with all other heads, oldest first: each one's number, and its count of heads."""
    is_from_0_4_0: bool = False
    """Whether 0.4.0 began the thread, so that a namespace may have a stream of older entries."""
    older_ends: int | None = None
    """The record that says where each such stream ended when this release first wrote the thread."""


@dataclass(frozen=True, slots=True)
class Content:
    """What an entry says."""

    namespace: str
    checkpoint_id: str
    body: Typed
    """`[checkpoint, metadata, parent's ID]`, or else `[task's ID, task's path, writes]`."""
    channels: Mapping[str, Typed] | None
    """The values that belong in the checkpoint's `channel_values`. It is `None` for writes."""
    needs: str | None = None
    """For an update's writes: the ID of the update's checkpoint. They count only if that follows."""


@dataclass(frozen=True, slots=True)
class Entry:
    seq: int
    content: Content
    previous: int | None
    """The entry before it whose namespace has the same key."""
    writes_from: int
    """Where the checkpoint's writes begin. LangGraph may store those before the checkpoint."""
    run: int
    """Where the records of its run begin."""


def encode_entry(entry: Entry, directory: Directory) -> bytes:
    content = entry.content
    values = [content.body, *(content.channels or {}).values()]
    line = {
        "namespace": content.namespace,
        "checkpoint": content.checkpoint_id,
        "channels": None if content.channels is None else [*content.channels],
        "values": [(kind, len(data)) for kind, data in values],
        "previous": entry.previous,
        "writes_from": entry.writes_from,
        "run": entry.run,
    } | ({"needs": content.needs} if content.needs else {})
    return b"".join([_encode_line(line, directory), *(data for _, data in values)])


def encode_segment(heads: Heads, directory: Directory) -> bytes:
    return _encode_line({"heads": heads}, directory)


def _encode_line(line: dict[str, Any], directory: Directory) -> bytes:
    line["directory"] = directory.recent, directory.segments, directory.older_ends
    return json.dumps(line, separators=(",", ":")).encode() + b"\n"


def _decode_line(record: Record) -> tuple[dict[str, Any], int]:
    """The record's line, and where its values begin."""
    end = record.value.index(b"\n")
    return json.loads(record.value[:end]), end + 1


def decode_directory(record: Record) -> Directory:
    recent, segments, older_ends = _decode_line(record)[0]["directory"]
    places = [(seq, size) for seq, size in segments]
    return Directory(recent, places, older_ends is not None, older_ends)


def decode_segment(record: Record) -> Heads:
    heads: Heads = _decode_line(record)[0]["heads"]
    return heads


def decode_entry(record: Record) -> Entry | None:
    """Gives `None` for a segment."""
    line, start = _decode_line(record)
    if "heads" in line:
        return None
    values: list[Typed] = []
    for kind, size in line["values"]:
        values.append((kind, record.value[start : start + size]))
        start += size
    channels = None if line["channels"] is None else dict(zip(line["channels"], values[1:]))
    content = Content(line["namespace"], line["checkpoint"], values[0], channels, line.get("needs"))
    return Entry(record.seq, content, line["previous"], line["writes_from"], line["run"])
