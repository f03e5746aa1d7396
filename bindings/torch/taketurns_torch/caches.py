"""PyTorch caches what it has learned of a process group, since it takes one to last as long as the process."""

from __future__ import annotations

import functools
import gc
import importlib
import sys
from typing import Any

import torch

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
    if _DTENSOR in sys.modules:
        _forget_meshes()
        _tell_generations_apart().append(successor)
    _detach_replaced_wrappers()


def _instances_of(kind: type) -> list[Any]:
    """gc.get_objects() would also hold the tuples that other threads are building, and those would then fail."""
    kinds = [kind]
    for each in kinds:
        kinds += type.__subclasses__(each)
    return [each for each in gc.get_referrers(*kinds) if issubclass(type(each), kind)]


def _remove_hooks(wrapper: Any) -> None:
    wrapper._remove_autograd_hooks()
    for handle in getattr(wrapper, "_accum_grad_hooks", ()):  # Those of the compiler's "python_reducer".
        handle.remove()
    for parameter in wrapper.module.parameters():  # One has the hook for `delay_all_reduce_named_params`.
        for key, hook in list((parameter._backward_hooks or {}).items()):
            if getattr(hook, "__self__", None) is wrapper:
                del parameter._backward_hooks[key]


@functools.cache
def _detach_replaced_wrappers() -> None:
    """A DistributedDataParallel that the program has dropped may live on in a cycle, and use its old group."""
    kind: Any = torch.nn.parallel.DistributedDataParallel
    original = kind.__init__

    @functools.wraps(original)
    def initialize(self: Any, module: Any, *arguments: Any, **options: Any) -> None:
        groups = torch.distributed.distributed_c10d._world.pg_map
        for old in _instances_of(kind):
            if hasattr(old, "reducer") and old.module is module and old.process_group not in groups:
                _remove_hooks(old)
        original(self, module, *arguments, **options)

    kind.__init__ = initialize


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
    """A new mesh equals an old one of the same shape, so a cache would hand out the old one's groups."""
    for cache in _instances_of(type(functools.cache(print))):  # Some belong to closures or to other threads.
        if str(cache.__module__).startswith(_DTENSOR):
            cache.cache_clear()
    for owner, name in [
        (torch._C, "_clear_DTensor_sharding_propagator_cache"),
        (sys.modules.get(f"{_DTENSOR}._redistribute"), "clear_redistribute_planner_cache"),
    ]:
        if clear := getattr(owner, name, None):  # Early versions have neither.
            clear()
