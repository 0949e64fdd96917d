"""Shares a limited number of places, such as connections, among the kinds of call.

A call that waits for a slow bank keeps its place for seconds. In order of arrival, such calls would
take every place, and the quick calls of other handlers would time out behind them.
"""

from collections.abc import Iterable

# Once the places are taken, there are spare ones for each kind that holds only a few.
SPARE = 64
FEW = 16


class Shares:
    def __init__(self, places: int) -> None:
        self._places, self._taken = places, 0
        self._held: dict[str, int] = {}

    def neediest(self, kinds: Iterable[str]) -> str:
        return min(kinds, key=self._held_by)

    def has_room_for(self, kind: str) -> bool:
        return self._taken < self._places + (SPARE if self._held_by(kind) < FEW else 0)

    def take(self, kind: str) -> None:
        self._taken += 1
        self._held[kind] = self._held_by(kind) + 1

    def give_back(self, kind: str) -> None:
        self._taken -= 1
        if left := self._held.pop(kind) - 1:
            self._held[kind] = left

    def _held_by(self, kind: str) -> int:
        return self._held.get(kind, 0)
