"""Holds the program's signal handlers from a wait that the backend adds to a DDP hook until backward() returns.

With Gloo, that time is spent at the end of backward(), where no handler runs. One that ran between two buckets instead
would put its collectives among theirs, or would end the step on one rank alone.
"""

from __future__ import annotations

import contextlib
import ctypes
import functools
import signal
import threading
from collections.abc import Callable
from types import FrameType
from typing import Any

import torch

_Handler = Callable[[int, FrameType | None], Any]
_SIGNALS = tuple(signal.valid_signals())
_ROOM_FOR_SIGACTION = 512
_libc = ctypes.CDLL(None)


def _replace(number: int, old: _Handler, new: _Handler) -> None:
    """Keeps what signal.signal alone would reset: the signal's flags, and a native handler such as faulthandler's."""
    if signal.getsignal(number) is old:
        _libc.sigaction(number, None, action := ctypes.create_string_buffer(_ROOM_FOR_SIGACTION))
        try:
            signal.signal(number, new)
        finally:
            _libc.sigaction(number, action, None)


class _Backward:
    def __init__(self) -> None:
        self.is_holding = False
        self.restorations = contextlib.ExitStack()
        self.arrived: dict[int, Callable[[], Any]] = {}

    def hold(self, number: int, handler: _Handler) -> None:
        def note(number: int, frame: FrameType | None) -> None:
            if _current is self:
                self.arrived[number] = functools.partial(handler, number, frame)
            else:
                handler(number, frame)

        self.restorations.callback(_replace, number, note, handler)
        _replace(number, handler, note)

    def release(self) -> None:
        with contextlib.ExitStack() as handlers, self.restorations:  # Each runs even if another raises.
            for handler in reversed(self.arrived.values()):
                handlers.callback(handler)


_current: _Backward | None = None  # The main thread's outermost backward pass.


def hold() -> None:
    """It does nothing outside the main thread's backward pass. Ctrl-C with the default handler is never held."""
    if threading.current_thread() is not threading.main_thread() or _current is None or _current.is_holding:
        return
    _current.is_holding = True
    for number in _SIGNALS:
        if callable(handler := signal.getsignal(number)) and handler is not signal.default_int_handler:
            _current.hold(number, handler)


@functools.cache
def watch_backward_passes() -> None:
    original = torch.autograd._engine_run_backward

    @functools.wraps(original)
    def run_backward(*arguments: Any, **options: Any) -> Any:
        global _current
        if threading.current_thread() is not threading.main_thread() or _current is not None:
            return original(*arguments, **options)
        backward = _Backward()
        try:
            _current = backward
            return original(*arguments, **options)
        finally:
            _current = None
            backward.release()

    torch.autograd._engine_run_backward = torch.compiler.disable(run_backward, recursive=False)
