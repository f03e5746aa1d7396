"""PyTorch caches what it has learned of a process group, since it takes one to last as long as the process."""

from __future__ import annotations

import functools
import gc
import sys

import torch

_DTENSOR = "torch.distributed.tensor"


def forget_groups() -> None:
    if "torch._dynamo" in sys.modules:  # Compiled code has ranks, sizes and the names of groups as constants.
        torch.compiler.reset()
    if _DTENSOR in sys.modules:
        _forget_meshes()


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
