"""Holds the signal handlers of event loops. A loop runs one after its signal, when further calls may have begun."""

from __future__ import annotations

import asyncio
import functools
import gc
import inspect
import itertools
import signal
import threading
from collections.abc import Callable
from typing import Any

from . import held_signals


def _handle_signal(loop: Any, number: int) -> None:
    """This stands in for the standard loop's own method, and so serves the handlers that it has already."""

    def run() -> None:
        if (handle := loop._signal_handlers.get(number)) and not handle.cancelled():
            handle._run()

    loop.call_soon(held_signals.run_in_loop, loop, run)


def _wrap_class(kind: Any) -> None:
    """For another kind of loop, such as uvloop's, whose Python class derives from a compiled one."""
    original = kind.add_signal_handler

    @functools.wraps(original)
    def add_signal_handler(loop: Any, sig: int, callback: Callable[..., Any], *arguments: Any) -> None:
        if inspect.iscoroutinefunction(callback) or inspect.iscoroutine(callback):  # The loop refuses it.
            original(loop, sig, callback, *arguments)
        else:
            original(loop, sig, held_signals.run_in_loop, loop, functools.partial(callback, *arguments))

    if not issubclass(kind, asyncio.BaseEventLoop) and not hasattr(original, "__wrapped__"):
        kind.add_signal_handler = add_signal_handler


def _add_again(loop: Any, number: int) -> None:
    """uvloop gives no handler back, but the garbage collector knows what the loop's table and its entries hold."""
    for table in gc.get_referents(loop):
        parts = gc.get_referents(table[number]) if type(table) is dict and number in table else []
        for callback, arguments in itertools.pairwise(parts):
            if callable(callback) and not isinstance(callback, type):
                loop.add_signal_handler(number, callback, *(arguments if type(arguments) is tuple else ()))
                return


@functools.cache
def install() -> None:
    standard: Any = asyncio.SelectorEventLoop
    standard._handle_signal = _handle_signal
    base: Any = asyncio.AbstractEventLoop
    for kind in base.__subclasses__():
        _wrap_class(kind)
    base.__init_subclass__ = classmethod(_wrap_class)
    for number in signal.valid_signals():
        loop = getattr(signal.getsignal(number), "__self__", None)
        if not isinstance(loop, base) or loop.is_closed():
            continue
        if threading.current_thread() is threading.main_thread():
            _add_again(loop, number)
        else:
            loop.call_soon_threadsafe(_add_again, loop, number)
