"""Sets up one process group: its key, its addresses and its backend."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import hashlib
import socket
import threading
import time
import warnings
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch._C._distributed_c10d import _resolve_process_group

from . import (
    callbacks,
    exiting,
    extension,
    failed_calls,
    held_signals,
    interrupts,
    loop_signals,
    network,
    objects,
    public_addresses,
    same_store,
    shims,
    untraced,
    wrappers,
)
from .keys import Keys
from .lookup import native_group
from .options import Options
from .rendezvous import Rendezvous, check_can_come, different_groups
from .watching import watched

_GROUP_SETTINGS = ("silence", "trust_closed_ports")
_MAX_LISTED = 8
_FORMAT = 1  # Of what the ranks exchange in the store. Releases up to 0.6 state none.
_TIME_TO_READ_THE_STORE = 1.0


@dataclasses.dataclass
class _Job:
    """What later groups take over from the default group, so that they can share its endpoint."""

    options: Options = Options()
    keys: Keys = dataclasses.field(default_factory=Keys)
    warnings: set[str] = dataclasses.field(default_factory=set)
    public: str | None = None  # This rank's address outside its site.
    world: Callable[[], Any] | None = None  # A weak reference to the default group, which may be another backend's.
    owner: str = ""  # Keeps apart the endpoints of ranks that are threads of one process.
    ways_to_stores: dict[tuple[Any, Any], network.Offer] = dataclasses.field(default_factory=dict)

    def find_store(self, store: Any) -> network.Offer:
        """That may need a name server, which later groups must not."""
        if (place := network.host_and_port(store)) not in self.ways_to_stores:
            self.ways_to_stores[place] = network.offer_toward_store(store)
        return self.ways_to_stores[place]

    def warn_once(self, text: str) -> None:
        if text and text not in self.warnings:
            self.warnings.add(text)
            warnings.warn(f"taketurns: {text}", stacklevel=1)


_job = _Job()
_loading = threading.RLock()  # Threads may make their first groups at once.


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


def _check_same_release(cards: dict[int, Any]) -> None:
    for rank, card in cards.items():
        if card.get("format") != _FORMAT:
            raise ValueError(
                f"taketurns: rank {rank} on {card['machine']} runs another release. Install the same one for every rank"
            )


@contextlib.contextmanager
def _leaving_the_store_to_read(rank: int) -> Iterator[None]:
    """The store may end with rank 0's process, and the others need it to learn the cause."""
    try:
        yield
    except (ValueError, torch.distributed.DistError):
        if rank == 0:
            time.sleep(_TIME_TO_READ_THE_STORE)
        raise


def _job_for(is_subgroup: bool, options: Options) -> _Job:
    global _job
    world = torch.distributed.group.WORLD
    if world is None:
        _job = _Job(options)
    elif not is_subgroup:
        # It has a store and members of its own, as a trainer's link to an inference engine does.
        return _Job(options)
    else:
        if _job.world is not None and _job.world() is not world:
            _job = _Job()
        _job.world = weakref.ref(world)
    return _job


def _split(options: Options) -> tuple[str, str, str | None, dict[str, str], dict[str, str]]:
    """Returns the key file, the interface, the public address, the endpoint's other settings and the group's."""
    settings = options.texts()
    del settings["key_file"]  # The library reads that variable.
    key_file, interface = str(options.key_file or "").strip(), settings.pop("interface")
    group_settings = {name: settings.pop(name) for name in _GROUP_SETTINGS}
    public = network.host_in(extension.load().stated_address({"address": settings.pop("address")})) or None
    if public and not network.is_remote(public):
        interface, public = interface or public, None
    return key_file, interface, public, settings, group_settings


def _load() -> Any:
    with _loading:
        native = extension.load()
        exiting.leave_with_this_worker(native)
        interrupts.watch()
        held_signals.install()
        loop_signals.install()
        callbacks.install()
        objects.install()
        failed_calls.install()
        shims.install()
        wrappers.install()
        untraced.install()
    return native


def _lone_endpoint(key: str, offer: network.Offer, settings: dict[str, str]) -> Any:
    """For a rank that must listen before it knows of any other."""
    native, host = extension.load(), offer.hosts[0]
    listen, interfaces = network.with_port(host, 0), network.interfaces_at(host, offer)
    return native.share_endpoint(key, "", listen, interfaces, settings, native.launched_local_processes() or 1)


def _choose_host(offer: network.Offer, cards: dict[int, Any], warn: Callable[[str], None] | None) -> str:
    machine = socket.gethostname()
    others = sorted({card["machine"] for card in cards.values()} - {machine})
    offers = {rank: network.Offer(*card["addresses"]) for rank, card in cards.items()}
    host = network.settle_address(offer, offers, others)
    if host == network.LOOPBACK == offer.hosts[0] and others and warn:
        # No error, since containers with different names can share a network.
        first, second = sorted([machine, others[0]])
        warn(
            f"the ranks listen on loopback, but are on both {first} and {second}. "
            "If joining fails, set TAKETURNS_INTERFACE."
        )
    return host


def backend_in(carrier: Any) -> Any:
    return _resolve_process_group(carrier.name)._get_backend(torch.device("cpu"))


def launch_nonce() -> str | None:
    return _job.keys.nonce


def public_address() -> str | None:
    return _job.public


def continue_job() -> None:
    """The default group is the next generation of the last one."""
    _job.world = weakref.ref(torch.distributed.group.WORLD)


def join_running(member: str, name: str, nonce: str, timeout: float, options: Options) -> Any:
    """Returns the carrier of a newcomer's backend, once the group that has this member has grown."""
    job = _job_for(False, options)
    native = _load()
    key_file, interface, job.public, settings, group_settings = _split(options)
    job.warn_once(job.keys.warning(key_file))
    offer, member = network.approach(interface, member, job.warn_once)
    endpoint = _lone_endpoint(job.keys.derive(key_file, nonce), offer, settings)
    return native.join_running(endpoint, member, name, timeout, {**group_settings, "address": job.public or ""})


def join(request: Any, options: Options) -> Any:
    """Returns the backend for PyTorch's `request`, once every rank has been reached."""
    return _join(request, options, _job_for(bool(request.global_ranks_in_group), options))[0]


def join_standalone(request: Any, options: Options) -> tuple[Any, list[int | None]]:
    """The same for a group that is no part of the job. It also returns each member's rank in its own default group."""
    backend, cards = _join(request, options, _Job(options, owner=request.group_id))
    return backend, [card.get("global rank") for card in cards]


def _join(request: Any, options: Options, job: _Job) -> tuple[Any, list[Any]]:
    is_subgroup = bool(request.global_ranks_in_group)
    options = options.over(job.options)
    native = _load()
    key_file, interface, public, settings, group_settings = _split(options)
    rank, timeout = request.group_rank, request.timeout.total_seconds()
    job_ranks = list(request.global_ranks_in_group or range(request.group_size))
    key_offer = job.keys.offer(key_file, is_first=rank == 0)
    job.warn_once(job.keys.warning(key_file))
    find_store = functools.partial(job.find_store, request.store)
    offer = network.offer(interface, find_store, job.warn_once)
    if getattr(request, "enable_reconfigure", False):
        # Its peers may come from any launch, so its key cannot depend on one.
        offer = network.reachable(offer, request.store, bool(public))
        endpoint = _lone_endpoint(job.keys.derive(key_file, "reconfigurable"), offer, settings)
        host = offer.hosts[0]
        addresses = [network.with_port(host, endpoint.port), *network.other_addresses(endpoint, host)]
        handle = network.member(addresses, public)
        carrier = native.unconfigured(request.group_id, endpoint, rank, len(job_ranks), handle, timeout, group_settings)
        return backend_in(carrier), []
    machine = socket.gethostname()

    world = native_group() if is_subgroup else None
    check_alive = functools.partial(check_can_come, world, job_ranks)
    rendezvous = Rendezvous(request.store, rank, job_ranks, timeout, check_alive, world, job.keys.for_claims(key_file))
    description = _describe(job_ranks)
    card = {"format": _FORMAT, "addresses": offer, "machine": machine, "key": key_offer, "ranks": description}
    if job.owner:
        card["global rank"] = torch.distributed.get_rank() if torch.distributed.is_initialized() else rank
    with contextlib.closing(native.OutsideWait(job_ranks)) if is_subgroup else contextlib.nullcontext():
        cards = rendezvous.exchange(card)
    _check_same_ranks(description, cards)
    with _leaving_the_store_to_read(rank):
        _check_same_release(cards_by_rank := dict(zip(job_ranks, cards, strict=True)))
        key = job.keys.agree(key_file, cards_by_rank, world is not None)
    exchange = functools.partial(rendezvous.exchange_sealed, key)
    host = _choose_host(offer, cards_by_rank, None if interface else job.warn_once)
    local_ranks = sum(card["machine"] == machine for card in cards)
    local_ranks = max(local_ranks, native.launched_local_processes() or 1)

    interfaces = network.interfaces_at(host, offer)
    endpoint = native.share_endpoint(key, job.owner, network.with_port(host, 0), interfaces, settings, local_ranks)
    # A subgroup needs none of the searches, since the default group has made them.
    store_at = find_store().store if world is None else None
    own = public_addresses.Place(
        job_ranks[rank],
        f"{rendezvous.name}/{rank}",
        public_addresses.machine(),
        host,
        endpoint.port,
        network.other_addresses(endpoint, host),
        None if host == network.LOOPBACK else public or job.public,
        store_at,
        network.host_and_port(request.store)[1],
        network.own_addresses() if store_at and not network.is_remote(store_at) else [],
    )
    endpoint.answer_to(own.name)
    places = [public_addresses.Place(*entry) for entry in exchange(own)]
    publics = [place.public for place in places]
    if world is None:
        silence = min(native.silence_in(group_settings), timeout)
        with _leaving_the_store_to_read(rank):
            same_store.check_ports(places)
            publics, hubs_sources = public_addresses.find(endpoint, own, places, exchange, silence)
            same_store.check_hosts(endpoint, own, places, publics, hubs_sources, exchange, silence)
    job.public = publics[rank] or job.public
    members = [network.member(place.addresses(own), outside) for place, outside in zip(places, publics, strict=True)]
    # One of the first two ranks is right, unless both are claimed twice.
    guard = rendezvous.watch(rendezvous.claims.make_guard) if not is_subgroup and rank < 2 <= len(cards) else None
    carrier = native.join(
        request.group_id,
        endpoint,
        rendezvous.name,
        rank,
        members,
        job_ranks if is_subgroup else [],
        timeout,
        group_settings,
        options.anchor,
    )
    backend = backend_in(carrier)
    group = native.group_named(request.group_id)
    # A new group cannot tell a dead rank from a firewall until it has joined, but the default group can.
    joined = backend.barrier()
    watched(
        joined.wait,
        lambda: check_alive() if group.is_busy() else None,
        lambda error: group.abort(str(error) or "it was interrupted"),
    )
    if guard is not None:
        guard.start(rendezvous.claims.contest_key(rendezvous.name), group)
    is_first_on_machine = all(card["machine"] != machine for card in cards[:rank])
    if is_first_on_machine and any(place.host != host for place in places) and not is_subgroup:
        for text in endpoint.statistics()["warnings"]:
            job.warn_once(text)
    return backend, cards
