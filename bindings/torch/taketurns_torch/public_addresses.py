"""Finds the addresses that ranks have outside their sites, which in a cloud are on none of their interfaces.

One rank of each host asks the store's host where its question came from. That shows the public addresses of the store's
host and of all distant ones. The store's neighbours then ask a distant host.
"""

from __future__ import annotations

import contextlib
import os
import socket
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NamedTuple

from torch.distributed import DistBackendError

from . import network

_TIME_WITHIN_A_SITE = 0.5
TIME_TO_FIND_THE_HUB = 3.0
_TIME_FOR_ANOTHER = 1.0  # It may be behind NAT that lets nothing in.
_MAX_OTHERS = 3


class Place(NamedTuple):
    """What a rank tells the others once it listens."""

    rank: int  # In the job.
    name: str  # Its endpoint answers to this.
    machine: str  # From machine().
    host: str
    port: int
    others: list[str]  # The addresses of its further NICs.
    public: str | None  # If that is stated, or known from an earlier group.
    store: str | None  # The address at which it has reached the store.
    store_port: int | None
    store_hosts: list[str]  # All the addresses of its machine, if the store is there.

    def host_key(self) -> tuple[str, str, str | None]:
        return self.machine, self.host, self.public

    def addresses(self, asker: Place) -> list[str]:
        return [network.with_port(network.as_seen_from(asker.host, self.host), self.port), *self.others]


def machine() -> str:
    """Clouds name a host after its private address, so two sites can have both in common."""
    text = socket.gethostname()
    with contextlib.suppress(OSError):
        text += f" {Path('/proc/sys/kernel/random/boot_id').read_text()} {os.readlink('/proc/thread-self/ns/net')}"
    return text


def find(
    endpoint: Any, own: Place, places: list[Place], exchange: Callable[[Any], list[Any]], silence: float
) -> tuple[list[str | None], list[str]]:
    """Returns each rank's public address, if it has one. It adds where the hub dials from, if that only dials out."""
    first_on = {place.host_key(): place for place in reversed(places)}
    leaders = [place for place in places if first_on[place.host_key()] is place]
    public = {leader.name: leader.public for leader in leaders}
    if len(leaders) == 1 or all(public.values()):
        return [place.public for place in places], []
    hub = next((leader for leader in leaders if leader.store_hosts), leaders[0])

    distant = []
    found, hubs_sources = _search_for(hub, endpoint, own, places, leaders, exchange, silence)
    for place, (reached, seen) in found:
        if reached or seen:
            distant.append(place)
            public[hub.name] = public[hub.name] or reached
            public[place.name] = public[place.name] or seen

    unseen = [leader.name for leader in leaders if not public[leader.name] and leader not in distant]
    if distant and unseen:
        mirrors = list({public[place.name] or place.host: place for place in distant}.items())[:_MAX_OTHERS]
        if address := public[hub.name]:  # Clouds pass traffic between a site's public addresses through their gateways.
            mirrors.append((address, hub))
        seen_as = _ask_any(endpoint, mirrors) if own.name in unseen else None
        public |= {place.name: seen for place, seen in zip(places, exchange(seen_as), strict=True) if seen}
    return [public[first_on[place.host_key()].name] for place in places], hubs_sources


def _search_for(
    hub: Place,
    endpoint: Any,
    own: Place,
    places: list[Place],
    leaders: list[Place],
    exchange: Callable[[Any], list[Any]],
    silence: float,
) -> tuple[list[tuple[Place, list[str | None]]], list[str]]:
    """Returns what _ask_the_hub() has given each leader that has found it, and where the others have seen its dials.

    No answer may mean a pause or a cut, so the rest try again. That ends if the hub shows that it can only dial out.
    """
    found: list[tuple[Place, list[str | None]]] = []
    missing, began, rounds = [leader for leader in leaders if leader is not hub], time.monotonic(), 0
    while True:
        mine: Any = None
        if own == hub:
            is_late = rounds > 0 and time.monotonic() - began > silence
            dialled = missing[:_MAX_OTHERS] if rounds else []
            mine = [(each.rank, seen) for each in dialled if (seen := _seen_by(endpoint, own, each))], is_late
        elif own in missing:
            mine = _ask_the_hub(endpoint, own, hub)
        answers = {place.rank: answer for place, answer in zip(places, exchange(mine), strict=True)}
        found += [(each, answers[each.rank]) for each in missing if answers[each.rank]]
        missing, (reaches, is_late) = [each for each in missing if not answers[each.rank]], answers[hub.rank]
        sources = [seen for rank, seen in reaches if not answers[rank]]
        if sources or not missing:
            return sorted(found), sources
        if is_late:
            first, second = (f"rank {each.rank} at {each.addresses(each)[0]}" for each in (missing[0], hub))
            raise DistBackendError(
                f"taketurns: {first} and {second} have not reached each other within {silence:g} s. A firewall may "
                "block UDP between them, or they may need TAKETURNS_INTERFACE or TAKETURNS_ADDRESS"
            )
        rounds += 1


def _ask_the_hub(endpoint: Any, own: Place, hub: Place) -> list[str | None] | None:
    """Returns the public addresses that the answer shows: the hub's, and this host's."""
    inside = hub.addresses(own)
    hosts = [host for host in (hub.public, own.store) if host and network.is_remote(host)]
    outside = [network.with_port(host, hub.port) for host in hosts]
    # The store may be on a network that the job is to keep off.
    found = endpoint.locate(hub.name, inside, _TIME_WITHIN_A_SITE)
    if found := found or endpoint.locate(hub.name, list(dict.fromkeys(inside + outside)), TIME_TO_FIND_THE_HUB):
        return [None if found[0] in inside else network.host_in(found[0]), _if_translated(found[1])]
    return None


def _seen_by(endpoint: Any, own: Place, other: Place) -> str | None:
    outside = [network.with_port(other.public, other.port)] if other.public else []
    found = endpoint.locate(other.name, other.addresses(own) + outside, _TIME_FOR_ANOTHER)
    return network.host_in(found[1]) if found else None


def _ask_any(endpoint: Any, mirrors: Iterable[tuple[str, Place]]) -> str | None:
    for host, place in mirrors:
        if found := endpoint.locate(place.name, [network.with_port(host, place.port)], _TIME_FOR_ANOTHER):
            return _if_translated(found[1])
    return None


def _if_translated(seen_as: str) -> str | None:
    host = network.host_in(seen_as)
    return host if network.is_remote(host) else None
