"""Admits one process for each rank of a meeting. Nothing tells which of two is the right one, so both fail."""

from __future__ import annotations

import atexit
import contextlib
import functools
import hmac
import os
import threading
import weakref
from collections.abc import Callable
from typing import Any

from torch.distributed import FileStore, HashStore, TCPStore

from .notes import Notes

_CHECK_EVERY = 1.0  # Seconds.

# A process may come back to a meeting of its own, when it tries again or finds its last one still in the store.
_attended: set[str] = set()
# A child that is forked during a call of a store would find the store's own lock taken for ever.
_no_fork = threading.RLock()
os.register_at_fork(before=_no_fork.acquire, after_in_parent=_no_fork.release, after_in_child=_no_fork.release)


def claimed_twice(rank: int) -> str:
    return f"rank {rank} has restarted, or two processes claim rank {rank}. Is one left over from an earlier start?"


class Claims:
    """Their keys in the store derive from a secret, so a process that lacks the job's key contests nothing."""

    def __init__(self, store: Any, size: int, secret: str) -> None:
        self._secret = secret
        # Its keys need no prefix, since they have the meeting's random name.
        self._store = _without_prefixes(store)
        # PyTorch keeps this object for as long as the group exists.
        self._kept_store = getattr(store, "underlying_store", store)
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
        return self._hidden(f"{meeting}/claims/{rank} of {self._size}")

    def contest_key(self, meeting: str) -> str:
        return self._hidden(f"{meeting}/contested")

    def _hidden(self, name: str) -> str:
        return f"taketurns/{hmac.digest(self._secret.encode(), name.encode(), 'sha256').hex()[:32]}"

    def contest(self, meeting: str, rank: int) -> None:
        Notes(self._store).set(self.contest_key(meeting), str(rank))

    def contested_rank(self, meeting: str) -> int | None:
        return _contested_rank(self._store, self.contest_key(meeting))

    def make_guard(self) -> Guard | None:
        """None for a store of the program's own making, which may not bear a second user."""
        if isinstance(self._store, TCPStore):
            # A forked child shares the program's connection, and would read the answers that are meant for the guard.
            connection = TCPStore(self._store.host, self._store.port, timeout=self._store.timeout)
            return Guard(functools.partial(_contested_rank, connection), self._size)
        if type(self._store) in (FileStore, HashStore):
            return Guard(functools.partial(_ask_between_forks, weakref.ref(self._kept_store)), self._size)
        return None


class Guard:
    """Aborts a group if a second process claims one of its ranks later, as the right one would after a fake."""

    def __init__(self, contested_rank: Callable[[str], int | None], size: int) -> None:
        self._contested_rank = contested_rank
        self._size = size

    def start(self, key: str, group: Any) -> None:
        """Takes Claims.contest_key() of the group's meeting."""
        stop = threading.Event()
        thread = threading.Thread(target=self._run, args=(key, group, stop), name="taketurns-claims", daemon=True)

        def end() -> None:  # So that the store is not in use when the interpreter ends, unless it hangs.
            stop.set()
            thread.join(2 * _CHECK_EVERY)

        thread.start()
        atexit.register(end)

    def _run(self, contest_key: str, group: Any, stop: threading.Event) -> None:
        # The store may end before the job does. And once a rank is lost, a claimant is its successor.
        with contextlib.suppress(RuntimeError, ValueError):
            while not stop.wait(_CHECK_EVERY) and not group.has_failed() and not group.loss_among(range(self._size)):
                if (rank := self._contested_rank(contest_key)) is not None:
                    group.abort(claimed_twice(rank))


def _without_prefixes(store: Any) -> Any:
    return getattr(store, "_underlying_non_prefix_store", store)


def _ask_between_forks(store: weakref.ref[Any], contest_key: str) -> int | None:
    with _no_fork:
        return _contested_rank(_without_prefixes(store()), contest_key)


def _contested_rank(store: Any, contest_key: str) -> int | None:
    rank = Notes(store).find(contest_key) if store is not None else None
    return None if rank is None else int(rank)
