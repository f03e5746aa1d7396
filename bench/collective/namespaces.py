"""Unnamed network namespaces, which vanish with their processes. They need root."""

import ctypes
import fcntl
import multiprocessing
import os
import struct
import subprocess
import sys
from collections.abc import Callable
from typing import Any, NoReturn

NEW_NETWORK = 0x4000_0000
libc = ctypes.CDLL(None, use_errno=True)


def _enter_new_namespace() -> None:
    if libc.unshare(NEW_NETWORK) != 0:
        raise OSError(ctypes.get_errno(), "cannot make a network namespace")


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def become_switch() -> None:
    """Moves this process to a namespace of its own, with a bridge for its children."""
    _enter_new_namespace()
    shell("ip link add switch up type bridge")


def address_of(host: int) -> str:
    return f"10.0.0.{host + 1}"


def become_host(host: int, mtu: int) -> None:
    """Moves this process to a fresh namespace, whose eth0 leads to the parent's bridge."""
    _enter_new_namespace()
    port, parent = f"port{os.getpid()}", os.getppid()
    shell(f"""ip link add eth0 mtu {mtu} type veth peer name {port} mtu {mtu} netns {parent}
              nsenter -t {parent} -n ip link set {port} master switch up
              ip address add {address_of(host)}/24 dev eth0; ip link set eth0 up; ip link set lo up""")


def become_cabled_host(host: int, mtu: int) -> tuple[int, int]:
    """Moves this process to a fresh namespace, and returns descriptors for that and for the far end of its eth0."""
    _enter_new_namespace()
    set_interface, tun_with_header, set_offload, checksums_tso_and_uso = 0x400454CA, 0x5001, 0x400454D0, 0x63
    cable = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(cable, set_interface, struct.pack("16sH22x", b"eth0", tun_with_header))
    fcntl.ioctl(cable, set_offload, checksums_tso_and_uso)
    shell(f"""ip link set lo up; ip link set eth0 up mtu {mtu} txqueuelen 10000
              ip address add {address_of(host)}/24 dev eth0
              echo 4096 16384 33554432 > /proc/sys/net/ipv4/tcp_wmem
              echo 4096 131072 33554432 > /proc/sys/net/ipv4/tcp_rmem
              echo 0 > /proc/sys/net/ipv4/tcp_slow_start_after_idle""")
    return os.open("/proc/self/ns/net", os.O_RDONLY), cable


def run_ranks_and_exit(start_method: str, count: int, run_rank: Callable[..., None], *arguments: Any) -> NoReturn:
    """Calls `run_rank` in a process for each rank, with that rank and the arguments."""
    context: Any = multiprocessing.get_context(start_method)
    ranks = [context.Process(target=run_rank, args=(rank, *arguments)) for rank in range(count)]
    for process in ranks:
        process.start()
    for process in ranks:
        process.join()
    sys.exit(any(process.exitcode for process in ranks))
