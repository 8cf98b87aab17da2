"""When a call is sent again: exponential backoff for each call, and a retry budget for the client.

The budget ties retries to successes, as Finagle's `RetryBudget` does, so that they cannot keep an
overloaded cluster overloaded. It delays a retry instead of failing its call.
"""

import asyncio
import random

from . import _timing
from ._clock import AwakeClock

# The tokens that a retry takes. A success earns one.
_RETRY_TOKENS = 10
# The most tokens that can be saved, which is what a client starts with.
_MAX_TOKENS = 100 * _RETRY_TOKENS


class RetryBudget:
    """A token bucket that all of a client's retries draw from."""

    def __init__(self) -> None:
        self.clock = AwakeClock()
        self._tokens = _MAX_TOKENS
        self._next_free_retry_at = 0.0
        # When a call last succeeded.
        self.last_deposit_at = 0.0

    def deposit(self, tokens: int) -> None:
        self.last_deposit_at = self.clock.now()
        self._tokens = min(self._tokens + tokens, _MAX_TOKENS)

    def try_withdraw(self) -> bool:
        """Pays for one retry, if it may go now."""
        if self._tokens >= _RETRY_TOKENS:
            self._tokens -= _RETRY_TOKENS
            return True
        if self.clock.now() < self._next_free_retry_at:
            return False
        self._next_free_retry_at = self.clock.now() + _timing.FREE_RETRY_EVERY
        return True


class Backoff:
    """The waits between the attempts of one call."""

    def __init__(self, budget: RetryBudget, patience: float) -> None:
        self._budget = budget
        self._clock = budget.clock
        self._started_at = self._clock.now()
        self._patience = patience
        self._deadline = self._started_at + patience
        self._pause = _timing.FIRST_RETRY_PAUSE
        self._has_retried = False
        self._has_corrected = False

    @property
    def has_run_out(self) -> bool:
        return self._clock.now() >= self._deadline

    @property
    def is_stalled(self) -> bool:
        """Whether the call has lasted for its patience, and no other has succeeded for as long."""
        since = max(self._started_at, self._budget.last_deposit_at)
        return self._clock.now() - since >= max(self._patience, _timing.SHORTEST_STALL)

    async def pause(self) -> bool:
        """Waits until the next attempt may go, or returns False if the patience has run out.

        A call that still lacks budget at its deadline makes a last attempt anyway.
        """
        if self.has_run_out:
            return False
        self._has_retried = True
        while True:
            with self._clock.running():
                await asyncio.sleep(self._pause * random.uniform(0.5, 1.5))
            self._pause = min(self._pause * 2, _timing.LONGEST_RETRY_PAUSE)
            if self._budget.try_withdraw() or self.has_run_out:
                return True

    def allows_correction(self) -> bool:
        """Whether an attempt that has only learnt of a deletion may be sent again, at once.

        The first always may, and later ones until the patience has run out.
        """
        is_first = not self._has_corrected
        self._has_corrected = True
        return is_first or not self.has_run_out

    def succeed(self) -> None:
        """Credits the budget. A retry that succeeds is refunded, so only failures are rationed."""
        self._budget.deposit(1 + _RETRY_TOKENS if self._has_retried else 1)
