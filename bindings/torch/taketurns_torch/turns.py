"""Runs the callbacks of one model's hook in order, and lets their collectives begin only where every rank's do."""

from __future__ import annotations

import collections
import contextlib
import functools
import itertools
import math
import os
import queue
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import torch

from . import extension, held_signals, interrupts, named_groups

# Seconds. A Ctrl-C that the kernel gives to another thread does not end a wait for a lock. A timeout is counted in
# slices too, so that a pause of the process adds only one.
_SLICE = 0.05


class Turn:
    """One callback's place in a Sequence."""

    def __init__(self, sequence: Sequence, action: Callable[[], None], works: tuple[weakref.ref[Any], ...]) -> None:
        self.action = action
        self.number = next_number()
        self.thread = threading.get_ident()  # The hook's.
        self.stream = sequence.stream
        self._works = works
        self.may_communicate = threading.Event()
        self.is_cancelled = False
        self.is_waiting_for_the_group = False
        self.stall = 0.0  # Seconds for which it has held up backward() since such a wait.
        self.until_ended = threading.Lock()
        self.until_ended.acquire()
        _unfinished[self] = sequence

    @property
    def has_ended(self) -> bool:
        return self not in _unfinished

    def follows(self, work: Any) -> bool:
        return any(each() is work for each in self._works)


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.sequences: weakref.WeakSet[Sequence] = weakref.WeakSet()  # Those to which this thread has added.
        self.turn: Turn | None = None


_this_thread = _ThreadState()
_unfinished: dict[Turn, Sequence] = {}
_owners: dict[str, weakref.ref[Sequence] | None] = {}  # For each group, the only one that has used it in a pass.
next_number = itertools.count(1).__next__


class Sequence:
    """The callbacks of one model's hook, in the order of their attachment."""

    def __init__(self, group_name: Callable[[], str], before_calls: Callable[..., None]) -> None:
        self.turns: collections.deque[Turn] = collections.deque()  # Those that nobody has waited for.
        self.group_name = group_name  # The model's.
        self.stream: torch.Stream | None = None  # The hook's, if its buckets are on a device. Turns use it too.
        self._before_calls = before_calls
        self._last_number = 0
        self._has_reached_a_collective = False

    @functools.cached_property
    def _queue(self) -> queue.SimpleQueue[Turn | None]:
        turns: queue.SimpleQueue[Turn | None] = queue.SimpleQueue()
        threading.Thread(target=_serve, args=(turns, self._before_calls), name="taketurns-hooks", daemon=True).start()
        weakref.finalize(self, turns.put, None).atexit = False
        return turns

    def serve_this_thread(self) -> None:
        """Its waits may then finish the turns. A model on several devices has a thread for each."""
        _this_thread.sequences.add(self)

    def add(self, action: Callable[[], None], works: tuple[weakref.ref[Any], ...] = ()) -> Turn:
        self.serve_this_thread()
        self.turns.append(turn := Turn(self, action, works))
        self._last_number = turn.number
        self._queue.put(turn)
        return turn

    def finish(self, is_needed: Callable[[Turn], bool] = lambda _: True, end: float = math.inf) -> bool:
        """Returns whether the turns that are needed, and all before them, have ended by that monotonic time."""
        count = max((index + 1 for index, turn in enumerate(self.turns) if is_needed(turn)), default=0)
        if not (due := [self.turns.popleft() for _ in range(count)]):
            return True
        with held_signals.hold():
            for turn in due:
                turn.may_communicate.set()
            late = [turn for turn in due if not _await_end(turn, end, self._limit_the_stall)]
            self.turns.extendleft(reversed(late))
        return not late

    def _limit_the_stall(self, turn: Turn) -> None:
        if turn.is_waiting_for_the_group or turn.number == self._last_number:
            return
        turn.stall += _SLICE
        if turn.stall > (timeout := named_groups.timeout_of(group := self.group_name())):
            del self._queue  # Its thread may never come back.
            raise named_groups.fail(
                group,
                f"a callback of a DDP hook has held up the later ones for the group's timeout of {timeout:g} s. "
                "They run one after the other, so none may wait for a later one",
            )

    def _is_owner(self, group: Any, turn: Turn) -> bool:
        """Of two models that want an unused group, the one that has attached first gets it, on every rank."""
        if (name := group.name()) not in _owners:
            earlier = [sequence for each, sequence in _unfinished.copy().items() if each.number < turn.number]
            if not all(each._has_reached_a_collective for each in earlier):
                return False
            is_unused = group.calls() <= 1 and group is not named_groups.ours(self.group_name())  # Joining makes one.
            _owners.setdefault(name, weakref.ref(self) if is_unused else None)
        self._has_reached_a_collective = True
        if not (is_owner := _owners[name] == weakref.ref(self)):
            _owners[name] = None
        return is_owner


def _serve(turns: queue.SimpleQueue[Turn | None], before_calls: Callable[..., None]) -> None:
    torch.set_grad_enabled(False)  # As in a hook.
    extension.load().call_before_calls(before_calls)
    while turn := turns.get():
        _this_thread.turn = turn
        if turn.stream:
            torch.accelerator.set_stream(turn.stream)
        turn.action()
        del turn.action, _unfinished[turn]  # These hold tensors, and the sequence, whose end stops this thread.
        turn.until_ended.release()


def is_in_a_turn() -> bool:
    return _this_thread.turn is not None


def is_beside_the_pass() -> bool:
    """Whether this thread is in a turn for which neither its hook nor the end of backward() has waited yet."""
    return (turn := _this_thread.turn) is not None and not turn.may_communicate.is_set()


def stream_of_this_turn() -> torch.Stream | None:
    return turn.stream if (turn := _this_thread.turn) else None


@contextlib.contextmanager
def waiting_for_the_group() -> Iterator[None]:
    """For a wait that has a timeout of its own."""
    if turn := _this_thread.turn:
        turn.is_waiting_for_the_group = True
    try:
        yield
    finally:
        if turn:
            turn.is_waiting_for_the_group, turn.stall = False, 0.0


def before_a_collective(name: str) -> None:
    """In a group of this backend. No order can mix up data there, since those collectives have labels."""
    if turn := _this_thread.turn:
        stop(name, unless=functools.partial(_unfinished[turn]._is_owner, extension.load().group_named(name), turn))
    elif _this_thread.sequences and any(list(_owners.values())):
        _owners[extension.load().group_named(name).name()] = None


def stop(group: str, unless: Callable[[], bool] = lambda: False, has_limit: bool = True) -> None:
    """A turn stays here, before a call in that group, until its hook or the end of backward() waits for it."""
    turn, waited = _this_thread.turn, 0.0
    with waiting_for_the_group():
        while turn and not unless():
            if turn.may_communicate.wait(_SLICE):
                if turn.is_cancelled:
                    raise RuntimeError("taketurns: backward() has raised, so its callbacks start no collectives")
                return
            if (ours := named_groups.ours(group)) and ours.has_failed():
                return  # The call raises that error.
            if has_limit and (waited := waited + _SLICE) > (timeout := named_groups.timeout_of(group)):
                raise named_groups.fail(
                    group,
                    f"a callback of a DDP hook has stood before its call for the group's timeout of {timeout:g} s. "
                    "It goes on when backward() ends or waits for its future, and a wait by other means is not seen. "
                    "Call that future's wait(), or give the callback a group or a tag of its own",
                )


def _await_end(turn: Turn, end: float, after_a_slice: Callable[[Turn], None] = lambda _: None) -> bool:
    try:
        while not turn.until_ended.acquire(timeout=min(_SLICE, max(end - time.monotonic(), 0))):
            if turn.has_ended:  # A Ctrl-C has kept another wait from giving the lock back.
                return True
            if time.monotonic() >= end:
                return False
            after_a_slice(turn)
        turn.until_ended.release()
        return True
    except KeyboardInterrupt:
        interrupts.abort_busy_groups()
        raise


def others_that_follow(work: Any) -> list[Turn]:
    """The unfinished turns of another thread's hooks that follow this work. For a turn, those are later ones."""
    turns = [] if is_in_a_turn() else list(_unfinished)
    return [turn for turn in turns if turn.follows(work) and turn.thread != threading.get_ident()]


def await_others(work: Any, end: float) -> bool:
    """It lets none communicate, since this thread's waits have another place on each rank."""
    return all(_await_end(turn, end) for turn in others_that_follow(work))


def finish(is_needed: Callable[[Turn], bool], end: float = math.inf) -> bool:
    """Call it before a wait. Only the waits of the hooks' own thread have the same place on every rank."""
    return all(sequence.finish(is_needed, end) for sequence in list(_this_thread.sequences))


def cancel_after(number: int) -> None:
    """For a backward pass that has raised. Its callbacks' collectives would race with the program's next ones."""
    on_devices = [sequence for sequence in _unfinished.copy().values() if sequence.stream]  # A device has its thread.
    for sequence in {*_this_thread.sequences, *on_devices}:
        for turn in list(sequence.turns):
            if turn.number > number:
                turn.is_cancelled |= not turn.may_communicate.is_set()
                turn.may_communicate.set()


os.register_at_fork(after_in_child=_unfinished.clear)
