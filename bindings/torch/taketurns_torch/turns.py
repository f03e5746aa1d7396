"""Runs the callbacks of one model's hook in order, and lets them communicate only where every rank does."""

from __future__ import annotations

import collections
import functools
import os
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable
from types import CodeType
from typing import Any

from . import extension, held_signals, interrupts
from .runner import Runner, is_in_an_action

_Place = tuple[tuple[CodeType, int], ...]
_SLICE = 0.05  # Seconds. A Ctrl-C that the kernel gives to another thread does not end a wait for a lock.
_SHORT_SLICE = 0.001
_STALLED_SLICES = 60  # A thread that stands still for so long is taken to be waiting for a callback.
_CARE_IN_A_SHARED_GROUP = 10  # A wrong guess fails the job there, so it takes so many times as long.
_WEIGHT_OF_A_BUSY_SLICE = 0.05  # It may be spinning, but is more likely to be computing.
_FRAMES_OF_A_PLACE = 4


class RunningHook:
    """One call of a hook, which may be waiting for a callback by a lock, a queue or a loop."""

    def __init__(self) -> None:
        self._thread = threading.get_ident()
        self._clock = time.pthread_getcpuclockid(self._thread)
        self._cpu_time = time.thread_time()
        self.idle_slices = 0.0
        self.has_waited = False
        self.places: set[_Place] = set()

    def look(self, slices: float) -> _Place | None:
        """Call it from another thread, after so many slices. None means that it is in PyTorch, or has ended."""
        frame = sys._current_frames().get(self._thread)
        if frame is None or frame.f_globals.get("__name__", "").startswith(("torch.", f"{__package__}.")):
            return None
        earlier, self._cpu_time = self._cpu_time, time.clock_gettime(self._clock)
        self.idle_slices += slices * (_WEIGHT_OF_A_BUSY_SLICE if self._cpu_time - earlier > slices * _SLICE / 4 else 1)
        place = tuple((each.f_code, line) for each, line in traceback.walk_stack(frame))[:_FRAMES_OF_A_PLACE]
        if self.idle_slices > _STALLED_SLICES / 2:
            self.places.add(place)
        return place


class Turn:
    """One callback's place in a Sequence."""

    def __init__(self, action: Callable[[], None], works: tuple[weakref.ref[Any], ...], runner: Runner) -> None:
        self.action = action
        self.runner = weakref.ref(runner)
        self.trainer = _this_thread.trainer
        self._works = works
        self.may_communicate = threading.Event()
        self.is_cancelled = False
        self.until_ended = threading.Lock()
        self.until_ended.acquire()
        _unfinished.add(self)

    @property
    def has_ended(self) -> bool:
        return not hasattr(self, "action")

    def follows(self, work: Any) -> bool:
        return any(each() is work for each in self._works)

    def run(self, before_a_collective: Callable[[Turn, str], None]) -> None:
        native = extension.load()
        native.call_before_collectives(functools.partial(before_a_collective, self))
        try:
            self.action()
        finally:
            native.call_before_collectives(None)
            del self.action  # These hold tensors, and may hold the model.
            _unfinished.discard(self)
            self.until_ended.release()


_unfinished: set[Turn] = set()


class _Trainer:
    """A thread that runs hooks."""

    def __init__(self) -> None:
        self.sequences: weakref.WeakSet[Sequence] = weakref.WeakSet()  # Those to which it has added.
        self.ending: Sequence | None = None  # The one that it waits for at the end of backward().


class Sequence:
    """The callbacks of one model's hook, in the order of their attachment."""

    def __init__(self) -> None:
        self.turns: collections.deque[Turn] = collections.deque()  # Those that nobody has waited for.
        self.running_hook: RunningHook | None = None
        self._trainer = _Trainer()
        self._groups: frozenset[str] = frozenset()  # Those that the callbacks have used.
        self._own_groups: set[str] = set()  # Nothing else had used these, so nothing can race with them.
        self._places_of_waits: set[_Place] = set()
        self._patience_with_other_models = _STALLED_SLICES

    @functools.cached_property
    def _runner(self) -> Runner:
        return Runner()

    def add(self, action: Callable[[], None], works: tuple[weakref.ref[Any], ...] = ()) -> Turn:
        self._trainer = _this_thread.trainer
        self._trainer.sequences.add(self)
        self.turns.append(turn := Turn(action, works, self._runner))
        self._runner.add(functools.partial(turn.run, self._await_permission))
        return turn

    def finish(self, is_needed: Callable[[Turn], bool] = lambda _: True) -> None:
        """Returns once the turns that are needed, and all before them, have ended."""
        count = max((index + 1 for index, turn in enumerate(self.turns) if is_needed(turn)), default=0)
        if not (due := [self.turns.popleft() for _ in range(count)]):
            return
        with held_signals.hold():
            for turn in due:
                turn.may_communicate.set()
            for turn in due:
                _await_end(turn)

    def end_pass(self) -> None:
        try:
            self._trainer.ending = self
            self.finish()
        finally:
            self._trainer.ending = None

    def _await_permission(self, turn: Turn, group: str) -> None:
        """A wrong guess here cannot mix data up, since the collectives have labels."""
        if not group:  # Nothing labels this call.
            return self._runner.await_earlier_actions(may_pass=False)
        if group not in self._groups and (ours := extension.load().group_named(group)) and ours.calls() <= 1:
            self._own_groups.add(group)
        self._groups |= {group}
        behind_another = 0.0
        while not turn.may_communicate.wait(step := self._step()):
            behind_another = behind_another + step / _SLICE if self._may_pass_another_model() else 0.0
            if behind_another > self._patience_with_other_models:  # Other ranks may end their passes in another order.
                self._patience_with_other_models = 0
                turn.may_communicate.set()
            elif self._is_hook_waiting(step / _SLICE, group):
                turn.may_communicate.set()
        if turn.is_cancelled:
            raise RuntimeError("taketurns: backward() has raised, so its callbacks start no collectives")
        self._runner.await_earlier_actions(may_pass=True)

    def _step(self) -> float:
        return _SHORT_SLICE if self._places_of_waits or not self._patience_with_other_models else _SLICE

    def _may_pass_another_model(self) -> bool:
        if (ending := self._trainer.ending) is None or ending is self or not ending._groups:
            return False
        return all(other is self or self._groups.isdisjoint(other._groups) for other in list(self._trainer.sequences))

    def _is_hook_waiting(self, slices: float, group: str) -> bool:
        if (hook := self.running_hook) is None:
            return False
        place = hook.look(slices)
        if hook.idle_slices >= _STALLED_SLICES * (1 if group in self._own_groups else _CARE_IN_A_SHARED_GROUP):
            self._places_of_waits |= hook.places
        elif hook.has_waited or place not in self._places_of_waits:  # It may only be slow to wake from the last wait.
            return False
        hook.idle_slices, hook.has_waited = 0, True
        return True


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.trainer = _Trainer()


_this_thread = _ThreadState()


def _await_end(turn: Turn) -> None:
    try:
        while not turn.until_ended.acquire(timeout=_SLICE):
            if turn.has_ended:  # A Ctrl-C has kept another wait from giving the lock back.
                return
            if runner := turn.runner():
                runner.note_time(_SLICE)
        turn.until_ended.release()
    except KeyboardInterrupt:
        interrupts.abort_busy_groups()
        raise


def others_that_follow(work: Any) -> list[Turn]:
    """The unfinished turns of another thread's hooks that follow this work."""
    turns = [] if is_in_an_action() else list(_unfinished)
    return [turn for turn in turns if turn.follows(work) and turn.trainer is not _this_thread.trainer]


def await_others(work: Any) -> None:
    """It lets none communicate, since this thread's waits have another place on each rank."""
    for turn in others_that_follow(work):
        _await_end(turn)


def finish(is_needed: Callable[[Turn], bool]) -> None:
    """Call it before a wait. Only the waits of the hooks' own thread have the same place on every rank."""
    for sequence in list(_this_thread.trainer.sequences):
        sequence.finish(is_needed)


def cancel_all() -> None:
    """For a backward pass that has raised. Its callbacks' collectives would race with the program's next ones."""
    for sequence in list(_this_thread.trainer.sequences):
        for turn in sequence.turns:
            turn.is_cancelled |= not turn.may_communicate.is_set()
            turn.may_communicate.set()


os.register_at_fork(after_in_child=_unfinished.clear)
