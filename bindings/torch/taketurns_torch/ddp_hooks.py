"""Keeps the callbacks of DistributedDataParallel's communication hooks from racing with the backward pass.

A callback that starts a collective while backward() starts others would do so in another order on each rank. So a
model's callbacks run one after the other on a thread of their own, which stops at a collective in a shared group. It
goes on at the end of backward(), or when the hook waits for it. The backward pass itself never waits for a callback.
"""

from __future__ import annotations

import collections
import contextvars
import functools
import inspect
import math
import threading
import time
import weakref
from collections.abc import Callable
from datetime import timedelta
from typing import Any

import torch

from . import NAME, extension, held_signals, races, turns, wrappers
from .lookup import backends_of, native_group
from .races import current_sequence
from .turns import Sequence

_Hook = Callable[[Any, Any], Any]
_POLLS_OF_A_WAIT = 16  # A hook that asks one work or future so often is waiting for it.


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.awaited_works: collections.deque[weakref.ref[Any]] = collections.deque(maxlen=64)
        self.polls: collections.Counter[int] = collections.Counter()  # In the running hook, by the id of what it asks.
        self.is_after_a_barrier = False  # In the running hook.


_this_thread = _ThreadState()
# What is left to do in a step that a rank without inputs only shadows, under Join.
_after_shadowing: contextvars.ContextVar[list[Callable[[], Any]] | None] = contextvars.ContextVar("left", default=None)


def has_awaited(work: weakref.ref[Any]) -> bool:
    """Whether this thread has lately seen its wait() return."""
    return any(each is work for each in _this_thread.awaited_works)


def note_awaited(works: tuple[weakref.ref[Any], ...]) -> None:
    _this_thread.awaited_works.extend(works)


def is_after_a_barrier() -> bool:
    return _this_thread.is_after_a_barrier


def is_a_wait(polled: Any) -> bool:
    """Call it whenever a hook finds this unfinished. If a callback has stopped, every rank counts alike."""
    _this_thread.polls[id(polled)] += 1
    if is_waiting := _this_thread.polls[id(polled)] >= _POLLS_OF_A_WAIT:
        _this_thread.polls.clear()
    return is_waiting


def _is_compressing_by_powersgd(state: Any, device: torch.device) -> bool:
    from torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook import PowerSGDState

    if not isinstance(state, PowerSGDState) or native_group(state.process_group) is None:
        return False
    is_ours = device.type == "cpu" or backends_of(state.process_group).get(device.type, NAME) == NAME
    return bool(is_ours and state.iter >= state.start_powerSGD_iter)


def must_precede_the_next_hook(callback: Any) -> bool:
    """PowerSGD's must, without a warm start, if the hook has not been put off as a whole since it hides its state."""
    if not str(getattr(callback, "__module__", "")).endswith(".powerSGD_hook"):
        return False
    return not getattr(inspect.getclosurevars(callback).nonlocals.get("state"), "warm_start", True)


def _put_off(sequence: Sequence, hook: Callable[[], Any], group: Any) -> Any:
    """Runs the hook in a turn. The future that it returns may be completed in a later one."""

    def run(_: Any) -> None:
        turns.stop((group or torch.distributed.group.WORLD).group_name, has_limit=False)  # Nothing can be awaiting it.
        thread_state.run(hook).add_done_callback(ended.set_result)

    def pass_failure_on(done: Any) -> None:
        try:
            done.wait()
        except Exception:
            ended.set_result(done)

    thread_state = extension.load().ThreadState()  # Such as the profiler's.
    begun, ended = torch.futures.Future(), torch.futures.Future()
    begun.then(run).add_done_callback(pass_failure_on)
    result = ended.then(lambda outcome: outcome.value().wait())
    sequence.add(lambda: begun.set_result(None))
    return result


def _run_hook(model: races.Model, comm_hook: _Hook, state: Any, bucket: Any) -> Any:
    if _is_compressing_by_powersgd(state, bucket.buffer().device):
        # One bucket's callbacks may clear the memory that the hook has prepared for the next, so the hook waits too.
        return _put_off(model.sequence, lambda: comm_hook(state, bucket), state.process_group)
    _this_thread.polls.clear()
    _this_thread.is_after_a_barrier = False
    with model.running_its_hook(begins_a_pass=bucket.index() == 0):
        return comm_hook(state, bucket)


def watching_the_hook(original: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(original)
    def register(reducer: Any, state: Any, comm_hook: _Hook) -> None:
        model = races.Model(wrappers.group_name_of(reducer))

        def hook(state: Any, bucket: Any) -> Any:
            device = bucket.buffer().device
            model.sequence.stream = None if device.type == "cpu" else torch.accelerator.current_stream(device)
            future = _run_hook(model, comm_hook, state, bucket)
            if model.sequence.turns and (left := _after_shadowing.get()) is not None:
                left += [model.end_pass, future.wait]
                (future := torch.futures.Future()).set_result(bucket.buffer())
            elif torch._C._current_autograd_node() is None:
                model.end_pass()  # A static graph's first buckets come after the pass, and none may be the last.
            elif bucket.is_last() or not extension.load().is_in_nested_pass():  # DDP may skip the last bucket.
                end_pass = extension.for_pytorch(model.end_pass)
                torch.autograd.Variable._execution_engine.queue_callback(end_pass)  # Before DDP's final wait.
            return future

        original(reducer, state, extension.for_pytorch(hook))
        _watch_waits()

    return register


def _seconds(timeout: timedelta | float = 0.0) -> float:
    """The limit that these arguments of Work.wait() set. PyTorch counts milliseconds, and takes zero for none."""
    seconds = timeout.total_seconds() if isinstance(timeout, timedelta) else timeout
    return seconds if seconds >= 0.001 else math.inf


def _finishing_its_callbacks(original: Callable[..., bool]) -> Callable[..., bool]:
    @functools.wraps(original)
    def wait(self: Any, *arguments: Any, **options: Any) -> bool:
        with turns.waiting_for_the_group():
            start, result = time.monotonic(), original(self, *arguments, **options)
        if result:
            races.after_a_wait()
            limit = _seconds(*arguments, **options)
            end = start + limit
            if not (turns.finish(lambda turn: turn.follows(self), end) and turns.await_others(self, end)):
                text = f"taketurns: the wait's timeout of {limit:g} s has passed; the work's callbacks go on"
                raise torch.distributed.DistBackendError(text)
            _this_thread.awaited_works.append(weakref.ref(self))
        return result

    return wait


def _minding_its_callbacks(original: Callable[[Any], bool]) -> Callable[[Any], bool]:
    """A glance must start no collective, since it finds the work done on only some ranks."""

    @functools.wraps(original)
    def is_completed(self: Any) -> bool:
        if not original(self) or turns.others_that_follow(self):
            return False
        sequence = current_sequence()
        is_pending = sequence and any(turn.follows(self) and not turn.has_ended for turn in sequence.turns)
        if is_pending and not is_a_wait(self):
            return False
        turns.finish(lambda turn: turn.follows(self))
        note_awaited((weakref.ref(self),))
        return True

    return is_completed


def _following_the_callbacks(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def barrier(self: Any, *arguments: Any, **options: Any) -> Any:
        if sequence := current_sequence():
            sequence.finish()
            _this_thread.is_after_a_barrier = True
        return original(self, *arguments, **options)

    return barrier


def _holding_handlers(original: Callable[..., Any]) -> Callable[..., Any]:
    """One that ran between two buckets would put its collectives among theirs, or end the step on one rank alone."""

    @functools.wraps(original)
    def run_backward(*arguments: Any, **options: Any) -> Any:
        is_nested = torch._C._current_graph_task_id() >= 0
        last_outer_turn = turns.next_number() if is_nested else 0  # An outer pass may catch the error.
        with held_signals.hold():
            try:
                return original(*arguments, **options)
            except BaseException:
                turns.cancel_after(last_outer_turn)
                raise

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
    work.is_completed = _minding_its_callbacks(work.is_completed)
    torch.distributed.ProcessGroup.barrier = _following_the_callbacks(torch.distributed.ProcessGroup.barrier)
    run_backward = _holding_handlers(torch.autograd._engine_run_backward)
    torch.autograd._engine_run_backward = torch.compiler.disable(run_backward, recursive=False)
    join_hook.main_hook = _finishing_last(join_hook.main_hook)
