"""Sets up one process group: its key, its addresses and its backend."""

from __future__ import annotations

import dataclasses
import hashlib
import os
import socket
import warnings
from typing import Any

import torch
from torch._C._distributed_c10d import _resolve_process_group

from . import extension, network
from .options import Options
from .rendezvous import Rendezvous


@dataclasses.dataclass
class _Job:
    """What later groups take over from the default group, so that they can share its endpoint."""

    options: Options = Options()
    key: str | None = None


_job = _Job()


def join(request: Any, options: Options | None) -> Any:
    """Returns the backend for PyTorch's `request`, once every rank has been reached."""
    global _job
    if not request.global_ranks_in_group:
        _job = _Job(options or Options())
    settings = (options or _job.options).texts()
    key_file, interface, lanes = (settings.pop(name, None) for name in ("key_file", "interface", "lanes"))
    group_settings = {"silence": settings.pop("silence")} if "silence" in settings else {}
    if lanes and not lanes.isdecimal():
        raise ValueError(f"taketurns: the setting lanes must be a whole number, not {lanes!r}")

    native = extension.load()
    rank, timeout = request.group_rank, request.timeout.total_seconds()
    job_ranks = list(request.global_ranks_in_group or range(request.group_size))
    key = native.read_key(key_file) if key_file else _job.key or native.generate_key()
    host = network.address_of_interface(interface) if interface else network.address_toward_store(request.store)

    rendezvous = Rendezvous(request.store, rank, job_ranks, timeout)
    cards = rendezvous.exchange(
        {
            "host": host,
            "machine": socket.gethostname(),
            "key": key if rank == 0 and not key_file else None,
            "key_file": hashlib.sha256(f"taketurns key file {key}".encode()).hexdigest() if key_file else None,
        }
    )
    _check_key_files([card["key_file"] for card in cards], job_ranks)
    if not key_file:
        key = cards[0]["key"]
        _job.key = _job.key or key
    if not interface:
        host = network.settle_address(host, [card["host"] for card in cards])
        _warn_if_out_of_reach(host, sorted({card["machine"] for card in cards}))
    neighbours = sum(card["machine"] == cards[rank]["machine"] for card in cards)
    neighbours = max(neighbours, int(os.environ.get("LOCAL_WORLD_SIZE") or 1))

    endpoint = native.share_endpoint(key, network.with_port(host, 0), settings, int(lanes or 0), neighbours)
    members = rendezvous.exchange(network.with_port(host, endpoint.port))
    carrier = native.join(
        request.group_id, endpoint, rendezvous.name, rank, members, job_ranks, timeout, group_settings
    )
    backend = _resolve_process_group(carrier.name)._get_backend(torch.device("cpu"))
    backend.barrier().wait()
    return backend


def _warn_if_out_of_reach(host: str, machines: list[str]) -> None:
    # No error, since containers with different names can share a network.
    if host == network.LOOPBACK and len(machines) > 1:
        warnings.warn(
            f"taketurns: the ranks listen on loopback, but are on both {machines[0]} and {machines[1]}. "
            "If joining hangs, set TAKETURNS_INTERFACE.",
            stacklevel=1,
        )


def _check_key_files(digests: list[str | None], job_ranks: list[int]) -> None:
    for rank, digest in zip(job_ranks, digests, strict=True):
        if digest != digests[0]:
            cause = "their key files differ" if digest and digests[0] else "only one has a key file"
            raise ValueError(f"taketurns: rank {job_ranks[0]} and rank {rank} cannot talk, since {cause}")
