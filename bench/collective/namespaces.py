"""Unnamed network namespaces on one bridge, which vanish with their processes. They need root."""

import ctypes
import os
import subprocess


def _enter_new_namespace() -> None:
    clone_newnet = 0x4000_0000
    if ctypes.CDLL(None, use_errno=True).unshare(clone_newnet) != 0:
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
