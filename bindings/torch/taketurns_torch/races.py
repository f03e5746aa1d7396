"""Refuses the races between a DDP hook's callbacks and the backward pass that no label would show.

Messages and Gloo's collectives are paired by their order alone. Each such order is a channel: a group, or a group's
peer, direction and tag. From a callback's attachment to the wait for it, the two sides must not share a channel.
"""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import torch

from . import NAME, extension, named_groups, turns

_Envelope = tuple[bool, int, int]  # Whether it is a send, its peer and its tag.
_Channel = tuple[str, _Envelope | None]
_ANY_PEER, _SOME_PEER = -1, -2
_MAX_CHANNELS = 4096  # A program may take new tags in each step.
_PATIENCE = 5.0  # Seconds.
_lock = threading.RLock()
_models_so_far: collections.Counter[weakref.ref[Any] | None] = collections.Counter()  # By the default group.


class _Channels(set[_Channel]):
    """A receive from any peer shares its channel with those from each peer."""

    def note(self, channel: _Channel) -> None:
        self.update([channel, _with_peer(channel, _SOME_PEER)])

    def meets(self, channel: _Channel) -> bool:
        other = _SOME_PEER if channel[1] and channel[1][1] == _ANY_PEER else _ANY_PEER
        return channel in self or _with_peer(channel, other) in self


def _with_peer(channel: _Channel, peer: int) -> _Channel:
    group, message = channel
    return group, message and (message[0], peer, message[2])


class Model:
    """What one model's hook and its callbacks have used."""

    def __init__(self, group_name: Callable[[], str]) -> None:
        self.sequence = turns.Sequence(group_name, before_calls=_before_a_call)
        world = (group := torch.distributed.group.WORLD) and weakref.ref(group)
        _models_so_far[world] += 1  # A newcomer counts alike, since it comes with a new default group.
        self.number = _models_so_far[world]
        self.unfinished: weakref.WeakSet[Attachment] = weakref.WeakSet()
        self.attachments: collections.Counter[str] = collections.Counter()  # By the function's name.
        self.of_callbacks = _Channels()
        self.used_at_once: dict[str, _Channels] = {}  # By the function's name. It may run later another time.
        self.of_this_pass = _Channels()
        self.beside_callbacks = _Channels()  # Those that any pass has used while a callback was outstanding.
        self.failure: str | None = None
        self.has_new_channel = False  # In this pass, on either side.
        self.has_waited_in_vain = False

    @contextlib.contextmanager
    def running_its_hook(self, begins_a_pass: bool) -> Iterator[None]:
        if begins_a_pass:
            self.of_this_pass, self.failure, self.has_new_channel = _Channels(), None, False
            self._limit_memory()
        with _lock:
            _this_thread.models.add(self)
        if self.sequence.turns:
            self.sequence.serve_this_thread()
        outer, _this_thread.hook = _this_thread.hook, self
        try:
            extension.load().call_before_calls(_before_a_call)
            yield
        finally:
            _this_thread.hook = outer

    def _limit_memory(self) -> None:
        """Earlier passes only let a race raise sooner. The next is then like the first, unless a callback is left."""
        with _lock:
            for channels in (self.of_callbacks, self.beside_callbacks, *self.used_at_once.values()):
                if len(channels) > _MAX_CHANNELS and not self.unfinished:
                    channels.clear()

    def end_pass(self) -> None:
        """The program may never look at the error of a race, although the other side has got wrong data."""
        self.sequence.finish()
        if self.failure:
            raise torch.distributed.DistBackendError(self.failure)

    def is_ours(self) -> bool:
        name, stream = self.sequence.group_name(), self.sequence.stream
        return named_groups.is_ours_for(name, stream.device) if stream else named_groups.ours(name) is not None

    def has_turns(self) -> bool:
        return any(not turn.is_cancelled for turn in list(self.sequence.turns))


@dataclasses.dataclass(eq=False)
class Attachment:
    """A callback that a hook has attached, or that one of those has."""

    model: Model
    label: str  # It is the same on every rank.
    number: int  # It grows with each of the hook's own.
    models: weakref.WeakSet[Model]  # All that the hook's thread trains.
    hooks_thread: int
    overtaken: _Channels  # Those that another side has used since the attachment.
    used: _Channels = dataclasses.field(default_factory=_Channels)
    thread: int | None = None  # The one that runs it.
    stream: torch.Stream | None = None  # The hook's.

    @property
    def function(self) -> str:
        return self.label.partition(" #")[0]

    def run(self, callback: Callable[[Any], Any], future: Any) -> Any:
        outer, _this_thread.callback, self.thread = _this_thread.callback, self, threading.get_ident()
        try:
            extension.load().call_before_calls(_before_a_call)
            return callback(future)
        finally:
            _this_thread.callback = outer
            with _lock:
                self.model.unfinished.discard(self)


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.models: weakref.WeakSet[Model] = weakref.WeakSet()
        self.hook: Model | None = None
        self.callback: Attachment | None = None


_this_thread = _ThreadState()


def current_sequence() -> turns.Sequence | None:
    """None outside a hook."""
    return model.sequence if (model := _this_thread.hook) else None


def attach(name: str, follows_ours: bool) -> Attachment | None:
    """None outside hooks and their callbacks, and if neither the model nor the future belongs to this backend."""
    if parent := _this_thread.callback:
        label, overtaken = f"{parent.label.partition('/')[0]}/{name}", _Channels(parent.overtaken)
        made = Attachment(parent.model, label, parent.number, parent.models, parent.hooks_thread, overtaken)
        made.stream = parent.stream
    elif (model := _this_thread.hook) and (follows_ours or model.is_ours()):
        model.attachments[name] += 1
        label = f"{name} #{model.attachments[name]} of model {model.number}"
        made = Attachment(model, label, turns.next_number(), _this_thread.models, threading.get_ident(), _Channels())
        made.stream = model.sequence.stream
    else:
        return None
    with _lock:
        made.model.unfinished.add(made)
    return made


def _before_a_call(group: str, backend: str, message: _Envelope | None) -> None:
    callback, channel = _this_thread.callback, (group, message)
    is_in_a_pass = _this_thread.hook or torch._C._current_graph_task_id() >= 0
    if not (callback or is_in_a_pass or turns.is_in_a_turn() or any(map(Model.has_turns, _this_thread.models))):
        extension.load().call_before_calls(None)  # So that calls between the passes need no GIL.
    elif backend == NAME and not message:
        turns.before_a_collective(group)
    elif callback and callback.hooks_thread != threading.get_ident():
        _note(channel, callback, callback.models, is_the_pass=False)
        if message and (callback.model.of_this_pass.meets(channel) or callback.model.beside_callbacks.meets(channel)):
            turns.stop(group)  # Or another rank's pass could take the message before either has seen the race.
    else:  # A callback that runs on the hook's thread is part of the pass.
        _note(channel, callback, _this_thread.models, is_the_pass=True)
    if callback and backend == "gloo" and not message:
        _meet_the_other_ranks(callback, group)


def after_a_wait() -> None:
    """A message from the other side of another rank may be meant for that side here, which has yet to ask for it.

    So where a channel is new, this gives that side time to show the race before the program sees the message.
    """
    callback, are_from_callbacks = _this_thread.callback, extension.load().labels_received()
    if not (model := callback.model if callback else _this_thread.hook) or not model.has_new_channel:
        return
    if all(is_from_one == bool(callback) for is_from_one in are_from_callbacks):
        return
    end = time.monotonic() + _PATIENCE
    with turns.waiting_for_the_group():
        while (turns.is_beside_the_pass() if callback else model.unfinished) and not model.failure:
            model.has_waited_in_vain |= time.monotonic() > end
            if model.has_waited_in_vain:
                return
            time.sleep(0.001)
    if model.failure:
        raise torch.distributed.DistBackendError(model.failure)


def _meet_the_other_ranks(callback: Attachment, group: str) -> None:
    """On another rank, the pass may have taken this call's place before the callback there could see the race."""
    text = f"the callback {callback.label} of a DDP hook makes a collective in a Gloo group, but not on every rank"
    try:
        if named_groups.agree(group, callback.label):
            return
    except RuntimeError as error:
        text += f", or one has failed: {error}"
    raise _failure(callback, group, text)


def _note(channel: _Channel, callback: Attachment | None, models: weakref.WeakSet[Model], is_the_pass: bool) -> None:
    races, thread = False, threading.get_ident()
    with _lock:
        for model in models:
            others = [each for each in model.unfinished if each.thread != thread]
            if callback and not is_the_pass and model is callback.model:
                races |= callback.overtaken.meets(channel) or any(each.used.meets(channel) for each in others)
                callback.used.note(channel)
                model.has_new_channel |= channel not in model.of_callbacks
                model.of_callbacks.note(channel)
                others = [each for each in others if each.number < callback.number]  # Not all run in turns.
            elif others or model.has_turns():
                earlier_uses = [model.used_at_once.get(each.function) for each in others]
                races |= any(each and each.meets(channel) for each in [model.of_callbacks, *earlier_uses])
                model.has_new_channel |= channel not in model.beside_callbacks
                model.beside_callbacks.note(channel)
            elif not callback:
                model.of_this_pass.note(channel)
            for each in others:
                each.overtaken.note(channel)
        if callback and is_the_pass:
            callback.model.used_at_once.setdefault(callback.function, _Channels()).note(channel)
    if races:
        raise _failure(callback, channel[0], _describe_race(channel[1]))


def _describe_race(message: _Envelope | None) -> str:
    calls, remedy = "collectives in one group of another backend", "group"
    if message:
        peer = "any rank" if message[1] == _ANY_PEER else f"rank {message[1]}"
        calls, remedy = f"{'sends to' if message[0] else 'receives from'} {peer} with the tag {message[2]}", "tag"
    return (
        f"a callback of a DDP hook races with the backward pass or with another callback, since both make {calls}. "
        f"Give the callback a {remedy} of its own, or wait for its future first"
    )


def _failure(callback: Attachment | None, group: str, text: str) -> Exception:
    error = named_groups.fail(group, text)
    for model in [callback.model] if callback else _this_thread.models:
        model.failure = str(error)
    return error
