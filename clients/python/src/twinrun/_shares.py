"""Shares a limited number of places, such as connections, among the kinds of call.

A call that waits for a slow bank keeps its place for seconds. In order of arrival, such calls would
take every place, and the quick calls of other handlers would time out behind them. Equal shares
would starve the slow calls instead. So only a kind that holds few places goes ahead of its turn.
"""

from collections.abc import Callable, Iterable

# Once the places are taken, there are spare ones for each kind that holds only a few.
SPARE = 64
FEW = 16


class Shares:
    def __init__(self, places: int) -> None:
        self._places, self._taken = places, 0
        self._held: dict[str, int] = {}

    def next_of(self, kinds: Iterable[str], first_arrival: Callable[[str], int]) -> str:
        """The kind whose turn it is. If there is no room for it, there is none for the others."""
        return min(kinds, key=lambda kind: (min(self._held_by(kind), FEW), first_arrival(kind)))

    def holds_few(self, kind: str) -> bool:
        return self._held_by(kind) < FEW

    def has_room_for(self, kind: str) -> bool:
        return self._taken < self._places + (SPARE if self.holds_few(kind) else 0)

    def take(self, kind: str) -> None:
        self._taken += 1
        self._held[kind] = self._held_by(kind) + 1

    def give_back(self, kind: str) -> None:
        self._taken -= 1
        if left := self._held.pop(kind) - 1:
            self._held[kind] = left

    def _held_by(self, kind: str) -> int:
        return self._held.get(kind, 0)
