"""Why a call failed, once the client has stopped trying."""

from collections.abc import Mapping
from typing import Any, Self


class FreshetError(Exception):
    """A failed call. After `unknown` a change may have been stored. After any other code it was not.

    `code` is one of the batch calls' codes, or `invalid`, `unauthorized`, `forbidden`, a producer's
    `halted`, or a feed's `deletions_forgotten` or `rolled_back`. `first` and `next` are the record
    numbers that come with `trimmed`, `lost`, `closed`, `not_next` and `beyond_tail`. With
    `stale_producer`, `epoch` is that of the claim which has taken over.
    """

    request_id: str | None = None
    """The ID of the last attempt, if a node has answered that. The node's log and traces know it."""

    def __init__(
        self,
        code: str,
        message: str,
        first: int | None = None,
        next: int | None = None,
        epoch: int | None = None,
    ) -> None:
        super().__init__(code, message, first, next, epoch)
        self.code = code
        self.message = message
        self.first = first
        self.next = next
        self.epoch = epoch

    def __str__(self) -> str:
        request = f" (request {self.request_id})" if self.request_id else ""
        return f"{self.code}: {self.message}{request}"

    def _in_response(self, headers: Mapping[str, str]) -> Self:
        self.request_id = headers.get("freshet-request-id")
        return self

    def _in_place_of(self, error: "FreshetError") -> Self:
        self.request_id = error.request_id
        return self

    @property
    def is_transient(self) -> bool:
        """Whether the same call may well succeed later."""
        return self.code in ("overloaded", "unavailable", "unknown")


class DeletedSince(FreshetError):
    """The refusal of a request whose name has had a later deletion than the one that it knew of."""

    def __init__(self, last_deletion: str) -> None:
        super().__init__("deleted_since", f"the name's last deletion is {last_deletion}")
        self.last_deletion = last_deletion


class TooLarge(FreshetError):
    """A 413, which may be a proxy's. The same records may pass in smaller calls."""


def parse_error(fields: dict[str, Any]) -> FreshetError:
    if "last_deletion" in fields:
        return DeletedSince(fields["last_deletion"])
    return FreshetError(
        fields["code"], fields["message"], *map(fields.get, ("first", "next", "epoch"))
    )


def after_doubt(error: FreshetError) -> FreshetError:
    """The error to report for a change that an earlier attempt may have made.

    Only a success ends that doubt: a refusal may be given before the stream is asked, or by a later
    stream of the same name.
    """
    if error.code == "unknown":
        return error
    message = f"the change may be stored; its last retry failed: {error.code}: {error.message}"
    return FreshetError("unknown", message)._in_place_of(error)


def foreign_answer() -> FreshetError:
    """The error for a success that did not come from a node, but from a proxy or another server."""
    return FreshetError("unknown", "the answer is not a node's; check the URL")


def stream_replaced() -> FreshetError:
    return FreshetError("not_found", "the stream was deleted, and another has its name")


def stream_deleted() -> FreshetError:
    """The error of a change whose stream has been deleted since it was looked up."""
    return FreshetError("not_found", "the stream was deleted")
