"""Runs actions in order on a thread. One that may be waiting for a later one makes way, and finishes on the side."""

from __future__ import annotations

import contextlib
import dataclasses
import enum
import math
import queue
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import torch

from .standstill import Standstill

_Topics = tuple[weakref.ref[Any], ...]  # Actions that share one never overlap.
_PATIENCE = 30.0  # Seconds. An action that waits or stands still for so long is taken to need a later one.
_PATIENCE_IF_LOCAL = 0.5  # As for the callbacks outside hooks.
_POLL = 0.001


class _Kind(enum.Enum):
    """Actions that communicate may share a buffer or a lock, since they could not overlap anyway."""

    UNKNOWN = enum.auto()
    LOCAL = enum.auto()  # None has communicated, in at least one whole round.
    COMMUNICATING = enum.auto()


@dataclasses.dataclass(eq=False)
class _Run:
    runner: Runner
    topics: _Topics
    standstill: Standstill | None = None
    awaited: Any = None  # A future that a later action may have to complete.
    is_waiting: Callable[[], bool] = lambda: False
    waited: float = 0.0


class _ThreadState(threading.local):
    run: _Run | None = None


_this_thread = _ThreadState()


class Runner:
    def __init__(self) -> None:
        self._queue: queue.SimpleQueue[tuple[Callable[[], None], _Run] | None] = queue.SimpleQueue()
        self._lock = threading.RLock()  # A signal handler may wait for an action.
        self._leading: _Run | None = None
        self._passed: list[_Run] = []  # Those that have made way, and have not ended.
        self._has_needed_a_later_action = False
        self._kind = _Kind.UNKNOWN
        weakref.finalize(self, self._queue.put, None).atexit = False
        self._start_a_thread()

    def add(self, action: Callable[[], None], topics: _Topics) -> None:
        self._queue.put((action, _Run(self, topics)))

    def end_round(self) -> None:
        """Call it once all actions so far have ended."""
        if self._kind is _Kind.UNKNOWN:
            self._kind = _Kind.LOCAL

    def note_time(self, seconds: float) -> None:
        """Call it again and again during a wait for an action. Unlike a clock, that counts no pause of the process."""
        with self._lock:
            for each in filter(None, [*self._passed, self._leading]):
                each.waited += seconds if each.is_waiting() else 0.0
            if not (run := self._leading) or not run.standstill or self._queue.empty():
                return
            stall = run.standstill.seconds if run.standstill.look(seconds) else run.waited
            if stall > (_PATIENCE_IF_LOCAL if self._kind is _Kind.LOCAL else _PATIENCE):
                self._make_way(run)

    def await_earlier_actions(self, *, may_pass: bool) -> None:
        """An action calls this before it communicates. It may pass those that seem to be waiting for its future."""
        self._kind = _Kind.COMMUNICATING
        while earlier := self._earlier_actions():
            is_needed = self._has_needed_a_later_action or any(each.waited > _PATIENCE for each in earlier)
            if may_pass and is_needed and all(each.is_waiting() for each in earlier):
                return
            time.sleep(_POLL)

    def _earlier_actions(self) -> list[_Run]:
        """Those that have made way for this thread's action, and have not ended."""
        run, passed = _this_thread.run, list(self._passed)
        return passed[: passed.index(run)] if run and run in passed else passed

    def _start_a_thread(self) -> None:
        threading.Thread(target=_serve, args=(self._queue,), name="taketurns-hooks", daemon=True).start()

    def _make_way(self, run: _Run) -> None:
        with self._lock, contextlib.suppress(RuntimeError):  # An ending Python starts no threads.
            if self._leading is run:
                self._start_a_thread()
                self._leading = None
                self._passed.append(run)

    def _perform(self, action: Callable[[], None], run: _Run) -> bool:
        """Returns whether this thread is to go on with the next."""
        with self._lock:
            self._leading = _this_thread.run = run
            run.standstill = Standstill()
        await_earlier_actions_on(run.topics)
        action()
        _this_thread.run = None
        with self._lock:
            if self._leading is run:
                self._leading = None
                return True
            self._passed.remove(run)
            return False


def _serve(actions: queue.SimpleQueue[tuple[Callable[[], None], _Run] | None]) -> None:
    torch.set_grad_enabled(False)  # As in a hook.
    while (entry := actions.get()) and entry[1].runner._perform(*entry):
        del entry  # It holds the runner, whose end stops this thread.


def is_in_an_action() -> bool:
    return _this_thread.run is not None


@contextlib.contextmanager
def waiting_for(future: Any, is_done: Callable[[Any], bool]) -> Iterator[None]:
    """For an action's wait that a later one may have to end."""
    run = _this_thread.run
    assert run
    run.awaited, run.is_waiting, run.waited = future, lambda: not is_done(future), 0.0
    if run.runner._has_needed_a_later_action or run.runner._passed:
        run.runner._make_way(run)
    try:
        yield
    finally:
        run.awaited, run.is_waiting, run.waited = None, lambda: False, 0.0


def earlier_actions_on(topics: _Topics) -> list[_Run]:
    """Those that have made way for this thread's action, have not ended, and share a topic."""
    earlier = run.runner._earlier_actions() if (run := _this_thread.run) else []
    return [each for each in earlier if any(own is other for own in topics for other in each.topics)]


def await_earlier_actions_on(topics: _Topics, end: float = math.inf) -> bool:
    """Returns whether they have ended by that monotonic time."""

    def have_ended(_: Any = None) -> bool:
        return not any(each in each.runner._passed for each in earlier)

    if earlier := earlier_actions_on(topics):
        with waiting_for(None, have_ended):
            while not have_ended() and time.monotonic() < end:
                time.sleep(_POLL)
    return have_ended()


def note_completion(future: Any) -> None:
    """An action calls this for each future that it completes."""
    run = _this_thread.run
    if run and any(each.awaited is future for each in run.runner._earlier_actions()):
        run.runner._has_needed_a_later_action = True
