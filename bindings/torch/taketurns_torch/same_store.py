"""Refuses ranks that have not come through one store.

Whoever can write to the stores of two jobs can copy entries between them, and the jobs may have one key. But each rank
knows by itself where it has reached its store, and says so under that key.
"""

from __future__ import annotations

import time
from collections.abc import Callable
from typing import Any

from . import network
from .public_addresses import TIME_TO_FIND_THE_HUB, Place

_REFUSAL = "taketurns: the ranks may be of different jobs, since"


def check_ports(places: list[Place]) -> None:
    ports = {place.store_port: place.rank for place in reversed(places) if place.store_port}
    if len(ports) > 1:
        sources = (f"rank {rank} has reached its store at port {port}" for port, rank in sorted(ports.items())[:2])
        raise ValueError(f"{_REFUSAL} {', and '.join(sources)}. If that port is forwarded, keep its number")


def check_hosts(
    endpoint: Any,
    own: Place,
    places: list[Place],
    publics: list[str | None],
    hubs_sources: list[str],
    exchange: Callable[[Any], list[Any]],
    patience: float,
) -> None:
    """A rank must have reached the store at an address of the rank that has it, or find that rank there."""
    hub, public = next((pair for pair in zip(places, publics, strict=True) if pair[0].store_hosts), (None, None))
    if hub is None:
        return
    known = [*hub.store_hosts, *hubs_sources, *([public] if public else [])]
    doubtful = [place for place in places if place.store and not network.is_among(place.store, known)]
    if not doubtful:
        return
    is_proven = own not in doubtful or _finds(endpoint, hub, _ways_to(hub, known, own), patience)
    for place, has_proof in zip(places, exchange(is_proven), strict=True):
        if not has_proof:
            raise ValueError(
                f"{_REFUSAL} rank {place.rank} has reached its store at {place.store}, but rank {hub.rank} has its "
                "store on its own host and does not answer there. If that address leads to its host, open the job's "
                "ports there, or state it in that host's TAKETURNS_ADDRESS"
            )


def _ways_to(hub: Place, known: list[str], own: Place) -> list[str]:
    """A cloud's host does not know its public address, and often only the store's port is open there."""
    assert own.store
    of_its_family = [host for host in known if network.kind_of(host) == network.kind_of(own.store)]
    may_be_its_public = not network.is_private(own.store) and all(map(network.is_private, of_its_family))
    return [network.with_port(own.store, hub.port), *(hub.addresses(own) if may_be_its_public else [])]


def _finds(endpoint: Any, hub: Place, addresses: list[str], patience: float) -> bool:
    end = time.monotonic() + patience
    while not endpoint.locate(hub.name, addresses, TIME_TO_FIND_THE_HUB):
        if time.monotonic() > end:
            return False
    return True
