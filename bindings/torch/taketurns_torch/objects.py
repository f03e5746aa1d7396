"""Finishes a call on Python objects that has raised, once a change of the group shows that its data has arrived.

PyTorch makes such a call of several collectives, and unpickles after the last. So this keeps their tensors, and can run
PyTorch's function again with those in place of the collectives.
"""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import inspect
import weakref
from collections.abc import Callable
from types import FunctionType
from typing import Any

import torch
from torch.distributed import distributed_c10d as c10d
from torch.utils._pytree import tree_leaves

from . import failed_calls, held_signals
from .lookup import native_group

_CALLS = ("all_gather_object", "broadcast_object_list", "gather_object", "scatter_object_list")
_PARTS = ("all_gather", "broadcast", "gather", "scatter")


class _NeverBegunError(Exception):
    """The call had raised before it came to this part."""


@dataclasses.dataclass
class _Call:
    function: FunctionType
    arguments: dict[str, Any]  # All but the group, which this must not keep alive.
    calls_in_group: int  # As counted after its last part.
    parts: list[list[torch.Tensor]] = dataclasses.field(default_factory=list)

    def run(self, group: Any, do_part: Callable[..., None]) -> Any:
        names = self.function.__globals__ | {name: functools.partial(do_part, getattr(c10d, name)) for name in _PARTS}
        return FunctionType(self.function.__code__, names)(**self.arguments, group=group)

    def record(self, ours: Any, collective: Callable[..., None], /, *arguments: Any, **options: Any) -> None:
        try:
            collective(*arguments, **options)
        finally:
            if (calls := ours.calls()) != self.calls_in_group:
                self.parts.append(_tensors_in(arguments, options))
                self.calls_in_group = calls

    def replay(self, _: Callable[..., None], /, *arguments: Any, **options: Any) -> None:
        if not self.parts:
            raise _NeverBegunError
        for tensor, recorded in zip(_tensors_in(arguments, options), self.parts.pop(0), strict=True):
            tensor.resize_as_(recorded).copy_(recorded)  # This rank's own object may have changed since.


_raised: weakref.WeakKeyDictionary[Any, _Call] = weakref.WeakKeyDictionary()  # The last one of each group.


def _tensors_in(*arguments: Any) -> list[torch.Tensor]:
    return [leaf for leaf in tree_leaves(arguments) if isinstance(leaf, torch.Tensor)]


def finish_last_call(group: Any) -> bool:
    """Call it if the group's last collective took effect. Returns whether all of the program's call then has."""
    call = _raised.pop(group, None)
    if call is not None and call.calls_in_group == native_group(group).calls():
        try:
            call.run(group, call.replay)
        except _NeverBegunError:
            return False
    return True


def _recording(function: FunctionType) -> Callable[..., Any]:
    signature = inspect.signature(function)

    def run(*arguments: Any, **options: Any) -> Any:
        (bound := signature.bind(*arguments, **options)).apply_defaults()
        group = bound.arguments.pop("group") or c10d.GroupMember.WORLD
        if (ours := native_group(group)) is None:
            return function(*arguments, **options)
        with held_signals.hold():
            call = _Call(function, bound.arguments, ours.calls())
            try:
                return call.run(group, functools.partial(call.record, ours))
            except BaseException:
                if call.parts:
                    _raised[group] = call
                raise

    return run


def _holding_handlers(function: Callable[..., Any]) -> Callable[..., Any]:
    """A handler's own message would come between the sizes and the bytes."""
    signature = inspect.signature(function)

    def run(*arguments: Any, **options: Any) -> Any:
        group = signature.bind(*arguments, **options).arguments.get("group") or c10d.GroupMember.WORLD
        with held_signals.hold() if native_group(group) is not None else contextlib.nullcontext():
            return function(*arguments, **options)

    return run


@functools.cache
def install() -> None:
    for name in ("send_object_list", "recv_object_list"):
        failed_calls.wrap_in_place(name, _holding_handlers)
    for name in _CALLS:
        failed_calls.wrap_in_place(name, lambda function: _recording(inspect.unwrap(function)))
