"""Finds the addresses that ranks have outside their sites, which in a cloud are on none of their interfaces.

One rank of each host asks the store's host where its question came from. That shows the public addresses of the store's
host and of all distant ones. The store's neighbours then ask a distant host.
"""

from __future__ import annotations

import contextlib
import os
import socket
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NamedTuple

from . import network

_TIME_WITHIN_A_SITE = 0.5
_TIME_TO_FIND_THE_HUB = 3.0
_TIME_FOR_ANOTHER = 1.0  # It may be behind NAT that lets nothing in.
_MAX_OTHERS = 3


class Place(NamedTuple):
    """What a rank tells the others once it listens."""

    name: str  # Its endpoint answers to this.
    machine: str  # From machine().
    host: str
    port: int
    others: list[str]  # The addresses of its further NICs.
    public: str | None  # If that is stated, or known from an earlier group.
    has_the_store: bool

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
    endpoint: Any, own: Place, places: list[Place], store: str | None, exchange: Callable[[Any], list[Any]]
) -> list[str | None]:
    """Returns each rank's public address, if it has one. This rank has reached the store at the address `store`."""
    first_on = {place.host_key(): place for place in reversed(places)}
    leaders = [place for place in places if first_on[place.host_key()] is place]
    public = {leader.name: leader.public for leader in leaders}
    if len(leaders) == 1 or all(public.values()):
        return [place.public for place in places]
    hub = next((leader for leader in leaders if leader.has_the_store), leaders[0])

    hubs_public = seen_as = None
    if own.name in public and own.name != hub.name:
        inside = hub.addresses(own)
        hosts = [host for host in (hub.public, store) if host and network.is_remote(host)]
        outside = [network.with_port(host, hub.port) for host in hosts]
        # The store may be on a network that the job is to keep off.
        found = endpoint.locate(hub.name, inside, _TIME_WITHIN_A_SITE)
        if found := found or endpoint.locate(hub.name, list(dict.fromkeys(inside + outside)), _TIME_TO_FIND_THE_HUB):
            hubs_public = None if found[0] in inside else network.host_in(found[0])
            seen_as = _if_translated(found[1])
    distant = []
    for place, (reached, seen) in zip(places, exchange([hubs_public, seen_as]), strict=True):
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
    return [public[first_on[place.host_key()].name] for place in places]


def _ask_any(endpoint: Any, mirrors: Iterable[tuple[str, Place]]) -> str | None:
    for host, place in mirrors:
        if found := endpoint.locate(place.name, [network.with_port(host, place.port)], _TIME_FOR_ANOTHER):
            return _if_translated(found[1])
    return None


def _if_translated(seen_as: str) -> str | None:
    host = network.host_in(seen_as)
    return host if network.is_remote(host) else None
