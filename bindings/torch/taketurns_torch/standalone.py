"""Process groups that PyTorch does not list, so that a coordinator can make and drop them beside any default group."""

from __future__ import annotations

import itertools
import os
import socket
import types
import urllib.parse
from datetime import timedelta
from typing import Any

import torch
from torch.distributed import distributed_c10d as c10d

from . import NAME, unlisted
from .join import join_standalone
from .options import Options

_numbers = itertools.count()


def make_group(timeout: timedelta, options: Options, store: Any, rank: int, size: int) -> Any:
    if store is None and not hasattr(c10d.ProcessGroup, "reconfigure"):
        raise ValueError(f"taketurns: PyTorch {torch.__version__} cannot reconfigure a group, so give it a store")
    if not 0 <= rank < size:
        raise ValueError(f"taketurns: a group of {size} has no rank {rank}")
    # All replicas reach torchft's lighthouse, so its network is the best guess.
    lighthouse = urllib.parse.urlsplit(os.environ.get("TORCHFT_LIGHTHOUSE", "")).hostname
    request = types.SimpleNamespace(
        store=types.SimpleNamespace(host=lighthouse or socket.gethostname()) if store is None else store,
        enable_reconfigure=store is None,
        group_id=f"{NAME} standalone {next(_numbers)}",
        group_rank=rank,
        group_size=size,
        global_ranks_in_group=[],
        timeout=timeout,
    )
    backend, global_ranks = join_standalone(request, options)
    store = torch.distributed.HashStore() if store is None else store
    unlisted.add(group := around(backend, request.group_id, store), store, global_ranks)
    return group


def around(backend: Any, name: str, store: Any) -> Any:
    """A process group that has this backend for every device."""
    group = c10d.ProcessGroup(store, backend.rank(), backend.size())
    group._set_default_backend(c10d.ProcessGroup.BackendType.CUSTOM)
    for device in c10d.Backend.backend_capability[NAME]:
        group._register_backend(torch.device(device), c10d.ProcessGroup.BackendType.CUSTOM, backend)
    group._set_group_name(name)
    return group
