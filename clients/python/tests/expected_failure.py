"""The mark of a test that shows an open bug, like Rust's `#[should_panic(expected = "bug N")]`."""

import inspect
import re
from contextlib import contextmanager
from functools import wraps


@contextmanager
def _failing(bug):
    try:
        yield
    except AssertionError as error:
        if not re.search(rf"{bug}\b", str(error)):
            raise
    else:
        raise AssertionError("This test passes. Remove its mark, and its known issue.")


def expect_failure(bug):
    """The test passes only if it fails an assertion whose message has the words `bug`."""

    def mark(test):
        @wraps(test)
        async def awaited(*args):
            with _failing(bug):
                await test(*args)

        return awaited if inspect.iscoroutinefunction(test) else _failing(bug)(test)

    return mark
