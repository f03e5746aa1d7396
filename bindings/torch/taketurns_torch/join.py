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
from torch.distributed import DistBackendError

from . import callbacks, exiting, extension, interrupts, network, shims
from .keys import KeyAgreement, KeyFile
from .lookup import native_group
from .options import Options
from .rendezvous import Rendezvous, different_groups
from .watching import watched

_GROUP_SETTINGS = ("silence", "trust_closed_ports")
_MAX_LISTED = 8


@dataclasses.dataclass
class _Job:
    """What later groups take over from the default group, so that they can share its endpoint."""

    options: Options = Options()
    key: str | None = None
    all_have_key: bool = False
    key_files: dict[str, KeyFile] = dataclasses.field(default_factory=dict)
    warnings: set[str] = dataclasses.field(default_factory=set)

    def read_key(self, path: str) -> str:
        return self.key_files.setdefault(path, KeyFile(path)).read()

    def warn_once(self, text: str) -> None:
        if text not in self.warnings:
            self.warnings.add(text)
            warnings.warn(f"taketurns: {text}", stacklevel=1)


_job = _Job()


def _describe(job_ranks: list[int]) -> str:
    """Every rank gets every other's description, so it is short. Different lists have different ones."""
    if job_ranks == list(range(len(job_ranks))):
        return f"ranks 0 to {len(job_ranks) - 1}"
    if len(job_ranks) <= _MAX_LISTED:
        return f"ranks {job_ranks}"
    digest = hashlib.sha256(str(job_ranks).encode()).hexdigest()[:16]
    return f"{len(job_ranks)} ranks that begin with {job_ranks[:_MAX_LISTED]} (digest {digest})"


def _check_same_ranks(own: str, cards: list[Any]) -> None:
    """PyTorch names a group by the count of a process's calls, so different groups can meet under one name."""
    for card in cards:
        if card.get("ranks", own) != own:
            raise different_groups(own, card["ranks"])


def join(request: Any, options: Options | None) -> Any:
    """Returns the backend for PyTorch's `request`, once every rank has been reached."""
    global _job
    is_subgroup = bool(request.global_ranks_in_group)
    # A group with no global ranks beside a default group has a store and members of its own, as a trainer's link to an
    # inference engine does.
    job = _job if is_subgroup else _Job(options or Options())
    if not is_subgroup and not torch.distributed.is_initialized():
        _job = job
    settings = (options or Options()).over(job.options).texts()
    key_file, interface = settings.pop("key_file", None), settings.pop("interface", None)
    group_settings = {name: settings.pop(name) for name in _GROUP_SETTINGS if name in settings}

    native = extension.load()
    exiting.leave_with_this_worker(native)
    interrupts.watch()
    callbacks.install()
    shims.install()
    rank, timeout = request.group_rank, request.timeout.total_seconds()
    job_ranks = list(request.global_ranks_in_group or range(request.group_size))
    keys = KeyAgreement(job.read_key(key_file) if key_file else None, job.key, job.all_have_key)
    offer = network.offer_interface(interface) if interface else network.offer_toward_store(request.store)
    machine = socket.gethostname()

    world = native_group() if is_subgroup else None

    def check_alive() -> None:
        if world is not None and (loss := world.loss_among(job_ranks)):
            raise DistBackendError(f"taketurns: {loss}")

    rendezvous = Rendezvous(request.store, rank, job_ranks, timeout, check_alive)
    description = _describe(job_ranks)
    cards, wrapped_keys = rendezvous.exchange(
        {"addresses": offer, "machine": machine, "key": keys.offer(), "ranks": description},
        answer=lambda cards: keys.answer([card["key"] for card in cards]),
    )
    _check_same_ranks(description, cards)
    key = keys.conclude([card["key"] for card in cards], wrapped_keys[rank], job_ranks)
    if not key_file:
        job.key = job.key or key
        job.all_have_key |= not is_subgroup
    others = sorted({card["machine"] for card in cards} - {machine})
    offers = {job_rank: network.Offer(*card["addresses"]) for job_rank, card in zip(job_ranks, cards, strict=True)}
    host = network.settle_address(offer, offers, others)
    if host == network.LOOPBACK == offer.hosts[0] and others and not interface:
        # No error, since containers with different names can share a network.
        first, second = sorted([machine, others[0]])
        job.warn_once(
            f"the ranks listen on loopback, but are on both {first} and {second}. "
            "If joining fails, set TAKETURNS_INTERFACE."
        )
    local_ranks = sum(card["machine"] == machine for card in cards)
    local_ranks = max(local_ranks, int(os.environ.get("LOCAL_WORLD_SIZE") or 1))

    endpoint = native.share_endpoint(key, network.with_port(host, 0), settings, local_ranks)
    addresses, _ = rendezvous.exchange([host, endpoint.port])
    members = [network.with_port(network.as_seen_from(host, peer), port) for peer, port in addresses]
    carrier = native.join(
        request.group_id, endpoint, rendezvous.name, rank, members, job_ranks, timeout, group_settings
    )
    backend = _resolve_process_group(carrier.name)._get_backend(torch.device("cpu"))
    group = native.group_named(request.group_id)
    # A new group cannot tell a dead rank from a firewall until it has joined, but the default group can.
    watched(backend.barrier().wait, check_alive, lambda error: group.abort(str(error) or "it was interrupted"))
    if not is_subgroup and rank < 2:  # One of the two is right, unless both are claimed twice.
        rendezvous.claims.guard(rendezvous.name, group)
    is_first_on_machine = all(card["machine"] != machine for card in cards[:rank])
    if is_first_on_machine and host != network.LOOPBACK and not is_subgroup:
        for text in endpoint.statistics()["warnings"]:
            job.warn_once(text)
    return backend
