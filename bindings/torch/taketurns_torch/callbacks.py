"""Tells the backend which callback of a future is running, and which works a wait for a future needs.

A backend sees neither, so this wraps the methods of futures. Those of other backends and of RPC are passed through
untouched.
"""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import inspect
import weakref
from collections.abc import Callable
from typing import Any

import torch
from torch._C._distributed_c10d import Work

from . import ddp_hooks, extension, held_signals

_MAX_NAME = 20  # So that a collective's label has room for the rest.


@dataclasses.dataclass(frozen=True)
class _Origin:
    """What a future waits for."""

    sources: tuple[Any, ...] = ()
    needs_only_collectives: bool = False  # So it is bound to end.


# The futures of this backend's works, and those that are derived from them or from a program's own futures.
_origins: dict[weakref.ref[Any], _Origin] = {}


def _set_origin(future: Any, origin: _Origin) -> None:
    # A WeakKeyDictionary would drop the entry in Python code, where a signal handler's exception is ignored.
    _origins[weakref.ref(future, _origins.pop)] = origin


def _origin_of(future: Any) -> _Origin | None:
    return _Origin() if isinstance(future, torch.futures.Future) else _origins.get(weakref.ref(future))


def _name_of(callback: Any) -> str:
    """It is the same in every process that runs this program."""
    function = inspect.unwrap(getattr(callback, "func", callback))
    code = getattr(function, "__code__", None)
    name, line = (code.co_name, code.co_firstlineno) if code else (type(function).__name__, 0)
    return f"{name.encode()[:_MAX_NAME].decode(errors='ignore')}:{line}"


def _noting_sources(original: Callable[..., Any]) -> Callable[..., Any]:
    # The names matter, since pybind11 knows by them that a subclass's method is calling its base.
    @functools.wraps(original)
    def get_future(self: Any) -> Any:
        future, sources = extension.load().call_noting_sources(original, self)
        if sources:
            _set_origin(future, _Origin(tuple(sources), all(source.is_collective for source in sources)))
        return future

    return get_future


def _passing_sources_on(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def collect_all(futures: Any) -> Any:
        collected = original(futures)
        if origins := [origin for origin in map(_origin_of, futures) if origin is not None]:
            sources = tuple(dict.fromkeys(source for each in origins for source in each.sources))
            is_bound_to_end = len(origins) == len(futures) and all(each.needs_only_collectives for each in origins)
            _set_origin(collected, _Origin(sources, is_bound_to_end))
        return collected

    return collect_all


def _announcing_callback(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def attach(future: Any, callback: Callable[[Any], Any]) -> Any:
        if not callable(callback) or (origin := _origin_of(future)) is None:
            return original(future, callback)
        attachment = extension.load().Callback(name := _name_of(callback), origin.sources)
        history = ddp_hooks.history_of(name, callback)
        exits: list[BaseException] = []

        def run(_: Any) -> Any:
            try:
                return attachment.run(callback, future)
            except (KeyboardInterrupt, SystemExit) as error:
                exits.append(error)
                raise
            finally:
                if history is not None:
                    history.note_run(attachment.is_local)

        if history is not None and history.may_start_collectives and origin.needs_only_collectives:
            held_signals.hold()
            with contextlib.suppress(RuntimeError):  # The callback gets the future's error.
                future.wait()
        derived = original(future, run)
        if exits:  # PyTorch would turn a Ctrl-C in a callback that runs at once into the future's error.
            raise exits.pop()
        if derived is not None:
            _set_origin(derived, origin)
        return derived

    return attach


def _awaiting_sources(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def wait(future: Any) -> Any:
        if (origin := _origin_of(future)) is None:
            return original(future)
        return extension.load().wait_for_future(original, future, origin.sources)

    return wait


@functools.cache
def install() -> None:
    for owner, name, wrap in [
        (Work, "get_future", _noting_sources),
        (torch._C, "_collect_all", _passing_sources_on),
        (torch._C.Future, "then", _announcing_callback),
        (torch._C.Future, "add_done_callback", _announcing_callback),
        (torch._C.Future, "wait", _awaiting_sources),
        (torch.distributed, "_register_comm_hook", ddp_hooks.watching_the_hook),
    ]:
        setattr(owner, name, wrap(getattr(owner, name)))
