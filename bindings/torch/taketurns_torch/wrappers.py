"""Knows the instances of DistributedDataParallel, and detaches those that a change of the group has replaced."""

from __future__ import annotations

import functools
import weakref
from collections.abc import Callable
from typing import Any, NoReturn

import torch
from torch.distributed import distributed_c10d as c10d

# They go by their ids, and only their dictionaries are read, since a subclass may define any special method.
_wrappers: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
_changes: list[str] = []


def note_change(successor: str) -> None:
    _changes[:] = [successor]


def _all() -> list[Any]:
    return [wrapper for each in _wrappers.valuerefs() if (wrapper := each()) is not None]


def group_name_of(reducer: Any) -> Callable[[], str]:
    """A program can give a wrapper another group. A reducer without a wrapper is taken to use the default one."""
    owners = [weakref.ref(each) for each in _all() if vars(each).get("reducer") is reducer]

    def group_name() -> str:
        groups = [vars(wrapper)["process_group"] for each in owners if (wrapper := each()) is not None]
        return str(c10d._world.pg_names.get(groups[0] if groups else c10d.GroupMember.WORLD, ""))

    return group_name


def _parameters_of(state: dict[str, Any]) -> list[Any]:
    module = state.get("_modules", {}).get("module")
    return [*state.get("_module_parameters", ()), *(() if module is None else module.parameters())]


def _refuse(*_: Any) -> NoReturn:
    raise RuntimeError("taketurns: this DistributedDataParallel has been replaced since its process group changed")


def _detach(wrapper: Any) -> None:
    """Its constructor may have failed at any point."""
    state = vars(wrapper)
    if "reducer" in state:
        state["reducer"]._remove_autograd_hooks()
    for handle in state.get("_accum_grad_hooks", ()):  # Those of the compiler's "python_reducer".
        handle.remove()
    for parameter in _parameters_of(state):  # One has the hook for `delay_all_reduce_named_params`.
        for key, hook in list((parameter._backward_hooks or {}).items()):
            if getattr(hook, "__self__", None) is wrapper:
                del parameter._backward_hooks[key]
    torch.nn.Module.register_forward_pre_hook(wrapper, _refuse)  # It would train without summing.
    del _wrappers[id(wrapper)]


def _detach_predecessors(module: Any) -> None:
    """A wrapper that the program has dropped may live on in a cycle, and use its old group.

    That waits until its parameters get a new wrapper, since the program may give it a new group instead.
    """
    parameters = {id(each) for each in module.parameters()}
    for old in _all():
        group = vars(old).get("process_group")
        is_stale = group is not None and group not in c10d._world.pg_map
        if is_stale and not parameters.isdisjoint(map(id, _parameters_of(vars(old)))):
            _detach(old)


@functools.cache
def install() -> None:
    kind: Any = torch.nn.parallel.DistributedDataParallel
    original_initialize, original_unpickle = kind.__init__, kind.__setstate__

    @functools.wraps(original_initialize)
    def initialize(self: Any, module: Any, *arguments: Any, **options: Any) -> None:
        if _changes:
            _detach_predecessors(module)
        _wrappers[id(self)] = self
        original_initialize(self, module, *arguments, **options)

    @functools.wraps(original_unpickle)
    def unpickle(self: Any, state: Any) -> None:
        _wrappers[id(self)] = self
        original_unpickle(self, state)

    kind.__init__, kind.__setstate__ = initialize, unpickle
