"""A node's JSON, which may hold records that are valid and yet too much for Python's parser."""

import json
import re
from dataclasses import dataclass
from typing import Any

from ._error import FreshetError

# The beginning of an array of records, a string, a bracket or a comma.
_TOKEN = re.compile(rb'"records":\[|"(?:[^"\\]++|\\.)*+"?|[][{},]')


@dataclass(frozen=True, slots=True)
class UnparsedJson:
    """A record's value that Python refuses: it is nested too deep, or has too long a number."""

    text: bytes


def parse_json(text: bytes) -> Any:
    """Parses a node's JSON. A proxy can cut a response short with no other sign that it has."""
    try:
        return json.loads(text)
    except (ValueError, RecursionError):
        pass
    try:
        return _parse_records_apart(text)
    except (ValueError, RecursionError, IndexError) as error:
        raise FreshetError("unknown", "the response was cut short") from error


def _parse_records_apart(text: bytes) -> Any:
    """Parses each record by itself, and the rest with a number in place of each array of records."""
    arrays: list[list[Any]] = []
    rest = b""
    position = 0
    while start := _next_array(text, position):
        rest += b"%b%d" % (text[position : start - 1], len(arrays))
        values, position = _parse_array(text, start)
        arrays.append(values)

    def put_back(fields: dict[str, Any]) -> dict[str, Any]:
        if isinstance(fields.get("records"), int):
            fields["records"] = arrays[fields["records"]]
        return fields

    return json.loads(rest + text[position:], object_hook=put_back)


def _next_array(text: bytes, position: int) -> int | None:
    """Where the values of the next array of records begin, just after its bracket."""
    tokens = _TOKEN.finditer(text, position)
    return next((token.end() for token in tokens if token[0] == b'"records":['), None)


def _parse_array(text: bytes, start: int) -> tuple[list[Any], int]:
    """The values of the array that has them from `start` on, and where that array ends."""
    values = []
    depth = 0
    for token in _TOKEN.finditer(text, start):
        if depth == 0 and token[0] in (b",", b"]"):
            if value := text[start : token.start()].strip():
                values.append(_parse_value(value))
            start = token.end()
            if token[0] == b"]":
                return values, start
        elif token[0] in (b"[", b"{", b'"records":['):
            depth += 1
        elif token[0] in (b"]", b"}"):
            depth -= 1
    raise ValueError("an array of records has no end")


def _parse_value(text: bytes) -> Any:
    try:
        return json.loads(text)
    except (ValueError, RecursionError):
        return UnparsedJson(text)
