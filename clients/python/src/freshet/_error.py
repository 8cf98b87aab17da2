"""Why a call failed, once the client has stopped trying."""

from typing import Any

# The codes that are given before the stream itself has been asked.
_UNANSWERED = ("overloaded", "unavailable", "invalid", "unauthorized", "forbidden")


class FreshetError(Exception):
    """A failed call. After `unknown` a change may have been stored. After any other code it was not.

    `code` is one of the batch calls' codes, or `invalid`, `unauthorized` or `forbidden`. `first` and
    `next` are the record numbers that come with `trimmed`, `lost`, `closed` and `beyond_tail`.
    """

    def __init__(
        self, code: str, message: str, first: int | None = None, next: int | None = None
    ) -> None:
        super().__init__(code, message, first, next)
        self.code = code
        self.message = message
        self.first = first
        self.next = next

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def is_transient(self) -> bool:
        """Whether the same call may well succeed later."""
        return self.code in ("overloaded", "unavailable", "unknown")


def parse_error(fields: dict[str, Any]) -> FreshetError:
    return FreshetError(fields["code"], fields["message"], fields.get("first"), fields.get("next"))


def after_doubt(error: FreshetError) -> FreshetError:
    """The error to report for a change that an earlier attempt may have made."""
    if error.code not in _UNANSWERED:
        return error
    return FreshetError("unknown", f"the change may be stored; its last retry failed: {error}")


def stream_replaced() -> FreshetError:
    return FreshetError("not_found", "the stream was deleted, and another has its name")
