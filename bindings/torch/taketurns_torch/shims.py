"""Mends the places where PyTorch counts on its own backends. Groups of other backends are passed through untouched."""

from __future__ import annotations

import contextlib
import functools
import sys
from collections.abc import Callable, Iterator
from datetime import timedelta
from typing import Any

import torch
import torch.distributed.device_mesh
from torch.distributed import distributed_c10d as c10d

from . import NAME, extension, gloo_groups, held_signals
from .lookup import backends_of, is_ours_alone, native_group


def _is_called_from(package: str) -> bool:
    """Whether the caller's caller is in that package."""
    return bool(sys._getframe(2).f_globals.get("__name__", "").startswith(f"{package}."))


def _setting_our_timeout(original: Callable[..., None]) -> Callable[..., None]:
    """torch.distributed.breakpoint() raises every group's timeout through this function."""

    @functools.wraps(original)
    def set_timeout(timeout: timedelta, group: Any = None) -> None:
        if (ours := native_group(group)) is not None:
            ours.set_timeout(timeout.total_seconds())
        if not is_ours_alone(group):
            original(timeout, group)

    return set_timeout


def _naming_a_cpu_backend(original: Callable[[Any], str]) -> Callable[[Any], str]:
    """A ShardedTensor with no local shard takes itself to be on CUDA, unless its group's backend has Gloo's name."""

    @functools.wraps(original)
    def backend_name(group: Any) -> str:
        is_ours = _is_called_from("torch.distributed._shard") and is_ours_alone(group)
        return "gloo" if is_ours else original(group)

    return backend_name


def _passing_for_gloo(original: Callable[..., Any]) -> Callable[..., Any]:
    """Under any other name, Lightning validates in inference mode, and what a model caches then cannot be trained.

    And a ShardedTensor gathers on an accelerator, which the host may lack.
    """

    @functools.wraps(original)
    def get_backend(group: Any = None) -> Any:
        if torch.compiler.is_compiling():  # It cannot trace a look at the caller.
            return original(group)
        is_lightning = _is_called_from("lightning.pytorch.loops") or _is_called_from("pytorch_lightning.loops")
        is_sharded = sys._getframe(1).f_code.co_name == "_get_preferred_device"
        return "gloo" if (name := original(group)) == NAME and (is_lightning or is_sharded) else name

    return get_backend


def _refusing_sparse_complex(original: Callable[[Any], bool]) -> Callable[[Any], bool]:
    """all_reduce() asks this before it passes on a complex tensor's real view, which alone would get new entries."""

    @functools.wraps(original)
    def supports_complex(operation: Any) -> bool:
        arguments = sys._getframe(1).f_locals
        is_sparse = getattr(arguments.get("tensor"), "is_sparse", False)
        if is_sparse and backends_of(arguments.get("group")).get(arguments["tensor"].device.type) == NAME:
            raise RuntimeError("taketurns cannot reduce a sparse tensor of complex numbers; use to_dense()")
        return original(operation)

    return supports_complex


def _batching_only_messages(original: Callable[..., Any]) -> Callable[..., Any]:
    """PyTorch's manager postpones the group's sums, even other threads' blocking ones. A batch needs none of that."""

    @contextlib.contextmanager
    def batch(group: Any, device: Any, messages: list[Any]) -> Iterator[Any]:
        for message in messages:
            extension.load().check_message(message.tensor, message.op is c10d.irecv)
        manager = c10d._CoalescingManager()
        with held_signals.hold():  # A handler's messages must not become part of it.
            group._start_coalescing(device)
            try:
                yield manager
            except BaseException:  # Nobody gets the work, and another try would lose or repeat messages.
                native_group(group).abort("a batch of messages was given up half way")
                raise
            finally:
                manager.append(group._end_coalescing(device))

    @contextlib.contextmanager
    def ending_after_an_error(group: Any, device: Any, async_ops: bool) -> Iterator[Any]:
        """PyTorch would go on collecting the group's sums, and never run them."""
        try:
            with original(group, device, async_ops) as manager:
                yield manager
        except BaseException:
            c10d._world.pg_coalesce_state.pop(group, None)
            if device:
                group._end_coalescing(device)
            raise

    @functools.wraps(original)
    def coalescing_manager(group: Any = None, device: Any = None, async_ops: bool = False) -> Any:
        if torch.compiler.is_compiling():
            return original(group, device, async_ops)
        is_anothers = device is not None and backends_of(group).get(torch.device(device).type) != NAME
        if is_anothers or native_group(group) is None:
            return original(group, device, async_ops)
        if (caller := sys._getframe(1)).f_code.co_name == "batch_isend_irecv":
            return batch(group, device, caller.f_locals["p2p_op_list"])
        return ending_after_an_error(group or c10d.GroupMember.WORLD, device, async_ops)

    return coalescing_manager


def _splitting_by_new_group(original: Callable[..., Any]) -> Callable[..., Any]:
    """In a job that is bound to a device, a mesh takes that device's backend for one that splits as NCCL does."""

    @functools.wraps(original)
    def split_group(parent_pg: Any, split_ranks: list[list[int]], **options: Any) -> Any:
        if not parent_pg.bound_device_id or backends_of(parent_pg).get(parent_pg.bound_device_id.type) != NAME:
            return original(parent_pg=parent_pg, split_ranks=split_ranks, **options)
        own = c10d.new_subgroups_by_enumeration(split_ranks, **options)[0]
        return c10d.GroupMember.NON_GROUP_MEMBER if own is None and torch.__version__ >= "2.14" else own

    return split_group


class _Batch:
    def __init__(self, works: list[Any]) -> None:
        self._works = works

    def wait(self) -> bool:
        return all(work.wait() for work in self._works)


def _joining_a_pipelines_batch(original: Callable[[list[Any]], list[Any]]) -> Callable[[list[Any]], list[Any]]:
    """Early pipelines wait only for a batch's last work, and their wrappers for debugging hide coalescing."""

    @functools.wraps(original)
    def batch_isend_irecv(p2p_op_list: list[Any]) -> list[Any]:
        works = original(p2p_op_list)
        is_ours = _is_called_from("torch.distributed.pipelining") and native_group(p2p_op_list[0].group) is not None
        return [_Batch(works)] if is_ours else works

    return batch_isend_irecv


def _reaching_our_group(original: Callable[[Any], None], action: Callable[[Any], None]) -> Callable[[Any], None]:
    """The early wrappers of TORCH_DISTRIBUTED_DEBUG=DETAIL do not pass shutdown() and abort() on."""

    @functools.wraps(original)
    def method(group: Any) -> None:
        original(group)
        if (ours := native_group(group)) is not None:
            action(ours)

    return method


@functools.cache
def install() -> None:
    c10d._set_pg_timeout = _setting_our_timeout(c10d._set_pg_timeout)
    c10d.ProcessGroup._get_backend_name = _naming_a_cpu_backend(c10d.ProcessGroup._get_backend_name)
    c10d.supports_complex = _refusing_sparse_complex(c10d.supports_complex)
    c10d._coalescing_manager = torch.distributed._coalescing_manager = _batching_only_messages(c10d._coalescing_manager)
    meshes = vars(torch.distributed.device_mesh)
    meshes["split_group"] = _splitting_by_new_group(meshes["split_group"])
    gloo_groups.install()
    torch.distributed.get_backend = _passing_for_gloo(torch.distributed.get_backend)
    if torch.__version__ < "2.9":
        torch.distributed.batch_isend_irecv = _joining_a_pipelines_batch(torch.distributed.batch_isend_irecv)
    if torch.__version__ < "2.13":
        kind = c10d.ProcessGroup
        kind.shutdown = _reaching_our_group(kind.shutdown, lambda ours: ours.leave())
        kind.abort = _reaching_our_group(kind.abort, lambda ours: ours.abort("its process group was aborted"))
