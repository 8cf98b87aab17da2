"""What a producer remembers of the streams that it has lately written: each name's last deletion.

It is only a hint, which saves a look-up. A node refuses an append whose hint is out of date.
"""

from . import _timing

# The memory charged for an entry besides its name.
_ENTRY_BYTES = 128


class Openings:
    """Keeps the names that were used in this generation or the one before.

    Once it is full it takes no new ones. Evicting the least recently used would miss every time when
    too many streams take turns.
    """

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        self._recent: dict[str, str] = {}
        self._older: dict[str, str] = {}
        self._recent_bytes = 0
        self._older_bytes = 0
        self._generation_began = 0.0

    def age(self, now: float) -> None:
        """Drops the names that have not been used for a generation."""
        generations = (now - self._generation_began) / _timing.OPENINGS_GENERATION
        if generations < 1:
            return
        self._older = self._recent if generations < 2 else {}
        self._older_bytes = self._recent_bytes if generations < 2 else 0
        self._recent = {}
        self._recent_bytes = 0
        self._generation_began = now

    def recall(self, name: str) -> str | None:
        last_deletion = self._recent.get(name)
        if last_deletion is None and (last_deletion := self._older.get(name)):
            self.remember(name, last_deletion)
        return last_deletion

    def remember(self, name: str, last_deletion: str) -> None:
        self.forget(name)
        size = len(name) + _ENTRY_BYTES
        if self._recent_bytes + self._older_bytes + size <= self._max_bytes:
            self._recent[name] = last_deletion
            self._recent_bytes += size

    def forget(self, name: str) -> None:
        if self._recent.pop(name, None):
            self._recent_bytes -= len(name) + _ENTRY_BYTES
        if self._older.pop(name, None):
            self._older_bytes -= len(name) + _ENTRY_BYTES
