"""A client for Freshet: `AsyncFreshet` for asyncio, and `Freshet` for plain Python."""

from ._client import AsyncFreshet, AsyncProducer
from ._dispatcher import ProducerOptions
from ._error import FreshetError
from ._feed import Change, ChangeOptions
from ._json import UnparsedJson
from ._plain import Freshet, Producer
from ._records import ListedStream, Record, StreamInfo, StreamSettings
from ._tail import Start
from ._work import AsyncWork, Work
from ._worker import GroupStatus, WorkerStatus

__all__ = [
    "AsyncFreshet",
    "AsyncProducer",
    "AsyncWork",
    "Change",
    "ChangeOptions",
    "Freshet",
    "FreshetError",
    "GroupStatus",
    "ListedStream",
    "Producer",
    "ProducerOptions",
    "Record",
    "Start",
    "StreamInfo",
    "StreamSettings",
    "UnparsedJson",
    "Work",
    "WorkerStatus",
]
