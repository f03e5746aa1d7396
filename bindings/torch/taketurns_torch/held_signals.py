"""Keeps the program's signal handlers from running in the middle of a call, and from seeing a call's tensors change.

Python runs a handler between any two instructions, so each is wrapped in a function that asks the backend first. While
a collective is pending, the program stands still. The late rank may need it to go on, so after a while it does, and the
handlers are put off until that call ends. Ctrl-C with Python's default handler is never held.
"""

from __future__ import annotations

import _signal  # type: ignore[import]
import asyncio
import contextlib
import ctypes
import dataclasses
import dis
import functools
import inspect
import itertools
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from types import FrameType, SimpleNamespace
from typing import Any

from . import extension, interrupts

_STEP = 0.05  # Seconds between two looks for a second Ctrl-C, or for a handler's end.
_PATIENCE = 5.0  # Seconds for which the program stands still at first.
_PART_OF_A_TIMEOUT = 1 / 3  # It never does so for longer, since other ranks may be waiting for it.
_REMINDERS = (signal.SIGURG, signal.SIGWINCH)  # These end no process if a program removes their handler.
_ROOM_FOR_SIGACTION = 512


@dataclasses.dataclass
class _Held:
    """The signals that have come and wait for their handlers."""

    frames: dict[int, FrameType | None] = dataclasses.field(default_factory=dict)  # Where each has come.
    holds: int = 0
    thread: int | None = threading.main_thread().ident  # The one that holds them.
    first_ctrl_c: float = 0.0
    is_put_off: bool = False
    stands: int = 0  # How often the program has stood still in vain since a handler last ran.
    next_stand: float = 0.0  # It may do so again from this time on,
    calls_stood_for: int = 0  # and once the calls up to this number have ended.


_held = _Held()


@dataclasses.dataclass(frozen=True)
class _Wrapper:
    handler: Callable[[int, FrameType | None], Any]

    def __call__(self, number: int, frame: FrameType | None) -> None:
        if number == signal.SIGINT and _is_second_ctrl_c():
            _held.frames.pop(number, None)
            interrupts.abort_busy_groups()
            self.handler(number, frame)
            raise KeyboardInterrupt
        _held.frames[number] = frame
        _release()


def _is_second_ctrl_c() -> bool:
    if signal.SIGINT in _held.frames:
        return bool(time.monotonic() - _held.first_ctrl_c >= extension.load().MIN_CTRL_C_GAP)
    _held.first_ctrl_c = time.monotonic()
    return False


@contextlib.contextmanager
def hold() -> Iterator[None]:
    """No handler runs until the block has ended."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    try:
        _held.holds += 1
        yield
    finally:
        _held.holds -= 1
        _release()


def _release(*_: Any) -> None:
    if _held.holds or not (_held.frames or _held.is_put_off):
        return
    tensors, is_ready = _begin_hold(), False
    try:
        try:
            _held.holds += 1
            is_ready = _stand_still(tensors)
        finally:
            _held.holds -= 1
            _held.is_put_off = not is_ready
            if not is_ready:
                tensors.put_off(_listen_for_a_reminder())
        if is_ready:
            tensors.take_up(len(_held.frames) <= 1)
            _run_first_handler()
    finally:
        tensors.end()
        if is_ready and _held.frames:  # Each runs even if another raises, and follows that one's calls.
            _release()


def run_in_loop(loop: Any, handler: Callable[[], Any]) -> None:
    tensors = _begin_hold()
    try:
        handler() if _stand_still(tensors) else loop.call_later(_STEP, run_in_loop, loop, handler)
    finally:
        tensors.end()


def _patience() -> float:
    """Each stand may be twice as long as the last."""
    return float(min(_PATIENCE * 2 ** min(_held.stands, 16), extension.load().shortest_timeout() * _PART_OF_A_TIMEOUT))


def _begin_hold() -> Any:
    return extension.load().Hold(_held.stands > 0 and time.monotonic() >= _held.next_stand, _patience())


def _stand_still(tensors: Any) -> bool:
    """That keeps the handlers' place among the program's calls, and lets calls that always overlap run out."""
    start, step, patience = time.monotonic(), 0.0, _patience()
    while not tensors.is_ready_within(step):
        step, now = _STEP, time.monotonic()
        if not (obstacle := tensors.obstacle()):
            continue
        if start < _held.next_stand or obstacle <= _held.calls_stood_for:
            return False
        if now - start >= patience or tensors.used_part_of_timeout() >= _PART_OF_A_TIMEOUT:
            if not _held.stands:
                extension.load().warn("a signal handler is put off until this rank's calls and callbacks have ended")
            _held.stands += 1
            _held.next_stand, _held.calls_stood_for = now + (now - start), extension.load().last_call()
            return False
    _held.stands = 0
    return True


def _listen_for_a_reminder() -> int:
    """Returns the signal by which the backend is to wake the main thread."""
    free = (each for each in _REMINDERS if _signal.getsignal(each) in (signal.SIG_DFL, signal.SIG_IGN, _release))
    _signal.signal(number := next(free, signal.SIGRTMAX), _release)
    return number


def is_put_off() -> bool:
    return _held.is_put_off


def run_before_a_blocking_call(group: Any) -> None:
    """The call would wait for the group's earlier ones anyway. So the handlers need not lose their place to it."""
    if not _held.holds and threading.current_thread() is threading.main_thread():
        extension.load().await_collectives(group)


def _run_first_handler() -> None:
    """As Python does, it takes the handler that the signal has now, if any."""
    modules = {frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(sys._getframe())}
    with contextlib.ExitStack() as after:
        if "torch.distributed.c10d_logger" in modules:  # The call that it interrupts stays the program's last.
            after.callback(extension.load().keep_last_calls())
        for number in list(_held.frames)[:1]:
            frame = _held.frames.pop(number, ...)  # A further signal may just have run it.
            if frame is not ... and callable(handler := _unwrapped(_signal.getsignal(number))):
                handler(number, frame)


def _only_watches_workers(handler: Any) -> bool:
    """As a DataLoader's does, unless it has to call one that the program had set before."""
    is_loaders = getattr(handler, "__module__", None) == "torch.utils.data._utils.signal_handling"
    return is_loaders and not any(map(callable, inspect.getclosurevars(handler).nonlocals.values()))


def _only_wakes_a_loop(handler: Any) -> bool:
    """See loop_signals.py for the handler that the loop then runs."""
    is_the_standard_loops = handler is vars(asyncio.unix_events)["_sighandler_noop"]
    return is_the_standard_loops or getattr(handler, "__qualname__", "") == "Loop.__sighandler"


def _wrapped(handler: Any) -> Any:
    if not callable(handler) or handler is signal.default_int_handler or handler is _release:
        return handler
    if isinstance(handler, _Wrapper) or _only_watches_workers(handler) or _only_wakes_a_loop(handler):
        return handler
    return _Wrapper(handler)


def _unwrapped(handler: Any) -> Any:
    return handler.handler if isinstance(handler, _Wrapper) else _signal.SIG_DFL if handler is _release else handler


def _set_handler(number: int, handler: Any) -> Any:
    previous = _signal.signal(number, _wrapped(handler))
    if previous is _release:  # It must move to another signal, or come back.
        _release()
    return _unwrapped(previous)


@functools.cache
def _wrap_later_handlers() -> None:
    """The module `signal` passes its calls on to `_signal`, so this reaches those who have imported them by name."""
    functions = vars(signal)["_signal"] = SimpleNamespace(**vars(_signal))
    functions.signal = _set_handler
    functions.getsignal = lambda number: _unwrapped(_signal.getsignal(number))
    os.register_at_fork(after_in_child=_start_afresh)


def _start_afresh() -> None:
    """Only the thread that has forked lives on, so no other's holds will ever end."""
    holds = _held.holds if _held.thread == threading.get_ident() else 0
    vars(_held).update(vars(_Held(holds=holds, thread=threading.get_ident())))


def install() -> None:
    _wrap_later_handlers()
    if threading.current_thread() is threading.main_thread():
        _wrap_present_handlers()
    else:  # No other may replace a handler, so the main one does it before its next instruction.
        ctypes.pythonapi.Py_AddPendingCall(ctypes.pythonapi.PyObject_IsTrue, ctypes.py_object(_pending_call))


class _PendingCall:
    """Python runs it by asking for its truth, since a callback of ctypes would swallow what a handler raises."""

    def __bool__(self) -> bool:
        frame, number = None, None
        try:
            with hold():
                _wrap_present_handlers()
                for frame, _ in traceback.walk_stack(sys._getframe()):  # A debugger's tracer may lie on top.
                    if number := _signal_that_begins(frame):
                        _hold_tensors_during(frame)
                        break
        except BaseException:  # From a later signal. It keeps that frame from running, so its signal comes anew.
            if frame and number:
                _signal.getsignal(number)(number, frame.f_back)
            raise
        return False


_pending_call = _PendingCall()


def _signal_that_begins(frame: FrameType) -> int | None:
    """If the main thread has been in one wait, its next instruction may be the first of a handler that is not wrapped.

    Python gives a handler the signal's number and the frame that it interrupts.
    """
    code = frame.f_code
    if code.co_code[frame.f_lasti : frame.f_lasti + 2] != bytes([dis.opmap["RESUME"], 0]) or not frame.f_back:
        return None
    names, rest, _, values = inspect.getargvalues(frame)
    given = itertools.pairwise([*map(values.get, names), *values.get(rest or "", ())])
    return next((number for number, each in given if each is frame.f_back and type(number) is int), None)


def _hold_tensors_during(frame: FrameType) -> None:
    """A thread watches the frame, since a tracer would displace a debugger's, or be displaced by it.

    This handler has begun, so it cannot be put off.
    """

    def end_with_the_frame() -> None:
        while True:
            with contextlib.suppress(RuntimeError):  # A frame refuses until it has returned or raised.
                frame.clear()
                break
            time.sleep(_STEP)
        tensors.end()

    tensors = extension.load().Hold(True, _PATIENCE)
    threading.Thread(target=end_with_the_frame, name="taketurns-hold", daemon=True).start()
    while not tensors.is_ready_within(_STEP):
        pass


def _wrap_present_handlers() -> None:
    for number in _signal.valid_signals():
        if (wrapper := _wrapped(handler := _signal.getsignal(number))) is not handler:
            # signal() alone would reset the signal's flags, and a native handler such as faulthandler's.
            sigaction = ctypes.CDLL(None).sigaction
            sigaction(number, None, action := ctypes.create_string_buffer(_ROOM_FOR_SIGACTION))
            try:
                _signal.signal(number, wrapper)
            finally:
                sigaction(number, action, None)
