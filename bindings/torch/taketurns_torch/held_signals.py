"""Keeps the program's signal handlers from running in the middle of a call, and from seeing a call's tensors change.

Python runs a handler between any two instructions, so each is wrapped in a function that asks the backend first.
Ctrl-C with Python's default handler is never held.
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
_ROOM_FOR_SIGACTION = 512


@dataclasses.dataclass
class _Held:
    """The signals that have come and wait for their handlers."""

    handlers: dict[int, Callable[[], Any]] = dataclasses.field(default_factory=dict)
    holds: int = 0
    thread: int | None = threading.main_thread().ident  # The one that holds them.
    first_ctrl_c: float = 0.0


_held = _Held()


@dataclasses.dataclass(frozen=True)
class _Wrapper:
    handler: Callable[[int, FrameType | None], Any]

    def __call__(self, number: int, frame: FrameType | None) -> None:
        if number == signal.SIGINT and _is_second_ctrl_c():
            _held.handlers.pop(number, None)
            interrupts.abort_busy_groups()
            self.handler(number, frame)
            raise KeyboardInterrupt
        _held.handlers[number] = functools.partial(self.handler, number, frame)
        _release()


def _is_second_ctrl_c() -> bool:
    if signal.SIGINT in _held.handlers:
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


def _release() -> None:
    """The program stands still meanwhile, so that the handlers keep their place among its calls."""
    if not _held.handlers or _held.holds:
        return
    tensors = None
    try:
        try:
            _held.holds += 1
            _secure(tensors := extension.load().Hold())
        finally:
            _held.holds -= 1
            _run_handlers()
    finally:
        if tensors is not None:
            tensors.end()


def _secure(tensors: Any) -> None:
    while not tensors.is_ready_within(_STEP):
        pass


def _run_handlers() -> None:
    modules = {frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(sys._getframe())}
    with contextlib.ExitStack() as handlers:  # Each runs even if another raises.
        if "torch.distributed.c10d_logger" in modules:  # The call that they interrupt stays the program's last.
            handlers.callback(extension.load().keep_last_calls())
        due, _held.handlers = _held.handlers, {}
        for handler in reversed(due.values()):
            handlers.callback(handler)


def _only_watches_workers(handler: Any) -> bool:
    """As a DataLoader's does, unless it has to call one that the program had set before."""
    is_loaders = getattr(handler, "__module__", None) == "torch.utils.data._utils.signal_handling"
    return is_loaders and not any(map(callable, inspect.getclosurevars(handler).nonlocals.values()))


def _wrapped(handler: Any) -> Any:
    is_the_programs = callable(handler) and handler is not signal.default_int_handler
    if not is_the_programs or isinstance(handler, _Wrapper) or _only_watches_workers(handler):
        return handler
    return _Wrapper(handler)


def _unwrapped(handler: Any) -> Any:
    return handler.handler if isinstance(handler, _Wrapper) else handler


@functools.cache
def _wrap_later_handlers() -> None:
    """The module `signal` passes its calls on to `_signal`, so this reaches those who have imported them by name."""
    functions = vars(signal)["_signal"] = SimpleNamespace(**vars(_signal))
    functions.signal = lambda number, handler: _unwrapped(_signal.signal(number, _wrapped(handler)))
    functions.getsignal = lambda number: _unwrapped(_signal.getsignal(number))
    os.register_at_fork(after_in_child=_start_afresh)
    loop: Any = asyncio.SelectorEventLoop
    loop._handle_signal = _holding_tensors(loop._handle_signal)


def _start_afresh() -> None:
    """Only the thread that has forked lives on, so no other's holds will ever end."""
    holds = _held.holds if _held.thread == threading.get_ident() else 0
    vars(_held).update(vars(_Held(holds=holds, thread=threading.get_ident())))


def _holding_tensors(original: Callable[[Any, int], None]) -> Callable[[Any, int], None]:
    """An event loop runs its handlers long after the signal, when its tasks may have begun further collectives."""

    def handle_signal(loop: Any, number: int) -> None:
        holds: list[Any] = []

        def begin() -> None:
            holds.append(extension.load().Hold())
            _secure(holds[0])

        if number in loop._signal_handlers:
            loop.call_soon(begin)
        original(loop, number)
        loop.call_soon(lambda: holds and holds.pop().end())

    return handle_signal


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
    """A thread watches the frame, since a tracer would displace a debugger's, or be displaced by it."""

    def end_with_the_frame() -> None:
        while True:
            with contextlib.suppress(RuntimeError):  # A frame refuses until it has returned or raised.
                frame.clear()
                break
            time.sleep(_STEP)
        tensors.end()

    tensors = extension.load().Hold()
    threading.Thread(target=end_with_the_frame, name="taketurns-hold", daemon=True).start()
    _secure(tensors)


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
