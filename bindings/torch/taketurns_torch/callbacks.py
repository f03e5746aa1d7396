"""Tells the backend which callback of a future is running, so that the ranks pair its collectives alike.

PyTorch runs a callback on the thread that completes the future, or at once if the future is done. A backend sees
neither that a callback is attached nor that one runs, so this wraps the methods of futures. Those of other backends
and of RPC are passed through untouched.
"""

from __future__ import annotations

import functools
import zlib
from collections.abc import Callable
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch._C._distributed_c10d import Work

from . import extension

# The futures of this backend's works, and those that are derived from them or from a program's own futures.
_sources: WeakKeyDictionary[Any, Any] = WeakKeyDictionary()


def _source_of(future: Any) -> Any:
    return extension.load().Source() if isinstance(future, torch.futures.Future) else _sources.get(future)


def _code_of(callback: Any) -> int:
    """A number that is the same in every process that runs this program."""
    code = getattr(getattr(callback, "func", callback), "__code__", None)
    return zlib.crc32(f"{code.co_qualname} {code.co_firstlineno}".encode()) if code else 0


def _noting_source(original: Callable[..., Any]) -> Callable[..., Any]:
    # The names matter, since pybind11 knows by them that a subclass's method is calling its base.
    @functools.wraps(original)
    def get_future(self: Any) -> Any:
        native = extension.load()
        native.source_of_last_future()
        future = original(self)
        if (source := native.source_of_last_future()) is not None:
            _sources[future] = source
        return future

    return get_future


def _taking_a_turn(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def attach(future: Any, callback: Callable[[Any], Any]) -> Any:
        if not callable(callback) or (source := _source_of(future)) is None:
            return original(future, callback)
        turn = extension.load().Turn(source, _code_of(callback))

        def run(_: Any) -> Any:
            with turn:
                return callback(future)

        if (derived := original(future, run)) is not None:
            _sources[derived] = source
        return derived

    return attach


def _passing_source_on(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def collect_all(futures: Any) -> Any:
        collected = original(futures)
        sources = [_source_of(future) for future in futures]
        if any(source is not None for source in sources):
            is_bound_to_end = all(source is not None and source.is_collective for source in sources)
            _sources[collected] = sources[-1] if is_bound_to_end else extension.load().Source()
        return collected

    return collect_all


def _awaiting_source(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def wait(future: Any) -> Any:
        if not future.done() and (source := _source_of(future)) is not None:
            source.wait()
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
