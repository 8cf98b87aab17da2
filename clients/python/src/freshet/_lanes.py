"""Which streams share a producer's next call, and to which node that goes.

The streams that have something to send wait in a lane for their owner. A call costs the client as
much as a hundred items, so small calls are rationed. A producer that is not busy has calls to spare,
and sends to every owner at once. A busy one sends to the owners in turn. If a turn would come too
late, the lane's streams go along with another owner's call, and are relayed.
"""

from collections import deque
from dataclasses import dataclass, field
from time import monotonic

from . import _timing
from ._stream_queue import StreamQueue

# The most small calls that can be saved up.
_MAX_SPARE_CALLS = 32
# A call of so many items shows a producer for which CPU matters more than 5 ms. Its ration is half.
_HEAVY_CALL_ITEMS = 16


@dataclass(slots=True, eq=False)
class Lane:
    owner: str | None
    """`None` for the streams whose owner is unknown, or out of reach."""
    due: deque[StreamQueue] = field(default_factory=deque)
    waits_since: float = 0.0
    """When the lane last became due, or had its turn."""
    calls_in_flight: int = 0


class Lanes:
    def __init__(self, linger: float) -> None:
        self._lanes: dict[str | None, Lane] = {}
        self._small_call_every = min(max(linger, 1e-9), _timing.SMALL_CALL_EVERY)
        self._spare_calls = float(_MAX_SPARE_CALLS)
        self._refilled_at = 0.0
        self._latest_charge = 1

    def add(self, queue: StreamQueue, owner: str | None) -> None:
        lane = self._lanes.get(owner)
        if lane is None:
            lane = self._lanes[owner] = Lane(owner)
        if not lane.due:
            lane.waits_since = monotonic()
        lane.due.append(queue)

    def ready(self, window: int) -> list[Lane]:
        """The lanes that may send, the longest waiting first.

        While there are several, none gets more than half of the window, so that a node which has
        stopped answering does not hold up the others' streams.
        """
        lanes = [lane for lane in self._lanes.values() if lane.due or lane.calls_in_flight]
        self._lanes = {lane.owner: lane for lane in lanes}
        limit = window if list(self._lanes) == [None] else window / 2
        ready = [lane for lane in lanes if lane.due and lane.calls_in_flight < limit]
        return sorted(ready, key=lambda lane: lane.waits_since)

    def spare_calls(self, now: float) -> int:
        earned = (now - self._refilled_at) / self._small_call_every
        self._spare_calls = min(self._spare_calls + earned, _MAX_SPARE_CALLS)
        self._refilled_at = now
        return int(self._spare_calls)

    def charge_small_call(self, items: int) -> None:
        self._latest_charge = 1 if items < _HEAVY_CALL_ITEMS else 2
        self._spare_calls -= self._latest_charge

    def is_overdue(self, lane: Lane, now: float) -> bool:
        return now - lane.waits_since >= _timing.LONGEST_TURN * self._latest_charge
