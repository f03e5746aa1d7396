"""Keeps the callbacks of DistributedDataParallel's communication hooks from racing with the backward pass.

A callback that starts a collective while backward() starts others would do so in another order on each rank. So a
model's callbacks run one after the other on a thread of their own, which stops at their first collective. It goes on
at the end of backward(), or when the hook waits for it. The backward pass itself never waits for a callback.
"""

from __future__ import annotations

import collections
import contextvars
import functools
import inspect
import queue
import threading
import weakref
from collections.abc import Callable
from typing import Any

import torch

from . import extension, held_signals, interrupts
from .lookup import native_group

_Hook = Callable[[Any, Any], Any]
_SLICE = 0.05  # Seconds. A Ctrl-C that the kernel gives to another thread does not end a wait for a lock.


class Turn:
    """One callback's place in a Sequence."""

    def __init__(self, action: Callable[[], None], works: tuple[weakref.ref[Any], ...]) -> None:
        self.action = action
        self.works = works  # Those whose futures it follows.
        self.may_communicate = threading.Event()
        self.until_ended = threading.Lock()
        self.until_ended.acquire()

    def run(self) -> None:
        extension.load().call_before_collectives(self.may_communicate.wait)
        try:
            self.action()
        finally:
            del self.action  # It holds tensors, and may hold the model.
            self.until_ended.release()


class Sequence:
    """The callbacks of one model's hook, in the order of their attachment."""

    def __init__(self) -> None:
        self.turns: collections.deque[Turn] = collections.deque()  # Those that nobody has waited for.

    @functools.cached_property
    def _queue(self) -> queue.SimpleQueue[Turn | None]:
        turns: queue.SimpleQueue[Turn | None] = queue.SimpleQueue()
        threading.Thread(target=_serve, args=(turns,), name="taketurns-hooks", daemon=True).start()
        weakref.finalize(self, turns.put, None).atexit = False
        return turns

    def add(self, action: Callable[[], None], works: tuple[weakref.ref[Any], ...] = ()) -> Turn:
        self._queue.put(turn := Turn(action, works))
        self.turns.append(turn)
        _this_thread.sequences.add(self)
        return turn

    def finish(self, is_needed: Callable[[Turn], bool] = lambda _: True) -> None:
        """Returns once the turns that are needed, and all before them, have ended."""
        count = max((index + 1 for index, turn in enumerate(self.turns) if is_needed(turn)), default=0)
        if not (due := [self.turns.popleft() for _ in range(count)]):
            return
        with held_signals.hold():
            for turn in due:
                turn.may_communicate.set()
            try:
                while not due[-1].until_ended.acquire(timeout=_SLICE):
                    pass
            except KeyboardInterrupt:
                interrupts.abort_busy_groups()
                raise


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.sequences: weakref.WeakSet[Sequence] = weakref.WeakSet()  # Those to which it has added.
        self.runs_turns = False
        self.nested_passes = 0


_this_thread = _ThreadState()
_of_running_hook: contextvars.ContextVar[Sequence | None] = contextvars.ContextVar("sequence", default=None)
# What is left to do in a step that a rank without inputs only shadows, under Join.
_after_shadowing: contextvars.ContextVar[list[Callable[[], Any]] | None] = contextvars.ContextVar("left", default=None)


def _serve(turns: queue.SimpleQueue[Turn | None]) -> None:
    extension.load().become_helper()
    torch.set_grad_enabled(False)  # As in a hook.
    _this_thread.runs_turns = True
    while turn := turns.get():
        turn.run()


def current_sequence() -> Sequence | None:
    """None outside a hook."""
    return _of_running_hook.get()


def is_in_a_turn() -> bool:
    return _this_thread.runs_turns


def finish(is_needed: Callable[[Turn], bool]) -> None:
    """Call it before a wait. Only the waits of the hooks' own thread have the same place on every rank."""
    for sequence in list(_this_thread.sequences):
        sequence.finish(is_needed)


def _is_compressing_by_powersgd(state: Any) -> bool:
    from torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook import PowerSGDState

    is_ours = isinstance(state, PowerSGDState) and native_group(state.process_group) is not None
    return bool(is_ours and state.iter >= state.start_powerSGD_iter)


def must_precede_the_next_hook(callback: Any) -> bool:
    """PowerSGD's must, without a warm start, if the hook has not been put off as a whole since it hides its state."""
    if not str(getattr(callback, "__module__", "")).endswith(".powerSGD_hook"):
        return False
    return not getattr(inspect.getclosurevars(callback).nonlocals.get("state"), "warm_start", True)


def _run_hook(sequence: Sequence, comm_hook: _Hook, state: Any, bucket: Any) -> Any:
    def run_whole(_: Any) -> Any:
        extension.load().before_a_collective()
        return comm_hook(state, bucket).wait()

    token = _of_running_hook.set(sequence)
    try:
        if not _is_compressing_by_powersgd(state):
            return comm_hook(state, bucket)
        # One bucket's callbacks may clear the memory that the hook has prepared for the next, so the hook waits too.
        (ready := torch.futures.Future()).set_result(None)
        return ready.then(run_whole)
    finally:
        _of_running_hook.reset(token)


def watching_the_hook(original: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(original)
    def register(reducer: Any, state: Any, comm_hook: _Hook) -> None:
        sequence = Sequence()

        def hook(state: Any, bucket: Any) -> Any:
            if not bucket.buffer().is_cpu:  # Its callbacks count on their thread's device and streams.
                return comm_hook(state, bucket)
            future = _run_hook(sequence, comm_hook, state, bucket)
            if sequence.turns and (left := _after_shadowing.get()) is not None:
                left += [sequence.finish, future.wait]
                (future := torch.futures.Future()).set_result(bucket.buffer())
            elif torch._C._current_autograd_node() is None:  # A static graph's first buckets come after the pass.
                if bucket.is_last():
                    sequence.finish()
            elif bucket.is_last() or _this_thread.nested_passes == 1:  # DDP may skip the last bucket.
                torch.autograd.Variable._execution_engine.queue_callback(sequence.finish)  # Before DDP's final wait.
            return future

        original(reducer, state, hook)
        _watch_waits()

    return register


def _finishing_its_callbacks(original: Callable[..., bool]) -> Callable[..., bool]:
    @functools.wraps(original)
    def wait(self: Any, *arguments: Any, **options: Any) -> bool:
        result = original(self, *arguments, **options)
        if result:
            finish(lambda turn: any(work() is self for work in turn.works))
        return result

    return wait


def _following_the_callbacks(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def barrier(self: Any, *arguments: Any, **options: Any) -> Any:
        if sequence := current_sequence():
            sequence.finish()
        return original(self, *arguments, **options)

    return barrier


def _holding_handlers(original: Callable[..., Any]) -> Callable[..., Any]:
    """One that ran between two buckets would put its collectives among theirs, or end the step on one rank alone."""

    @functools.wraps(original)
    def run_backward(*arguments: Any, **options: Any) -> Any:
        with held_signals.hold():
            try:
                _this_thread.nested_passes += 1
                return original(*arguments, **options)
            finally:
                _this_thread.nested_passes -= 1

    return run_backward


def _finishing_last(original: Callable[[Any], None]) -> Callable[[Any], None]:
    """The ranks that train sum their unused parameters before the callbacks communicate, so the others must too."""

    @functools.wraps(original)
    def main_hook(self: Any) -> None:
        left: list[Callable[[], Any]] = []
        token = _after_shadowing.set(left)
        with held_signals.hold():
            try:
                original(self)
            finally:
                _after_shadowing.reset(token)
                for action in left:
                    action()

    return main_hook


@functools.cache
def _watch_waits() -> None:
    work, join_hook = torch.distributed.Work, torch.nn.parallel.distributed._DDPJoinHook
    work.wait = _finishing_its_callbacks(work.wait)
    work.is_completed = _finishing_its_callbacks(work.is_completed)
    torch.distributed.ProcessGroup.barrier = _following_the_callbacks(torch.distributed.ProcessGroup.barrier)
    run_backward = _holding_handlers(torch.autograd._engine_run_backward)
    torch.autograd._engine_run_backward = torch.compiler.disable(run_backward, recursive=False)
    join_hook.main_hook = _finishing_last(join_hook.main_hook)
