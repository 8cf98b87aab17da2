"""A node's JSON, which may hold records that are valid and yet too much for Python's parser."""

import json
import re
from collections import deque
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

from ._error import FreshetError

# The beginning of an array of records, a string, a bracket or a comma.
_TOKEN = re.compile(rb'"records":\[|"(?:[^"\\]++|\\.)*+"?|[][{},]')
_STRING_OR_NUMBER = re.compile(r'"(?:[^"\\]++|\\.)*+"|-?\d[\d.e+-]*')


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
    """Parses each record by itself. `NaN`, which no JSON has, stands in for each array of records."""
    arrays: deque[list[Any]] = deque()
    rest = b""
    position = 0
    while start := _next_array(text, position):
        rest += text[position : start - 1] + b"NaN"
        values, position = split_array(text, start)
        arrays.append([_parse_value(value) for value in values])
    return json.loads(rest + text[position:], parse_constant=lambda _: arrays.popleft())


def _next_array(text: bytes, position: int) -> int | None:
    """Where the values of the next array of records begin, just after its bracket."""
    tokens = _TOKEN.finditer(text, position)
    return next((token.end() for token in tokens if token[0] == b'"records":['), None)


def split_array(text: bytes, start: int) -> tuple[list[bytes], int]:
    """The texts of the values of the array that has them from `start` on, and where that ends."""
    values = []
    depth = 0
    for token in _TOKEN.finditer(text, start):
        if depth == 0 and token[0] in (b",", b"]"):
            if value := text[start : token.start()].strip():
                values.append(value)
            start = token.end()
            if token[0] == b"]":
                return values, start
        elif token[0] in (b"[", b"{", b'"records":['):
            depth += 1
        elif token[0] in (b"]", b"}"):
            depth -= 1
    raise ValueError("an array has no end")


def as_typescript_spells(text: str) -> str:
    """The JSON of a value as the TypeScript client writes that: in UTF-8, and with its numbers."""

    def respell(found: re.Match[str]) -> str:
        token = found[0]
        if token.startswith('"'):
            unescaped = json.dumps(json.loads(token), ensure_ascii=False)
            return unescaped.encode(errors="backslashreplace").decode()
        if token.lstrip("-").isdigit():
            return token
        if float(token) == 0:
            return "0"
        if 1e-6 <= abs(float(token)) < 2**53:
            return f"{Decimal(token):f}".removesuffix(".0")
        return token.replace("e-0", "e-")

    return _STRING_OR_NUMBER.sub(respell, text)


def _parse_value(text: bytes) -> Any:
    try:
        return json.loads(text)
    except (ValueError, RecursionError):
        return UnparsedJson(text)
