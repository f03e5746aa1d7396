"""Holds the program's signal handlers back while they could see half a result, or would run in the middle of a call.

Python runs a handler between any two instructions, so each is wrapped in a function that asks the backend first.
Ctrl-C with Python's default handler is never held.
"""

from __future__ import annotations

import _signal  # type: ignore[import]
import _thread
import atexit
import contextlib
import ctypes
import dataclasses
import functools
import logging
import math
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from types import FrameType, SimpleNamespace
from typing import Any

from torch.autograd import Variable

from . import extension, interrupts

_STEP = 0.05  # Seconds between two looks at the collectives.
_WAIT_IN_PLACE = 1.0  # After that the program goes on, since the other ranks may be waiting for it.
_MAX_STALL = 5.0  # After that the handler runs, since the program may be waiting for it.
_MIN_PROGRESS = 1 << 16  # Bytes. Fewer may be another thread's small messages.
_ROOM_FOR_SIGACTION = 512


@dataclasses.dataclass
class _Held:
    """The signals that have come and wait for their handlers."""

    handlers: dict[int, Callable[[], Any]] = dataclasses.field(default_factory=dict)
    holds: int = 0
    stall: float = 0.0  # For how long the program has run while no data moved.
    bytes_moved: int = 0
    first_ctrl_c: float = 0.0
    reminding: _thread.LockType = dataclasses.field(default_factory=_thread.allocate_lock)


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
        if not _held.handlers:
            _held.stall = 0.0
        patience = 0.0 if _held.handlers else _WAIT_IN_PLACE
        _held.handlers[number] = functools.partial(self.handler, number, frame)
        _release(patience)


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
        _release(_WAIT_IN_PLACE)


def _release(patience: float) -> None:
    """Runs the handlers if that becomes safe within so many seconds, and otherwise sees to another try."""
    if not _held.handlers or _held.holds:
        return
    native = extension.load()
    try:
        if native.is_in_backward():
            Variable._execution_engine.queue_callback(functools.partial(_thread.interrupt_main, _reminder()))
        elif _await_collectives(patience):
            _run_handlers()
    finally:
        # A handler's collectives keep their place among the program's, so it runs before the next one at the latest.
        native.call_before_collectives(functools.partial(_release, math.inf) if _held.handlers else None)
        if _held.handlers and _held.reminding.acquire(blocking=False):
            with contextlib.suppress(RuntimeError):  # An exit handler cannot start a thread.
                _thread.start_new_thread(_remind, (_thread.get_ident(), _reminder()))


def _run_handlers() -> None:
    modules = {frame.f_globals.get("__name__") for frame, _ in traceback.walk_stack(sys._getframe())}
    with contextlib.ExitStack() as handlers:  # Each runs even if another raises.
        if "torch.distributed.c10d_logger" in modules:  # The call that they interrupt stays the program's last.
            handlers.callback(extension.load().keep_last_calls())
        due, _held.handlers = _held.handlers, {}
        for handler in reversed(due.values()):
            handlers.callback(handler)


def _await_collectives(patience: float) -> bool:
    native, end = extension.load(), time.monotonic() + patience
    try:
        _held.holds += 1
        while not native.main_threads_collectives_finish_within(min(patience, _STEP)):
            if abs((moved := native.bytes_moved()) - _held.bytes_moved) >= _MIN_PROGRESS:
                _held.stall, _held.bytes_moved = 0.0, moved
            _held.stall += min(patience, _STEP)
            if _held.stall > _MAX_STALL:
                text = "taketurns: a signal handler runs beside a collective that has stalled; its tensors may change"
                logging.getLogger(__package__).warning(text)
                break
            if time.monotonic() >= end:
                return False
        return True
    finally:
        _held.holds -= 1


def _try_again(*_: Any) -> None:
    if not extension.load().is_in_backward() and not _held.holds:
        _held.stall += _STEP  # All the reminders that come during one wait count as one.
    _release(0.0)


@functools.cache
def _reminder() -> Any:
    """A signal of our own. To send the held one again would repeat it for asyncio and faulthandler."""
    number = next(each for each in range(signal.SIGRTMAX - 1, 0, -1) if signal.getsignal(each) is signal.SIG_DFL)
    _signal.signal(number, _try_again)
    return number


def _remind(main_thread: int, reminder: int) -> None:
    while True:
        time.sleep(_STEP)
        if _held.handlers:
            signal.pthread_kill(main_thread, reminder)
            continue
        _held.reminding.release()
        if not (_held.handlers and _held.reminding.acquire(blocking=False)):  # One may have come just now.
            return


def _wrapped(handler: Any) -> Any:
    is_the_programs = callable(handler) and handler is not signal.default_int_handler and handler is not _try_again
    return _Wrapper(handler) if is_the_programs and not isinstance(handler, _Wrapper) else handler


def _unwrapped(handler: Any) -> Any:
    return handler.handler if isinstance(handler, _Wrapper) else handler


@functools.cache
def _wrap_later_handlers() -> None:
    """The module `signal` passes its calls on to `_signal`, so this reaches those who have imported them by name."""
    functions = vars(signal)["_signal"] = SimpleNamespace(**vars(_signal))
    functions.signal = lambda number, handler: _unwrapped(_signal.signal(number, _wrapped(handler)))
    functions.getsignal = lambda number: _unwrapped(_signal.getsignal(number))
    atexit.register(_release, math.inf)
    os.register_at_fork(after_in_child=lambda: vars(_held).update(vars(_Held(holds=_held.holds))))


def install() -> None:
    _wrap_later_handlers()
    if threading.current_thread() is not threading.main_thread():
        return  # No other may replace a handler.
    for number in _signal.valid_signals():
        if (wrapper := _wrapped(handler := _signal.getsignal(number))) is not handler:
            # signal() alone would reset the signal's flags, and a native handler such as faulthandler's.
            sigaction = ctypes.CDLL(None).sigaction
            sigaction(number, None, action := ctypes.create_string_buffer(_ROOM_FOR_SIGACTION))
            try:
                _signal.signal(number, wrapper)
            finally:
                sigaction(number, action, None)
