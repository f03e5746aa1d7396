"""Runs actions in order on a thread. One that waits for a later one makes way, and finishes on the side."""

from __future__ import annotations

import contextlib
import dataclasses
import queue
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import torch

_PATIENCE = 30.0  # Seconds. An action that waits for a future for so long is taken to need a later one.


@dataclasses.dataclass(eq=False)
class _Run:
    runner: Runner
    awaited: Any = None  # A future that a later action may have to complete.
    is_waiting: Callable[[], bool] = lambda: False
    waited: float = 0.0


class _ThreadState(threading.local):
    run: _Run | None = None


_this_thread = _ThreadState()


class Runner:
    def __init__(self) -> None:
        self._queue: queue.SimpleQueue[tuple[Callable[[], None], _Run] | None] = queue.SimpleQueue()
        self._lock = threading.Lock()
        self._leading: _Run | None = None
        self._passed: list[_Run] = []  # Those that have made way, and have not ended.
        self._has_needed_a_later_action = False
        weakref.finalize(self, self._queue.put, None).atexit = False
        self._start_a_thread()

    def add(self, action: Callable[[], None]) -> None:
        self._queue.put((action, _Run(self)))

    def note_time(self, seconds: float) -> None:
        """Call it again and again during a wait for an action. Unlike a clock, that counts no pause of the process."""
        if (run := self._leading) and run.is_waiting():
            run.waited += seconds
            if run.waited > _PATIENCE:
                self._make_way(run)

    def await_earlier_actions(self, *, may_pass: bool) -> None:
        """An action calls this before it communicates. It may pass those that are still waiting."""
        run = _this_thread.run
        while earlier := (passed := list(self._passed))[: passed.index(run) if run and run in passed else None]:
            if may_pass and all(each.is_waiting() for each in earlier):
                return
            time.sleep(0.001)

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
        run.awaited, run.is_waiting = None, lambda: False


def note_completion(future: Any) -> None:
    """An action calls this for each future that it completes."""
    run = _this_thread.run
    if run and any(each.awaited is future for each in list(run.runner._passed)):
        run.runner._has_needed_a_later_action = True
