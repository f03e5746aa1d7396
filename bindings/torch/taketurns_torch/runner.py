"""Runs actions in order on a thread. One that waits for a later one makes way, and finishes on the side."""

from __future__ import annotations

import contextlib
import dataclasses
import queue
import threading
import time
import weakref
from collections.abc import Callable, Iterator

import torch

_MAX_RUN = 0.5  # Seconds, as for any other callback.
_PATIENCE = 30.0  # An action that waits for so long is taken to need a later one's collective.


@dataclasses.dataclass(eq=False)
class _Run:
    runner: Runner
    is_due: Callable[[], bool]
    has_communicated: bool = False
    first_seen: float | None = None  # By pass_a_slow_action().
    waits_since: float | None = None


class _ThreadState(threading.local):
    run: _Run | None = None


_this_thread = _ThreadState()


class Runner:
    def __init__(self) -> None:
        self._queue: queue.SimpleQueue[tuple[Callable[[], None], _Run] | None] = queue.SimpleQueue()
        self._lock = threading.Lock()
        self._leading: _Run | None = None
        self._passed: list[_Run] = []  # Those that have made way, and have not ended.
        self._patience = _PATIENCE
        weakref.finalize(self, self._queue.put, None).atexit = False
        self._start_a_thread()

    def add(self, action: Callable[[], None], is_due: Callable[[], bool]) -> None:
        """Until `is_due`, the action only waits for its future."""
        self._queue.put((action, _Run(self, is_due)))

    def pass_a_slow_action(self) -> None:
        """Call it again and again during a wait. The action may need a later one by other means than a future."""
        if (run := self._leading) and not run.has_communicated and run.is_due():
            run.first_seen = run.first_seen or time.monotonic()
            if time.monotonic() - run.first_seen > _MAX_RUN:
                self._make_way(run)

    def await_earlier_actions(self) -> None:
        """An action calls this before each collective, so that those keep their order."""
        run = _this_thread.run
        assert run
        run.has_communicated, run.waits_since = True, None
        while earlier := (passed := list(self._passed))[: passed.index(run) if run in passed else None]:
            now = time.monotonic()
            if all(now - (each.waits_since or now) > self._patience for each in earlier):
                self._patience = 0.0
                return
            time.sleep(0.001)

    def _start_a_thread(self) -> None:
        threading.Thread(target=_serve, args=(self._queue,), name="taketurns-hooks", daemon=True).start()

    def _make_way(self, run: _Run) -> None:
        run.waits_since = time.monotonic()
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
def making_way() -> Iterator[None]:
    """For an action's wait that a later one may have to end."""
    run = _this_thread.run
    assert run
    run.runner._make_way(run)
    try:
        yield
    finally:
        run.waits_since = None
