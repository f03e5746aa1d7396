"""Chooses the address on which a rank listens."""

from __future__ import annotations

import enum
import ipaddress
import socket
from typing import Any

from . import extension

LOOPBACK = "127.0.0.1"


class Kind(enum.IntEnum):
    """Ranks can talk only through addresses of one kind. The better kinds come first."""

    IPV4 = enum.auto()
    IPV6 = enum.auto()
    LINK_LOCAL = enum.auto()


def kind_of(host: str) -> Kind:
    address = ipaddress.ip_address(host)
    return Kind.IPV4 if address.version == 4 else Kind.LINK_LOCAL if address.is_link_local else Kind.IPV6


def addresses_of(interfaces: str) -> list[str]:
    """Takes an address, or names with commas between them, of which the first that this machine has is used."""
    try:
        return [str(ipaddress.ip_address(interfaces))]
    except ValueError:
        pass
    known = extension.load().addresses_by_interface()
    for name in interfaces.split(","):
        if name.strip() in known:
            return sorted(known[name.strip()], key=kind_of)
    raise ValueError(f"taketurns: no interface {interfaces!r} is up and has an address; there are {', '.join(known)}")


def addresses_toward_store(store: Any) -> list[str]:
    """The ranks can all reach the store, so its network is the best guess. A file has none, so the host name serves.

    The first address is the guess, and the others are its interface's.
    """
    while hasattr(store, "underlying_store"):
        store = store.underlying_store
    # The store's name may have several addresses, or by now none. Its open connection shows the one that works.
    connected = hasattr(store, "port") and extension.load().own_address_toward_port(store.port)
    guess = connected or address_toward(getattr(store, "host", None) or socket.gethostname())
    siblings = next((hosts for hosts in extension.load().addresses_by_interface().values() if guess in hosts), [])
    return [guess, *sorted((host for host in siblings if host != guess), key=kind_of)]


def address_toward(host: str) -> str:
    """This machine's address on the route to `host`, or loopback if there is none. Sends nothing."""
    try:
        candidates = socket.getaddrinfo(host, 9, type=socket.SOCK_DGRAM)
    except (socket.gaierror, UnicodeError):
        return LOOPBACK
    for family, kind, _, _, address in sorted(candidates, key=lambda candidate: candidate[0] != socket.AF_INET):
        try:
            with socket.socket(family, kind) as probe:
                probe.connect(address)
                return socket.getnameinfo(probe.getsockname(), socket.NI_NUMERICHOST)[0]
        except OSError:
            continue
    return LOOPBACK


def settle_address(own: list[str], offers: dict[int, list[str]], other_machines: list[str], named: bool) -> str:
    """Chooses among this rank's addresses, once it knows every rank's. With `named`, the user chose the interface."""
    remote = {rank: hosts for rank, hosts in offers.items() if not _is_loopback(hosts[0])}
    if not remote:
        # Debian gives a host's own name to loopback, but the other hosts' names still lead somewhere.
        return own[0] if named else address_toward(other_machines[0]) if other_machines else LOOPBACK
    if not named and len({hosts[0] for hosts in offers.values()}) == 1:
        return LOOPBACK  # All are on one machine, so its NIC is no limit.
    kind = _common_kind(remote)
    if not _is_loopback(own[0]):
        return _first_of(kind, own)
    # On the store's machine, the store's name often means loopback.
    return own[0] if named else address_toward(_first_of(kind, next(iter(remote.values()))))


def as_seen_from(own: str, peer: str) -> str:
    """A link-local address's zone names an interface of the host that uses the address, so it must be ours."""
    return "".join([peer.partition("%")[0], *own.partition("%")[1:]]) if "%" in peer else peer


def with_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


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
