"""Tells the backend which callback of a future is running, so that the ranks pair its collectives alike.

PyTorch runs a callback on the thread that completes the future, or at once if the future is done. A backend sees
neither that a callback is attached nor that one runs, so this wraps the methods of futures. Those of other backends
and of RPC are passed through untouched.
"""

from __future__ import annotations

import dataclasses
import functools
import sys
import threading
import weakref
import zlib
from collections.abc import Callable
from types import FrameType
from typing import Any

import torch
from torch._C._distributed_c10d import Work

from . import extension

_STEP = 0.05  # Seconds. Counting them leaves out the time in which the process was frozen.


@dataclasses.dataclass
class _Origin:
    """What a future waits for."""

    source: Any
    parts: tuple[Any, ...]  # The sources of all the futures that it needs.
    is_derived: bool = False  # A callback must return before it is done.
    is_of_a_work: bool = False
    has_callbacks: bool = False  # It is not kept for a work's future, which may have several Python objects.


# The futures of this backend's works, and those that are derived from them or from a program's own futures.
_origins: dict[weakref.ref[Any], _Origin] = {}
_add_plain_callback = torch._C.Future.add_done_callback


def _set_origin(future: Any, origin: _Origin) -> None:
    # A WeakKeyDictionary would drop the entry in Python code, where a signal handler's exception is ignored.
    _origins[weakref.ref(future, _origins.pop)] = origin


def _origin_of(future: Any) -> _Origin | None:
    if isinstance(future, torch.futures.Future):
        return _Origin(source := extension.load().Source(), (source,))
    return _origins.get(weakref.ref(future))


def _code_of(callback: Any) -> int:
    """A number that is the same in every process that runs this program."""
    code = getattr(getattr(callback, "func", callback), "__code__", None)
    return zlib.crc32(f"{code.co_qualname} {code.co_firstlineno}".encode()) if code else 0


def _site_of(frame: FrameType | None) -> int:
    """Stands for the program's lines that led here, since PyTorch called its hook or its callback began."""
    lines = []
    while frame is not None:
        module = str(frame.f_globals.get("__name__"))
        if module != "torch.futures":
            if module.startswith("torch.") or module == __name__:
                break
            lines.append((frame.f_code.co_qualname, frame.f_lineno))
        frame = frame.f_back
    return zlib.crc32(repr(lines).encode())


def _noting_source(original: Callable[..., Any]) -> Callable[..., Any]:
    # The names matter, since pybind11 knows by them that a subclass's method is calling its base.
    @functools.wraps(original)
    def get_future(self: Any) -> Any:
        native = extension.load()
        native.source_of_last_future()
        future = original(self)
        if (source := native.source_of_last_future()) is not None:
            _set_origin(future, _Origin(source, (source,), is_of_a_work=True))
        return future

    return get_future


def _attach_through_a_gate(original: Callable[..., Any], future: Any, turn: Any, run: Callable[[Any], Any]) -> Any:
    """Attaches a future's second or later callback so that it can be run ahead of PyTorch's own order."""
    gate, lock = torch._C.Future([]), threading.RLock()

    def open_gate(_: Any = None) -> None:
        with lock:  # So the future's next callback begins only after this one, wherever that runs.
            if future.done() and not gate.done():
                gate.set_result(None)

    derived = original(gate, run)
    turn.allow_early_start(open_gate)
    _add_plain_callback(future, open_gate)
    return derived


def _taking_a_turn(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def attach(future: Any, callback: Callable[[Any], Any]) -> Any:
        if not callable(callback) or (origin := _origin_of(future)) is None:
            return original(future, callback)
        is_later = origin.source.has_callbacks if origin.is_of_a_work else origin.has_callbacks
        turn = extension.load().Turn(origin.source, _code_of(callback), _site_of(sys._getframe().f_back))

        def run(_: Any) -> Any:
            with turn:
                return callback(future)

        if is_later and origin.source.is_collective and not future.done():
            derived = _attach_through_a_gate(original, future, turn, run)
        else:
            derived = original(future, run)
        origin.has_callbacks = True
        if derived is not None:
            _set_origin(derived, _Origin(origin.source, origin.parts, is_derived=True))
        return derived

    return attach


def _passing_source_on(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def collect_all(futures: Any) -> Any:
        collected = original(futures)
        if origins := [origin for origin in map(_origin_of, futures) if origin is not None]:
            is_bound_to_end = len(origins) == len(futures) and all(each.source.is_collective for each in origins)
            source = origins[-1].source.collected() if is_bound_to_end else extension.load().Source()
            parts = tuple(dict.fromkeys(part for each in origins for part in each.parts))
            _set_origin(collected, _Origin(source, parts, any(each.is_derived for each in origins)))
        return collected

    return collect_all


def _await_in_callback(future: Any, origin: _Origin) -> None:
    """Callbacks may wait for each other, so this gives up once none has been active for the group's timeout."""
    is_done, stuck = threading.Event(), 0.0
    _add_plain_callback(future, lambda _: is_done.set())
    while not is_done.wait(_STEP) and not future.done():
        stuck = 0 if extension.load().is_any_callback_active() else stuck + _STEP
        for part in origin.parts:
            if stuck > part.timeout > 0:
                part.give_up_on_callbacks()


def _awaiting_source(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def wait(future: Any) -> Any:
        for part in origin.parts if (origin := _origin_of(future)) is not None else ():
            if not future.done():
                part.wait()
        needs_callbacks = origin is not None and origin.is_derived and origin.source.is_collective
        if needs_callbacks and not future.done() and extension.load().is_in_callback():
            extension.load().call_inactive(functools.partial(_await_in_callback, future, origin))
        return original(future)

    return wait


@functools.cache
def install() -> None:
    for owner, name, wrap in [
        (Work, "get_future", _noting_source),
        (torch._C.Future, "then", _taking_a_turn),
        (torch._C.Future, "add_done_callback", _taking_a_turn),
        (torch._C.Future, "wait", _awaiting_source),
        (torch._C, "_collect_all", _passing_source_on),
    ]:
        setattr(owner, name, wrap(getattr(owner, name)))
