"""A client for Freshet: `AsyncFreshet` for asyncio, and `Freshet` for plain Python."""

from ._batch_items import BatchItem, BatchResult
from ._client import AsyncClaim, AsyncFreshet, AsyncProducer
from ._dispatcher import ProducerOptions
from ._erasure import Erased
from ._error import FreshetError
from ._feed import Change, ChangedMeta, ChangeOptions
from ._json import UnparsedJson
from ._operations import Appended, AppendOptions
from ._plain import Claim, Freshet, Producer
from ._read import Page, PageRange, ReadRange
from ._records import (
    CreateOptions,
    ListedStream,
    Record,
    SettingsChange,
    StreamInfo,
    StreamSettings,
)
from ._tail import Start
from ._view import ListOptions, ViewedStream
from ._work import AsyncWork, Work
from ._worker import GroupStatus, WorkerStatus

__all__ = [
    "AppendOptions",
    "Appended",
    "AsyncClaim",
    "AsyncFreshet",
    "AsyncProducer",
    "AsyncWork",
    "BatchItem",
    "BatchResult",
    "Change",
    "ChangeOptions",
    "ChangedMeta",
    "Claim",
    "CreateOptions",
    "Erased",
    "Freshet",
    "FreshetError",
    "GroupStatus",
    "ListOptions",
    "ListedStream",
    "Page",
    "PageRange",
    "Producer",
    "ProducerOptions",
    "ReadRange",
    "Record",
    "SettingsChange",
    "Start",
    "StreamInfo",
    "StreamSettings",
    "UnparsedJson",
    "ViewedStream",
    "Work",
    "WorkerStatus",
]
