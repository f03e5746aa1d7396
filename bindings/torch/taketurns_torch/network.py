"""Chooses the address on which a rank listens."""

from __future__ import annotations

import contextlib
import enum
import functools
import ipaddress
import itertools
import os
import re
import socket
import types
from collections.abc import Callable
from typing import Any, NamedTuple

from . import extension

_BEYOND_THE_ROUTER = "198.51.100.1"  # It is reserved, so only the default route leads there.
LOOPBACK = "127.0.0.1"
_PRIVATE = ("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "fc00::/7", "169.254.0.0/16", "fe80::/10")


class Kind(enum.IntEnum):
    """Ranks can talk only through addresses of one kind. The better kinds come first."""

    IPV4 = enum.auto()
    IPV6 = enum.auto()
    LINK_LOCAL = enum.auto()


def kind_of(host: str) -> Kind:
    address = ipaddress.ip_address(host)
    return Kind.IPV4 if address.version == 4 else Kind.LINK_LOCAL if address.is_link_local else Kind.IPV6


class Offer(NamedTuple):
    """What a rank tells the others before any of them listens."""

    hosts: list[str]  # The address that it would choose, and then the others that it may.
    named: bool = False  # Whether the user chose the interface.
    store: str | None = None  # The address at which it reached the store.
    interfaces: str = ""  # Those that the rank should use all at once, with commas between them.

    def is_tentative(self) -> bool:
        """A host reaches itself by any of its addresses, so that says nothing of how others can reach it."""
        return _is_loopback(self.hosts[0]) or self.hosts[0] == self.store


def offer(interfaces: str, find_store: Callable[[], Offer], warn: Callable[[str], None]) -> Offer:
    """Without an interface of its own, a job keeps to those that its site has chosen for Gloo or NCCL."""
    if interfaces:
        return offer_interface(interfaces, "TAKETURNS_INTERFACE")
    if of_gloo := _stated("GLOO_SOCKET_IFNAME"):
        return offer_interface(of_gloo, "GLOO_SOCKET_IFNAME")
    toward_store = find_store()
    if _stated("NCCL_SOCKET_IFNAME"):
        try:
            return _offer_among(extension.load().nccl_interfaces(), toward_store)
        except ValueError as error:  # A site may set it for hosts that never run NCCL.
            warn(f"{str(error).removeprefix('taketurns: ')}. The interface that leads to the store is used instead.")
    return toward_store


def approach(interfaces: str, member: str, warn: Callable[[str], None]) -> tuple[Offer, str]:
    """Returns a newcomer's offer and the member's list of addresses, so that the first of each can talk."""
    public, sign, private = member.rpartition("=")
    addresses = sorted(private.split(","), key=lambda each: address_toward(host_in(each)) == LOOPBACK)
    for first in addresses:
        peer = host_in(first)
        own = offer(interfaces, functools.partial(offer_toward_store, types.SimpleNamespace(host=peer)), warn)
        if hosts := [host for host in own.hosts if kind_of(host) == kind_of(peer)]:
            addresses.remove(first)
            listed = ",".join([first.replace(peer, as_seen_from(hosts[0], peer)), *addresses])
            return own._replace(hosts=hosts), public + sign + listed
    raise ValueError(
        f"taketurns: this process at {own.hosts[0]} and the member at {member} have no address family in common; set "
        "TAKETURNS_INTERFACE to an interface that has one"
    )


def _stated(variable: str) -> str:
    """Gloo and NCCL both take a single character for no value."""
    value = os.environ.get(variable, "").strip()
    return value if len(value) > 1 else ""


def _offer_among(is_ipv4: dict[str, bool], toward_store: Offer) -> Offer:
    """NCCL's patterns often allow many interfaces. All are used, and one that reaches the store comes first."""
    known = extension.load().addresses_by_interface()
    hosts = [
        host
        for name, wanted in is_ipv4.items()
        for host in sorted(known[name], key=lambda host: ((kind_of(host) == Kind.IPV4) != wanted, kind_of(host)))
    ]
    first = toward_store if toward_store.hosts[0] in hosts else Offer(hosts, named=True)
    return first._replace(interfaces=extension.load().nccl_interface_list())


def offer_interface(interfaces: str, variable: str) -> Offer:
    """Takes an address, or names with commas between them, of which all that this machine has are used."""
    with contextlib.suppress(ValueError):
        return Offer([str(ipaddress.ip_address(interfaces))], named=True)
    known = extension.load().addresses_by_interface()
    for name in interfaces.split(","):
        if name.strip() in known:
            return Offer(sorted(known[name.strip()], key=kind_of), named=True, interfaces=interfaces)
    raise ValueError(
        f"taketurns: no interface {interfaces!r} ({variable}) is up and has an address; there are {', '.join(known)}"
    )


def offer_toward_store(store: Any) -> Offer:
    """The ranks can all reach the store, so its network is the best guess. A file has none, so the host name serves."""
    store = _without_prefixes(store)
    connection = hasattr(store, "port") and _connection_to(getattr(store, "host", ""), store.port)
    near, far = connection or (address_toward(getattr(store, "host", None) or socket.gethostname()), None)
    siblings = [host for hosts in extension.load().addresses_by_interface().values() if near in hosts for host in hosts]
    return Offer([near, *sorted((host for host in siblings if host != near), key=kind_of)], store=far)


def host_and_port(store: Any) -> tuple[str | None, int | None]:
    store = _without_prefixes(store)
    return getattr(store, "host", None), getattr(store, "port", None)


def _without_prefixes(store: Any) -> Any:
    while hasattr(store, "underlying_store"):
        store = store.underlying_store
    return store


def _connection_to(host: str, port: int) -> tuple[str, str] | None:
    """A name may have several addresses, or by now none. The open connection shows the one that works.

    The process may also be connected to other stores at the same port.
    """
    connections: list[tuple[str, str]] = extension.load().connections_to_port(port)
    if len(set(connections)) > 1:
        addresses = {_without_zone(address[0]) for *_, address in _resolve(host)}
        connections.sort(key=lambda ends: (_without_zone(ends[1]) not in addresses, _is_loopback(ends[1])))
    return connections[0] if connections else None


def _resolve(host: str) -> list[Any]:
    try:
        return socket.getaddrinfo(host, 9, type=socket.SOCK_DGRAM)
    except (socket.gaierror, UnicodeError):
        return []


def address_toward(host: str) -> str:
    """This machine's address on the route to `host`, or loopback if there is none. Sends nothing."""
    for family, kind, _, _, address in sorted(_resolve(host), key=lambda candidate: candidate[0] != socket.AF_INET):
        try:
            with socket.socket(family, kind) as probe:
                probe.connect(address)
                return socket.getnameinfo(probe.getsockname(), socket.NI_NUMERICHOST)[0]
        except OSError:
            continue
    return LOOPBACK


def settle_address(own: Offer, offers: dict[int, Offer], other_machines: list[str]) -> str:
    """Chooses this rank's address, once it knows every rank's offer."""
    guess = own.hosts[0]
    firm = {rank: offer.hosts for rank, offer in offers.items() if not offer.is_tentative()}
    if not own.named:
        if all(_is_loopback(offer.hosts[0]) for offer in offers.values()) and other_machines:
            # Debian gives a host's own name to loopback, but the other hosts' names still lead somewhere.
            return address_toward(other_machines[0])
        if all(offer.hosts[0] == guess for offer in offers.values()) and not _is_loopback(guess):
            return guess  # All are on one machine, but a newcomer may not be.
        if not firm:
            return LOOPBACK
    if own.named and own.is_tentative():
        return guess
    kind = _common_kind(firm)
    # The others have shown which addresses of the store's machine they can reach, unless there is NAT.
    reached = {_without_zone(offers[rank].store or "") for rank in firm}
    if not own.is_tentative():
        host = _first_of(kind, sorted(own.hosts, key=lambda host: _without_zone(host) not in reached))
        # A rank that has reached the store at a public address is outside this one's private network.
        outside = [offers[rank] for rank in firm if offers[rank].store and not is_private(str(offers[rank].store))]
        if outside and not own.named and is_private(host):
            public = address_toward(_first_of(kind, outside[0].hosts))
            return host if is_private(public) else public
        return host
    proven = [host for host in own_addresses() if _without_zone(host) in reached and kind_of(host) == kind]
    return min(proven, key=is_private) if proven else address_toward(_first_of(kind, next(iter(firm.values()))))


def reachable(own: Offer, store: Any, is_public: bool) -> Offer:
    """For a rank that sees no other's offer. Debian gives a host's own name to loopback, which others cannot reach."""
    name = getattr(_without_prefixes(store), "host", "localhost")
    if own.named or not _is_loopback(own.hosts[0]) or (name in ("localhost", LOOPBACK, "::1") and not is_public):
        return own
    hosts = [address_toward(_BEYOND_THE_ROUTER), *sorted(own_addresses(), key=kind_of)]
    return next((Offer([host]) for host in hosts if not _is_loopback(host)), own)


def interfaces_at(host: str, own: Offer) -> str:
    """The offered interfaces, unless the rank has settled on an address of another."""
    known = extension.load().addresses_by_interface()
    return own.interfaces if any(host in known.get(name.strip(), []) for name in own.interfaces.split(",")) else ""


def other_addresses(endpoint: Any, host: str) -> list[str]:
    """Where else the endpoint can be reached, so that the ranks can join although a NIC is dead."""
    addresses = [nic["address"] for nic in endpoint.statistics()["nics"]]
    others = [each for each in addresses if each not in (None, with_port(host, endpoint.port))]
    return [re.sub("%.*]", "]", each) for each in others if len(addresses) > 1]


def member(addresses: list[str], public: str | None) -> str:
    """A rank as a group lists it."""
    return (f"{with_port(public, 0).removesuffix(':0')}=" if public else "") + ",".join(addresses)


def own_addresses() -> list[str]:
    return list(itertools.chain.from_iterable(extension.load().addresses_by_interface().values()))


def is_remote(host: str) -> bool:
    """Whether the address is none of this machine's."""
    return not is_among(host, own_addresses())


def is_among(host: str, of_a_machine: list[str]) -> bool:
    return _is_loopback(host) or _without_zone(host) in map(_without_zone, of_a_machine)


def is_private(host: str) -> bool:
    """Python's own test also counts ranges that are only reserved, and leaves out that of carriers' NAT."""
    address = ipaddress.ip_address(host)
    return address.is_loopback or any(address in ipaddress.ip_network(each) for each in _PRIVATE)


def as_seen_from(own: str, peer: str) -> str:
    """A link-local address's zone names an interface of the host that uses the address, so it must be ours."""
    return "".join([_without_zone(peer), *own.partition("%")[1:]]) if "%" in peer else peer


def with_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def host_in(address: str) -> str:
    return address.rpartition(":")[0].strip("[]")


def _without_zone(host: str) -> str:
    return host.partition("%")[0]


def _is_loopback(host: str) -> bool:
    return ipaddress.ip_address(host).is_loopback


def _first_of(kind: Kind, hosts: list[str]) -> str:
    return next(host for host in hosts if kind_of(host) == kind)


def _common_kind(offers: dict[int, list[str]]) -> Kind:
    """Of those that some rank would choose for itself, the best that all ranks have."""
    kinds = {rank: {kind_of(host) for host in hosts} for rank, hosts in offers.items()}
    wanted = sorted({kind_of(hosts[0]) for hosts in offers.values()})
    for kind in wanted:
        if all(kind in own for own in kinds.values()):
            return kind
    having = next(rank for rank in kinds if wanted[0] in kinds[rank])
    lacking = next(rank for rank in kinds if wanted[0] not in kinds[rank])
    raise ValueError(
        f"taketurns: rank {having} at {offers[having][0]} and rank {lacking} at {offers[lacking][0]} have no address "
        "family in common; set TAKETURNS_INTERFACE to an interface that has one"
    )
