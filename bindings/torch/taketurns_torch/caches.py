"""PyTorch caches what it has learned of a process group, since it takes one to last as long as the process."""

from __future__ import annotations

import functools
import importlib
import sys
from typing import Any

import torch

from . import wrappers

_DTENSOR = "torch.distributed.tensor"
_TAG = "cache_key_tag"
_OUR_PART = " taketurns "


def forget_groups(successor: str) -> None:
    # The compiler's cache on disk takes meshes of one shape for equal.
    config: Any = importlib.import_module("torch.compiler.config")
    tag = getattr(config, _TAG).partition(_OUR_PART)[0] + _OUR_PART + successor
    config._config[_TAG].env_value_default = tag  # Setting it in the usual way would reach only this thread.
    if getattr(config, _TAG) != tag:
        setattr(config, _TAG, tag)
    if "torch._dynamo" in sys.modules:  # Compiled code has ranks, sizes and the names of groups as constants.
        torch.compiler.reset()
    _forget_flattened_meshes()
    if _DTENSOR in sys.modules:
        _forget_meshes()
        _tell_generations_apart().append(successor)
    wrappers.note_change(successor)


def _forget_flattened_meshes() -> None:
    """Early versions keep them, for each thread, under the root mesh, which a new one of that shape equals."""
    resources = importlib.import_module("torch.distributed.device_mesh")._mesh_resources
    for name in ("root_to_flatten_mapping", "flatten_name_to_root_dims"):
        getattr(resources, name, {}).clear()


@functools.cache
def _tell_generations_apart() -> list[str]:
    """Each thread has a cache of DTensor's specs that no other can clear. Append to the result at each change.

    The meshes themselves stay equal, or a program could not copy its old tensors into new ones.
    """
    changes: list[str] = []
    mesh: Any = importlib.import_module("torch.distributed.device_mesh").DeviceMesh
    spec: Any = importlib.import_module(f"{_DTENSOR}._dtensor_spec").DTensorSpec
    original_initialize, original_equals = mesh.__init__, spec.__eq__

    @functools.wraps(original_initialize)
    def initialize(self: Any, *arguments: Any, **options: Any) -> None:
        self._taketurns_changes = len(changes)
        original_initialize(self, *arguments, **options)

    def changes_before(given: Any) -> int:
        """The compiler puts a stand-in in the mesh's place."""
        return getattr(getattr(given, "real_obj", given), "_taketurns_changes", 0)

    def equals(self: Any, other: Any) -> Any:
        is_equal = original_equals(self, other)
        if is_equal is not True or torch.compiler.is_dynamo_compiling():  # No cache is asked in traced code.
            return is_equal
        return self.mesh is other.mesh or changes_before(self.mesh) == changes_before(other.mesh)

    mesh.__init__, spec.__eq__ = initialize, equals
    return changes


def _forget_meshes() -> None:
    """A new mesh equals an old one of the same shape. Other threads' caches only keep the old ones alive."""
    modules = [module for name, module in list(sys.modules.items()) if name.startswith(_DTENSOR)]
    items = [item for module in modules for item in list(vars(module).values())]
    items += [getattr(each, "__func__", each) for kind in items if type(kind) is type for each in vars(kind).values()]
    propagator = sys.modules[_DTENSOR].DTensor._op_dispatcher.sharding_propagator
    for cache in [*items, propagator.propagate_op_sharding.cache]:
        if type(cache) is type(_tell_generations_apart) and str(cache.__module__).startswith(_DTENSOR):
            cache.cache_clear()
    for owner, name in [
        (torch._C, "_clear_DTensor_sharding_propagator_cache"),
        (sys.modules.get(f"{_DTENSOR}._redistribute"), "clear_redistribute_planner_cache"),
    ]:
        if clear := getattr(owner, name, None):  # Early versions have neither.
            clear()
