"""Admits one process for each rank of a meeting. Nothing tells which of two is the right one, so both fail."""

from __future__ import annotations

import atexit
import contextlib
import threading
import weakref
from typing import Any

from . import extension
from .notes import Notes

_CHECK_EVERY = 1.0  # Seconds.

# A process may come back to a meeting of its own, when it tries again or finds its last one still in the store.
_attended: set[str] = set()


def claimed_twice(rank: int) -> str:
    return f"rank {rank} has restarted, or two processes claim rank {rank}. Is one left over from an earlier start?"


class Claims:
    def __init__(self, store: Any, size: int) -> None:
        # PyTorch keeps this one for as long as the group exists.
        self._store = getattr(store, "underlying_store", store)
        self._size = size
        self._number = 0

    def claim(self, meeting: str, rank: int, has_ended: bool) -> None:
        """While a meeting is open, a later claim displaces an earlier one, whose process may have died.

        Once it has ended, the group itself knows whether that process lives. A job of another size is another job.
        """
        self._number = self._store.add(self._key(meeting, rank), 1)
        if has_ended and self._number > 1 and meeting not in _attended:
            self.contest(meeting, rank)
        _attended.add(meeting)

    def defend(self, meeting: str, rank: int) -> None:
        """Contests the rank if this process's last claim has been displaced."""
        if self._store.add(self._key(meeting, rank), 0) != self._number:
            self.contest(meeting, rank)

    def _key(self, meeting: str, rank: int) -> str:
        return f"taketurns/{meeting}/claims/{rank} of {self._size}"

    def contest(self, meeting: str, rank: int) -> None:
        Notes(self._store).set(_contest_key(meeting), str(rank))

    def contested_rank(self, meeting: str) -> int | None:
        return _contested_rank(self._store, meeting)

    def guard(self, meeting: str, group: Any) -> None:
        """Aborts the group if a second process claims one of its ranks later, as the right one would after a fake."""
        stop = threading.Event()
        arguments = (weakref.ref(self._store), meeting, group, self._size, stop)
        thread = threading.Thread(target=_guard, args=arguments, name="taketurns-claims", daemon=True)

        def end() -> None:  # So that the store is not in use when the interpreter ends, unless it hangs.
            stop.set()
            thread.join(2 * _CHECK_EVERY)

        thread.start()
        atexit.register(end)


def _contest_key(meeting: str) -> str:
    return f"taketurns/{meeting}/contested"


def _contested_rank(store: Any, meeting: str) -> int | None:
    rank = Notes(store).find(_contest_key(meeting)) if store is not None else None
    return None if rank is None else int(rank)


def _guard(store: weakref.ref[Any], meeting: str, group: Any, size: int, stop: threading.Event) -> None:
    extension.load().become_helper()
    # The store may end before the job does. And once a rank is lost, a claimant is its successor.
    with contextlib.suppress(RuntimeError, ValueError):
        while not stop.wait(_CHECK_EVERY) and not group.has_failed() and not group.loss_among(range(size)):
            if (rank := _contested_rank(store(), meeting)) is not None:
                group.abort(claimed_twice(rank))
