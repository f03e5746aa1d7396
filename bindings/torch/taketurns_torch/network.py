"""Chooses the address on which a rank listens."""

from __future__ import annotations

import fcntl
import ipaddress
import socket
import struct
from typing import Any

LOOPBACK = "127.0.0.1"
_SIOCGIFADDR = 0x8915


def address_of_interface(interface: str) -> str:
    """Takes an interface's name, or an address."""
    try:
        return str(ipaddress.ip_address(interface))
    except ValueError:
        pass
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        try:
            return socket.inet_ntoa(fcntl.ioctl(probe, _SIOCGIFADDR, struct.pack("256s", interface.encode()))[20:24])
        except OSError:
            names = ", ".join(name for _, name in socket.if_nameindex())
            raise ValueError(f"taketurns: no interface {interface!r} has an IPv4 address; there are {names}") from None


def address_toward_store(store: Any) -> str:
    """The ranks can all reach the store, so its network is the best guess. A file has none, so the host name serves."""
    while hasattr(store, "underlying_store"):
        store = store.underlying_store
    return address_toward(getattr(store, "host", None) or socket.gethostname())


def address_toward(host: str) -> str:
    """This machine's address on the route to `host`, or loopback if there is none. Sends nothing."""
    try:
        candidates = socket.getaddrinfo(host, 9, type=socket.SOCK_DGRAM)
    except socket.gaierror:
        return LOOPBACK
    for family, kind, _, _, address in sorted(candidates, key=lambda candidate: candidate[0] != socket.AF_INET):
        try:
            with socket.socket(family, kind) as probe:
                probe.connect(address)
                return str(probe.getsockname()[0])
        except OSError:
            continue
    return LOOPBACK


def settle_address(own: str, guesses: list[str]) -> str:
    """Corrects a rank's guess once it knows the others'."""
    remote = [guess for guess in guesses if not ipaddress.ip_address(guess).is_loopback]
    if not remote or len(set(guesses)) == 1:
        return LOOPBACK  # All are on one machine, so its NIC is no limit.
    # On the store's machine, the store's name often means loopback.
    return own if own in remote else address_toward(remote[0])


def with_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
