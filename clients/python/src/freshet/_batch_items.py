"""The items of a client's `batch`."""

from collections.abc import Mapping
from typing import Any, cast

from ._error import FreshetError
from ._operations import Appended, AtomicAppend, Configure, Create, Destructive, Inspect, Operation
from ._read import Page, ReadPage
from ._records import StreamInfo

# A kind, with the `stream` and the arguments of the method of that name. `read` is like `page`.
BatchItem = Mapping[str, Mapping[str, Any]]
BatchResult = Appended | Page | StreamInfo | FreshetError | None


def to_operation(item: BatchItem) -> Operation[Any]:
    match list(item.items()):
        case [("append", {"stream": stream, "records": records, **options})]:
            return AtomicAppend(stream, records, cast(Any, options))
        case [("create", {"stream": stream, **options})]:
            return Create(stream, cast(Any, options))
        case [("configure", {"stream": stream, **options})]:
            return Configure(stream, cast(Any, options))
        case [("read", {"stream": stream, **options})]:
            return ReadPage(stream, cast(Any, options))
        case [("info", {"stream": stream, **options})] if not options:
            return Inspect(stream)
        case [("trim", {"stream": stream, "before": before, **options})] if not options:
            return Destructive("trim", stream, before=before)
        case [("close", {"stream": stream, **options})] if not options:
            return Destructive("close", stream)
        case [("delete", {"stream": stream, **options})] if not options:
            return Destructive("delete", stream)
    raise TypeError(
        "give each item one of append, create, configure, read, info, close, trim and delete, "
        "with its stream and that call's arguments"
    )
