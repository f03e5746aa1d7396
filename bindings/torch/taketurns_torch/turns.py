"""Runs the callbacks of one model's hook in order, and lets them communicate only where every rank does."""

from __future__ import annotations

import collections
import functools
import itertools
import math
import os
import threading
import time
import weakref
from collections.abc import Callable
from typing import Any

from . import extension, held_signals, interrupts
from .runner import Runner, await_earlier_actions_on, earlier_actions_on, is_in_an_action
from .standstill import Place, Standstill

_SLICE = 0.05  # Seconds. A Ctrl-C that the kernel gives to another thread does not end a wait for a lock.
_SHORT_SLICE = 0.001
_STALL = 3.0  # A hook that stands still for so long is taken to be waiting for a callback.
_CARE_IN_A_SHARED_GROUP = 10  # A wrong guess fails the job there, so it takes so many times as long.


class Stretch:
    """One call of a hook, or the time until the next. Its thread may be waiting for a callback by means of its own."""

    def __init__(self, *, is_in_hook: bool) -> None:
        self.is_in_hook = is_in_hook
        self.standstill = Standstill(only_in_threading=not is_in_hook)  # The rest of the pass may well be slow.
        self.has_waited = False
        self.places: set[Place] = set()


class Turn:
    """One callback's place in a Sequence."""

    def __init__(self, action: Callable[[], None], works: tuple[weakref.ref[Any], ...], runner: Runner) -> None:
        self.action = action
        self.number = next_number()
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
next_number = itertools.count(1).__next__


class _Trainer:
    """A thread that runs hooks."""

    def __init__(self) -> None:
        self.sequences: weakref.WeakSet[Sequence] = weakref.WeakSet()  # Those to which it has added.
        self.ending: Sequence | None = None  # The one that it waits for at the end of backward().


class Sequence:
    """The callbacks of one model's hook, in the order of their attachment."""

    def __init__(self) -> None:
        self.turns: collections.deque[Turn] = collections.deque()  # Those that nobody has waited for.
        self.stretch: Stretch | None = None
        self._trainer = _Trainer()
        self._groups: frozenset[str] = frozenset()  # Those that the callbacks have used.
        self._own_groups: set[str] = set()  # Nothing else had used these, so nothing can race with them.
        self._places_of_waits: set[Place] = set()
        self._patience_with_other_models = _STALL

    @functools.cached_property
    def _runner(self) -> Runner:
        return Runner()

    def add(self, action: Callable[[], None], works: tuple[weakref.ref[Any], ...] = (), future: Any = None) -> Turn:
        """It begins only once the earlier turns on that future, or on one of those works, have ended."""
        self._trainer = _this_thread.trainer
        self._trainer.sequences.add(self)
        self.turns.append(turn := Turn(action, works, self._runner))
        topics = works if future is None else (*works, weakref.ref(future))
        self._runner.add(functools.partial(turn.run, self._await_permission), topics)
        return turn

    def finish(self, is_needed: Callable[[Turn], bool] = lambda _: True, end: float = math.inf) -> bool:
        """Returns whether the turns that are needed, and all before them, have ended by that monotonic time."""
        count = max((index + 1 for index, turn in enumerate(self.turns) if is_needed(turn)), default=0)
        if not (due := [self.turns.popleft() for _ in range(count)]):
            return True
        with held_signals.hold():
            for turn in due:
                turn.may_communicate.set()
            late = [turn for turn in due if not _await_end(turn, end)]
            self.turns.extendleft(reversed(late))
        return not late

    def end_pass(self) -> None:
        try:
            self._trainer.ending = self
            if self.turns:
                self.finish()
                self._runner.end_round()
        finally:
            self._trainer.ending = None

    def _await_permission(self, turn: Turn, group: str) -> None:
        """A wrong guess here cannot mix up the data of this backend's collectives, since those have labels."""
        if not group:  # Another rank's pass may need this message.
            return self._runner.await_earlier_actions(may_pass=False)
        ours = extension.load().group_named(group)
        if group not in self._groups and ours and ours.calls() <= 1:
            self._own_groups.add(group)
        self._groups |= {group}
        behind_another = 0.0
        while not turn.may_communicate.wait(step := self._step()):
            behind_another = behind_another + step if self._may_pass_another_model() else 0.0
            if behind_another > self._patience_with_other_models:  # Other ranks may end their passes in another order.
                self._patience_with_other_models = 0.0
                turn.may_communicate.set()
            elif self._is_trainer_waiting(step, group):
                turn.may_communicate.set()
        if turn.is_cancelled:
            raise RuntimeError("taketurns: backward() has raised, so its callbacks start no collectives")
        self._runner.await_earlier_actions(may_pass=ours is not None)

    def _step(self) -> float:
        return _SHORT_SLICE if self._places_of_waits or not self._patience_with_other_models else _SLICE

    def _may_pass_another_model(self) -> bool:
        if (ending := self._trainer.ending) is None or ending is self or not ending._groups:
            return False
        return all(other is self or self._groups.isdisjoint(other._groups) for other in list(self._trainer.sequences))

    def _is_trainer_waiting(self, elapsed: float, group: str) -> bool:
        if (stretch := self.stretch) is None or not (stretch.is_in_hook or group in self._own_groups):
            return False
        place = stretch.standstill.look(elapsed)
        if place and stretch.standstill.seconds > _STALL / 2:
            stretch.places.add(place)
        if stretch.standstill.seconds >= _STALL * (1 if group in self._own_groups else _CARE_IN_A_SHARED_GROUP):
            self._places_of_waits |= stretch.places
        elif stretch.has_waited or place not in self._places_of_waits:  # It may be slow to wake from the last wait.
            return False
        stretch.standstill.seconds, stretch.has_waited = 0.0, True
        return True


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.trainer = _Trainer()


_this_thread = _ThreadState()


def _await_end(turn: Turn, end: float) -> bool:
    try:
        while not turn.until_ended.acquire(timeout=min(_SLICE, max(end - time.monotonic(), 0))):
            if turn.has_ended:  # A Ctrl-C has kept another wait from giving the lock back.
                return True
            if time.monotonic() >= end:
                return False
            if runner := turn.runner():
                runner.note_time(_SLICE)
        turn.until_ended.release()
        return True
    except KeyboardInterrupt:
        interrupts.abort_busy_groups()
        raise


def _others_that_follow(work: Any) -> list[Turn]:
    """The unfinished turns of another thread's hooks that follow this work."""
    return [turn for turn in list(_unfinished) if turn.follows(work) and turn.trainer is not _this_thread.trainer]


def do_others_follow(work: Any) -> bool:
    """Whether await_others() would wait."""
    return bool(earlier_actions_on((weakref.ref(work),)) if is_in_an_action() else _others_that_follow(work))


def await_others(work: Any, end: float) -> bool:
    """It lets none communicate, since this thread's waits have another place on each rank."""
    if is_in_an_action():
        return await_earlier_actions_on((weakref.ref(work),), end)
    return all(_await_end(turn, end) for turn in _others_that_follow(work))


def finish(is_needed: Callable[[Turn], bool], end: float = math.inf) -> bool:
    """Call it before a wait. Only the waits of the hooks' own thread have the same place on every rank."""
    return all(sequence.finish(is_needed, end) for sequence in list(_this_thread.trainer.sequences))


def cancel_after(number: int) -> None:
    """For a backward pass that has raised. Its callbacks' collectives would race with the program's next ones."""
    for sequence in list(_this_thread.trainer.sequences):
        for turn in sequence.turns:
            if turn.number > number:
                turn.is_cancelled |= not turn.may_communicate.is_set()
                turn.may_communicate.set()


os.register_at_fork(after_in_child=_unfinished.clear)
