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
    config = importlib.import_module("torch.compiler.config")
    setattr(config, _TAG, getattr(config, _TAG).partition(_OUR_PART)[0] + _OUR_PART + successor)
    if "torch._dynamo" in sys.modules:  # Compiled code has ranks, sizes and the names of groups as constants.
        torch.compiler.reset()
    if _DTENSOR in sys.modules:
        _forget_meshes()
    _detach_replaced_wrappers()


@functools.cache
def _detach_replaced_wrappers() -> None:
    """A DistributedDataParallel that the program has dropped may live on in a cycle, and use its old group."""
    kind: Any = torch.nn.parallel.DistributedDataParallel
    original = kind.__init__

    @functools.wraps(original)
    def initialize(self: Any, module: Any, *arguments: Any, **options: Any) -> None:
        groups = torch.distributed.distributed_c10d._world.pg_map
        for old in gc.get_objects():
            is_of_module = issubclass(type(old), kind) and hasattr(old, "reducer") and old.module is module
            if is_of_module and old.process_group not in groups:
                old._remove_autograd_hooks()
        original(self, module, *arguments, **options)

    kind.__init__ = initialize


def _forget_meshes() -> None:
    """A new mesh equals an old one of the same shape, so a cache would hand out the old one's groups."""
    cache_type = type(functools.cache(print))
    for cache in gc.get_objects():  # Some belong to closures or to other threads.
        if type(cache) is cache_type and str(cache.__module__).startswith(_DTENSOR):
            cache.cache_clear()
    for owner, name in [
        (torch._C, "_clear_DTensor_sharding_propagator_cache"),
        (sys.modules.get(f"{_DTENSOR}._redistribute"), "clear_redistribute_planner_cache"),
    ]:
        if clear := getattr(owner, name, None):  # Early versions have neither.
            clear()
