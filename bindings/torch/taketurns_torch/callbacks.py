"""Tells the backend which callback of a future is running, and which works a wait for a future needs.

A backend sees neither, so this wraps the methods of futures. Any future's callback may start one of our collectives.
"""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import inspect
import threading
import weakref
from collections.abc import Callable
from typing import Any

import torch
from torch._C._distributed_c10d import Work

from . import ddp_hooks, extension, races
from .races import current_sequence
from .turns import Sequence, Turn, finish, is_in_a_turn, stream_of_this_turn, waiting_for_the_group

_MAX_NAME = 20  # So that a collective's label has room for the rest.
_add_done_callback = torch._C.Future.add_done_callback
_done = torch._C.Future.done


@dataclasses.dataclass(frozen=True)
class _Origin:
    """What a future waits for."""

    sources: tuple[Any, ...] = ()
    needs_only_collectives: bool = False  # So it is bound to end.
    works: tuple[weakref.ref[Any], ...] = ()
    turns: tuple[Turn, ...] = ()
    seen_done_by: int | None = None  # The thread that has completed it, or waited for it.
    is_collected: bool = False  # PyTorch then does not know its devices.

    def is_known_to_be_done(self) -> bool:
        """Whether this thread's own calls show that, so that it holds on every rank."""
        has_awaited_works = (
            self.needs_only_collectives and not self.turns and all(map(ddp_hooks.has_awaited, self.works))
        )
        return has_awaited_works or self.seen_done_by == threading.get_ident()

    @property
    def devices(self) -> list[str]:
        return [device for device in dict.fromkeys(source.device for source in self.sources) if device]

    def may_need(self, turn: Turn) -> bool:
        """Any callback may be the one to complete a program's own future."""
        return turn in self.turns or not self.sources

    def may_need_a_turn(self) -> bool:
        return not self.sources or not all(turn.has_ended for turn in self.turns)


# The futures of this backend's works, and those that are derived from them or from a program's own futures.
# They go by their ids, since a subclass need not be hashable.
_origins: dict[int, tuple[_Origin, weakref.ref[Any]]] = {}


def _set_origin(future: Any, origin: _Origin) -> None:
    # A WeakKeyDictionary would drop the entry in Python code, where a signal handler's exception is ignored.
    _origins[id(future)] = origin, weakref.ref(future, functools.partial(_origins.pop, id(future)))


def _origin_of(future: Any) -> _Origin | None:
    if entry := _origins.get(id(future)):
        return entry[0]
    return _Origin() if isinstance(future, torch.futures.Future) else None


def _seen_done(origin: _Origin) -> _Origin:
    return dataclasses.replace(origin, seen_done_by=threading.get_ident())


def _noting_completion(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def set_result(self: Any, result: Any) -> None:
        if not is_in_a_turn():
            _set_origin(self, _seen_done(_Origin()))
        original(self, result)

    return set_result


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
            is_bound_to_end = all(source.is_collective for source in sources)
            _set_origin(future, _Origin(tuple(sources), is_bound_to_end, (weakref.ref(self),)))
        return future

    return get_future


def _passing_sources_on(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def collect_all(futures: Any) -> Any:
        collected = original(futures)
        if origins := [origin for origin in map(_origin_of, futures) if origin is not None]:
            sources = tuple(dict.fromkeys(source for each in origins for source in each.sources))
            is_bound_to_end = len(origins) == len(futures) and all(each.needs_only_collectives for each in origins)
            works = tuple(work for each in origins for work in each.works)
            turns = tuple(turn for each in origins for turn in each.turns)
            _set_origin(collected, _Origin(sources, is_bound_to_end, works, turns, is_collected=True))
        return collected

    return collect_all


def _await_end(future: Any) -> None:
    with contextlib.suppress(Exception):  # Whoever asks next gets the future's error.
        future.wait()


def _with_kernels(origin: _Origin, stream: torch.Stream | None, callback: Callable[[Any], Any], future: Any) -> Any:
    """Runs it on a hook's stream, if that is given, and returns once its kernels have run.

    So its results are in place for every stream, whichever thread waits for it, and by whatever means.
    """
    if stream:
        outer = torch.accelerator.current_stream(stream.device)  # It follows the future, which may be the program's.
        if outer != stream and not origin.sources:
            stream.wait_stream(outer)
        torch.accelerator.set_stream(stream)
    elif not origin.is_collected:
        for device in origin.devices:
            extension.load().leave_busy_stream(device)
    try:
        return callback(future)
    finally:
        try:
            for device in {*origin.devices, *([str(stream.device)] if stream else ())}:
                extension.load().await_kernels(device, origin.sources)
        finally:
            if stream:
                torch.accelerator.set_stream(outer)


def _relay_in_turn(sequence: Sequence, future: Any, origin: _Origin, relay: Any) -> _Origin:
    """Has the sequence complete the relay once the future is done. Returns the relay's origin."""

    def pass_on() -> None:
        _await_end(future)
        relay.set_result(None)

    if origin.needs_only_collectives:
        return dataclasses.replace(origin, turns=(sequence.add(pass_on, origin.works),))

    @extension.for_pytorch
    def pass_on_from_its_completer(_: Any) -> None:
        """If a turn may have completed it before the attachment, the callback must follow that turn on every rank."""
        is_outside_turns = origin.sources or (_origin_of(future) or origin).seen_done_by or not sequence.turns
        if current_sequence() and (origin.turns or not is_outside_turns):
            sequence.add(pass_on)
        else:
            pass_on()

    # It may never be done, so it must not hold up the sequence.
    _add_done_callback(future, pass_on_from_its_completer)
    return origin


def _announcing_callback(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def attach(future: Any, callback: Callable[[Any], Any]) -> Any:
        if not callable(callback):
            return original(future, callback)
        origin = _origin_of(future)
        name, sources = _name_of(callback), origin.sources if origin else ()
        attachment, in_hook = extension.load().Callback(name, sources), races.attach(name, bool(sources))
        function = functools.partial(in_hook.run, callback) if in_hook else callback
        stream = in_hook.stream if in_hook else stream_of_this_turn()
        if origin and (stream or origin.devices):
            function = functools.partial(_with_kernels, origin, stream, function)
        known = future if origin else None  # The callback gets this very object, since its origin goes with it.
        exits: list[BaseException] = []

        @extension.for_pytorch
        def run(done: Any) -> Any:
            try:
                return attachment.run(function, known or done)
            except (KeyboardInterrupt, SystemExit) as error:
                exits.append(error)
                raise

        sequence = current_sequence()
        if sequence and sequence.stream and not in_hook:  # Its device has another backend, whose futures know it.
            sequence = None
        if origin and sequence and (origin.is_known_to_be_done() or (ddp_hooks.is_after_a_barrier() and _done(future))):
            derived, origin = original(future, run), _seen_done(origin)
        elif origin and sequence:
            derived = original(relay := torch.futures.Future(devices=origin.devices), run)
            origin = _relay_in_turn(sequence, future, origin, relay)
            if ddp_hooks.must_precede_the_next_hook(callback):
                sequence.finish()
        else:
            if origin and origin.needs_only_collectives and is_in_a_turn():
                _await_end(future)  # So that it runs within the turn.
            derived = original(future, run)
        if exits:  # PyTorch would turn a Ctrl-C in a callback that runs at once into the future's error.
            raise exits.pop()
        if origin and derived is not None:
            _set_origin(derived, origin)
        return derived

    return attach


def _awaiting_sources(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def wait(future: Any) -> Any:
        if (origin := _origin_of(future)) is None:
            return original(future)
        finish(origin.may_need)
        with contextlib.nullcontext() if origin.may_need_a_turn() else waiting_for_the_group():
            value = extension.load().wait_for_future(original, future, origin.sources)
        if current_sequence():
            _set_origin(future, _seen_done(origin))
            ddp_hooks.note_awaited(origin.works)
        return value

    return wait


def _noting_a_glance(original: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(original)
    def done(future: Any) -> bool:
        is_done, origin = bool(original(future)), _origin_of(future)
        if not is_done and origin and origin.sources:  # During a handler, it may complete only if it is asked for.
            extension.load().note_demand(origin.sources)
        if origin and current_sequence():
            if origin.turns and (is_done or ddp_hooks.is_a_wait(future)):
                finish(origin.turns.__contains__)
            if is_done:
                _set_origin(future, _seen_done(origin))
        return is_done

    return done


def _waiting_in_python(original: Callable[[Any], Any]) -> Callable[[Any], Any]:
    """torch.jit.wait() would go past the future's own method."""

    @functools.wraps(original)
    def wait(future: Any) -> Any:
        if _origin_of(future):
            _await_end(future)
        return original(future)

    return wait


@functools.cache
def install() -> None:
    for owner, name, wrap in [
        (Work, "get_future", _noting_sources),
        (torch._C, "_collect_all", _passing_sources_on),
        (torch._C, "wait", _waiting_in_python),
        (torch._C.Future, "then", _announcing_callback),
        (torch._C.Future, "add_done_callback", _announcing_callback),
        (torch._C.Future, "wait", _awaiting_sources),
        (torch._C.Future, "done", _noting_a_glance),
        (torch.futures.Future, "set_result", _noting_completion),
        (torch.distributed, "_register_comm_hook", ddp_hooks.watching_the_hook),
    ]:
        setattr(owner, name, wrap(getattr(owner, name)))
