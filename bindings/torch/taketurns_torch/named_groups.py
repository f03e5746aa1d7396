"""What the backend does with a process group of any backend, which the dispatcher gives by its name."""

from __future__ import annotations

import logging
import zlib
from typing import Any

import torch
from torch.distributed import distributed_c10d as c10d

from . import NAME, gloo_groups, unlisted
from .lookup import backends_of, native_group

_TAG_OF_LABELS = 2**31 - 2


def _find(name: str) -> Any:
    names = c10d._world.pg_names
    return next((group for group in [*names, *unlisted.groups()] if names.get(group) == name), None)


def ours(name: str) -> Any:
    return None if (group := _find(name)) is None else native_group(group)


def is_ours_for(name: str, device: torch.device) -> bool:
    return (group := _find(name)) is not None and backends_of(group).get(device.type) == NAME


def _gloos(name: str) -> Any:
    if (group := _find(name)) is None or "cpu:gloo" not in c10d._world.pg_backend_config.get(group, ""):
        return None
    return getattr(backend := group._get_backend(torch.device("cpu")), "wrapped_pg", backend)


def timeout_of(name: str) -> float:
    if (group := ours(name)) is not None:
        return float(group.timeout())
    return float((c10d.default_pg_timeout if (gloo := _gloos(name)) is None else gloo.options._timeout).total_seconds())


def fail(name: str, reason: str) -> Exception:
    """Fails the group on every rank, and returns the error. It is logged, since nobody may get as far as to see it."""
    logging.getLogger(__package__).error(text := f"taketurns: {reason}")
    if (group := ours(name)) is not None:
        group.abort(reason)
    elif (gloo := _gloos(name)) is not None:
        gloo_groups.disconnect(gloo)
    error: Exception = torch.distributed.DistBackendError(text)
    return error


def agree(name: str, label: str) -> bool:
    """Whether all ranks of a Gloo group give one label. They compare by messages, which no collective can take."""
    if (gloo := _gloos(name)) is None:
        return True
    own = torch.tensor(zlib.crc32(label.encode()), device="cpu")
    theirs = own.clone()
    if gloo.rank() != 0:
        gloo.send([own], 0, _TAG_OF_LABELS).wait()
        gloo.recv([theirs], 0, _TAG_OF_LABELS).wait()
        return bool(theirs)
    is_alike = True
    for rank in range(1, gloo.size()):
        gloo.recv([theirs], rank, _TAG_OF_LABELS).wait()
        is_alike &= bool(theirs == own)
    for rank in range(1, gloo.size()):
        gloo.send([own.fill_(is_alike)], rank, _TAG_OF_LABELS).wait()
    return is_alike
