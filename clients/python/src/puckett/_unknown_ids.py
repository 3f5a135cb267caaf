"""The transaction IDs that a client has reported as unknown."""

import threading
import time
from dataclasses import dataclass, field

# The number of IDs that a client remembers at least. It remembers at most twice as many.
_GENERATION_SIZE = 100_000
# The time after the status unknown in which no call with that ID is refused, even if the ID has been evicted.
_RETENTION = 600.0


@dataclass(slots=True)
class _Generation:
    ids: set[str] = field(default_factory=set)
    retention_end: float = 0
    """That of the last ID that was added."""


class UnknownIdSet:
    """It is thread-safe."""

    def __init__(self, generation_size: int = _GENERATION_SIZE) -> None:
        self._generation_size = generation_size
        self._lock = threading.Lock()
        self._current, self._previous = _Generation(), _Generation()
        self._evicted_until = 0.0
        """The end of the retention of the evicted IDs."""

    def add_id(self, transaction_id: str) -> None:
        with self._lock:
            if len(self._current.ids) == self._generation_size:
                self._evicted_until = self._previous.retention_end
                self._previous, self._current = self._current, _Generation()
            self._current.ids.add(transaction_id)
            self._current.retention_end = time.monotonic() + _RETENTION

    def has_id(self, transaction_id: str) -> bool:
        with self._lock:
            return transaction_id in self._current.ids or transaction_id in self._previous.ids

    def may_have_id(self, transaction_id: str) -> bool:
        """Reports whether the ID is in the set, or may have been evicted within its retention."""
        return self.has_id(transaction_id) or time.monotonic() < self._evicted_until
