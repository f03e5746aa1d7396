"""Ends other ranks' waits for this one in Gloo's groups, which know nothing of a change."""

from __future__ import annotations

import contextlib
import functools
import os
import sys
import time
import weakref
from collections.abc import Callable
from datetime import timedelta
from typing import Any

import torch
from torch.distributed import distributed_c10d as c10d

from . import extension
from .lookup import native_group
from .rendezvous import Rendezvous

_TIME_TO_RETURN = 30.0  # Seconds. A rank that the default group has lost may only have been paused.
_TIME_TO_DELIVER = 2.0  # A call of Gloo's has ended once the kernel has its data.
_GRACE_AFTER_FAULT = 2.0
_POLL = 0.01
_UNUSED_TAG = 2**31 - 1

# Under TORCH_DISTRIBUTED_DEBUG=DETAIL, each of a group's collectives first waits in one of these.
_checkers: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()


class Connections:
    """Those that Gloo keeps for these process groups."""

    def __init__(self, groups: list[Any]) -> None:
        self._idle = [_checkers[group] for group in groups if group in _checkers]
        with_gloo = [group for group in groups if "cpu:gloo" in c10d._world.pg_backend_config.get(group, "")]
        self._idle_since: dict[Any, float | None] = dict.fromkeys(with_gloo)
        self._ranks = {group: set(c10d._world.pg_group_ranks[group]) for group in with_gloo}
        self._start = time.monotonic()

    def release(self, has_fault: bool) -> None:
        """Only a fault justifies cutting a call short."""
        while self._idle:
            disconnect(self._idle.pop())
        for group, since in list(self._idle_since.items()):
            now, is_idle = time.monotonic(), extension.load().is_done_with_gloo(group.group_name)
            self._idle_since[group] = (since or now) if is_idle else None
            if has_fault or (is_idle and now - (since or now) > _TIME_TO_DELIVER):
                del self._idle_since[group]
                disconnect(group._get_backend(torch.device("cpu")))

    def release_from_the_lost(self, survivors: set[int]) -> None:
        """A change may be over before release() is due. A frozen rank would then hold calls for Gloo's timeout."""
        for group in [group for group in self._idle_since if not self._ranks[group] <= survivors]:
            while not extension.load().is_done_with_gloo(group.group_name):
                if time.monotonic() - self._start > _GRACE_AFTER_FAULT:
                    disconnect(group._get_backend(torch.device("cpu")))
                    break
                time.sleep(_POLL)


def _connects_lazily() -> bool:
    """As PyTorch reads it."""
    return os.environ.get("TORCH_GLOO_LAZY_INIT", "").lower() in ("1", "y", "yes", "t", "true")


def disconnect(backend: Any) -> None:
    """Gloo's abort() does nothing, but a wait that times out closes all of the group's connections."""
    if _connects_lazily():
        return  # The receive would first connect to every rank, and that can abort the process.
    with contextlib.suppress(RuntimeError):
        receive = getattr(backend, "wrapped_pg", backend).recv_anysource([torch.empty(1, device="cpu")], _UNUSED_TAG)
        receive.wait(timedelta(milliseconds=1))


def _noting_the_checker(original: Callable[..., None]) -> Callable[..., None]:
    def initialize(wrapper: Any, backend: Any, checker: Any) -> None:
        original(wrapper, backend, checker)
        if (maker := sys._getframe(1).f_back) and isinstance(group := maker.f_locals.get("pg"), c10d.ProcessGroup):
            _checkers[group] = checker

    return initialize


def _was_only_silent(loss: str | None) -> bool:
    return loss is not None and "port is closed" not in loss and "has left" not in loss


def _check(world: Any, ranks: list[int], watched: list[int], end_of_patience: float) -> None:
    change, loss = world.change_among(ranks), world.loss_among(watched)
    if change or (loss and (not _was_only_silent(loss) or time.monotonic() > end_of_patience)):
        raise torch.distributed.DistBackendError(f"taketurns: {loss or change}")


def _meeting_first(original: Callable[..., None]) -> Callable[..., None]:
    """Nothing ends Gloo's own wait for the ranks of a new group, so they first meet where something does."""

    def initialize(backend: Any, *arguments: Any, **options: Any) -> None:
        maker = sys._getframe(1)
        if maker.f_code.co_name == "_create_gloo_process_group" and not options.get("enable_reconfigure"):
            maker = sys._getframe(2)  # From PyTorch 2.14 on.
        names = maker.f_locals if maker.f_code.co_name == "_new_process_group_helper" else {}
        ranks = None if _connects_lazily() else names.get("global_ranks_in_group")
        if ranks and (world := native_group()) is not None:
            # The default group cannot know whether a rank that it has given up earlier is back.
            watched = [rank for rank in ranks if not _was_only_silent(world.loss_among([rank]))]
            check = functools.partial(_check, world, ranks, watched, time.monotonic() + _TIME_TO_RETURN)
            store, timeout = c10d.PrefixStore("before Gloo", arguments[0]), names["timeout"].total_seconds()
            Rendezvous(store, arguments[1], ranks, timeout, check, world).exchange(None)
        original(backend, *arguments, **options)

    return initialize


def install() -> None:
    if c10d.is_gloo_available():
        c10d.ProcessGroupGloo.__init__ = _meeting_first(c10d.ProcessGroupGloo.__init__)
    if wrapper := getattr(c10d, "_ProcessGroupWrapper", None):
        wrapper.__init__ = _noting_the_checker(wrapper.__init__)
