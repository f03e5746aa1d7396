"""Hosts in network namespaces of their own, behind a router that loses packets, kills paths and carries rival TCP."""

import itertools
import os
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Self

from rig import Child, Rig, kill, wait_for

PORT = 9000
NAME = "receiver"
RIVAL = """
import socket, sys, time
if len(sys.argv) == 1:
    link = socket.create_server(("", 9001)).accept()[0]
    while link.recv(1 << 20): pass
else:
    while (link := socket.socket()).connect_ex((sys.argv[1], 9001)): time.sleep(0.1)
    while True: link.sendall(bytes(1 << 20))
"""


def is_possible() -> bool:
    unshares = subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True).returncode == 0
    return unshares and os.geteuid() == 0 and bool(shutil.which("nft") and shutil.which("tc"))


class Namespaces:
    """Hosts that last as long as a `with` block. They look names up in the file `hosts` of the rig's folder."""

    def __init__(self, rig: Rig, hosts: int) -> None:
        self.rig = rig
        self._processes: list[Child] = []
        (rig.folder / "hosts").touch()
        (rig.folder / "nsswitch.conf").write_text("hosts: files\n")
        self.hosts = [self._make_namespace() for _ in range(hosts)]

    def entry(self, host: int) -> list[object]:
        """The start of a command that runs on that host."""
        return self._entry(self.hosts[host])

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        for process in self._processes:
            kill(process)

    def _spawn(self, command: list[object]) -> Child:
        guarded = ["setpriv", "--pdeathsig", "KILL", *map(str, command)]
        self._processes.append(subprocess.Popen(guarded, cwd=self.rig.folder, stderr=subprocess.DEVNULL))
        return self._processes[-1]

    def _make_namespace(self) -> int:
        script = "for f in hosts nsswitch.conf; do mount --bind $f /etc/$f; done; ip link set lo up; exec sleep inf"
        pid = self._spawn(["unshare", "--net", "--mount", "sh", "-ec", script]).pid
        if not wait_for(lambda: Path(f"/proc/{pid}/comm").read_text() == "sleep\n", 20):
            raise OSError("cannot make a namespace")
        return pid

    @staticmethod
    def _entry(pid: int) -> list[object]:
        return ["nsenter", f"--target={pid}", "--net", "--mount"]

    def _run(self, pid: int, script: str) -> None:
        subprocess.run([*map(str, self._entry(pid)), "sh", "-ec", script], check=True)


class Network(Namespaces):
    """It can stand in for a Relay, with the sender on host 0 and the receiver on host 1, which is dialled by name.

    Each apply() also draws anew which paths are dead, and the MTU.
    """

    is_congested = True  # By a bottleneck of 1 Gbit/s and a rival TCP flow.

    def __init__(self, rig: Rig, hosts: int = 2) -> None:
        super().__init__(rig, hosts)
        self.cut, self.harm = "none", 0.0
        self.seen: Counter[str] = Counter()
        self.address, self.targets = f"{NAME}:{PORT}", [""]
        self._moves = 0
        self._names = rig.folder / "hosts"
        self.move()
        self._router = self._make_namespace()
        self._run(self._router, "echo 1 > /proc/sys/net/ipv4/ip_forward")
        for n, host in enumerate(self.hosts):
            self._run(
                self._router,
                f"""ip link add name port{n} up mtu 9000 type veth peer name eth0 mtu 9000 netns {host}
                    ip address add 10.0.{n}.1/24 dev port{n}""",
            )
            if self.is_congested:
                self._run(self._router, f"tc qdisc add dev port{n} root tbf rate 1gbit burst 200k latency 10ms")
            self._run(
                host,
                f"""for last in 2 3 4; do ip address add 10.0.{n}.$last/24 dev eth0; done
                    ip link set eth0 up; ip route add default via 10.0.{n}.1
                    until ip link show eth0 | grep -q 'state UP'; do sleep 0.02; done""",
            )
        if self.is_congested:
            self._spawn([*self.entry(1), sys.executable, "-c", RIVAL])
            self._spawn([*self.entry(0), sys.executable, "-c", RIVAL, self.ip(1)])

    @staticmethod
    def ip(host: int) -> str:
        return f"10.0.{host}.2"

    def member(self, host: int, port: int = PORT) -> str:
        """As a group lists it."""
        return f"{self.ip(host)}:{port}"

    def sender_address(self) -> str:
        return f"0.0.0.0:{PORT}"

    def move(self) -> None:
        """Gives the receiver's name another address."""
        self._moves += 1
        address = f"10.0.1.{2 + self._moves % 3}"
        self.targets = [f"{address}:{PORT}"]
        self._names.write_text(f"{address} {NAME}\n")

    def apply(self, new_ports: bool = False) -> float:
        draw = self.rig.random
        dead, mtu = draw.choice([0, 2, 4, 6]), draw.choice([9000, 9000, 1500, 1280])
        self.seen.update([f"spells with {dead}/8 of paths dead", f"spells with MTU {mtu}"])
        self._run(self._router, f"ip link set port1 mtu {mtu}")
        self._run(self.hosts[1], f"ip link set eth0 mtu {mtu}")
        cuts = {"none": [], "both": ["drop"], "out": ["iifname port0 drop"], "back": ["iifname port1 drop"]}
        return self.filter(*cuts[self.cut], *self.dying(dead), *self.losing(self.harm))

    def dying(self, eighths: int) -> list[str]:
        """A path is a pair of ports, and is dead both ways."""
        seed = self.rig.random.randrange(1 << 30)
        ports = ["udp sport . udp dport", "udp dport . udp sport"]
        return [
            f"iifname port{a} oifname port{b} jhash {ports[a > b]} mod 8 seed {seed} < {eighths} drop"
            for a, b in itertools.permutations(range(len(self.hosts)), 2)
            if eighths
        ]

    @staticmethod
    def losing(chance: float) -> list[str]:
        return [f"numgen random mod 10000 < {round(chance * 10000)} drop"] if chance else []

    def filter(self, *rules: str) -> float:
        """Replaces the router's rules for UDP. Returns when that took effect."""
        script = "add table ip t; add chain ip t c { type filter hook forward priority 0; }; flush chain ip t c\n"
        script += "".join(f"add rule ip t c ip protocol udp {rule}\n" for rule in rules)
        subprocess.run([*map(str, self._entry(self._router)), "nft", "-f", "-"], input=script, text=True, check=True)
        return time.monotonic()


class FastNetwork(Network):
    """It is fast enough to keep lanes busy, and its router changes a byte of payload in some batches.

    No checksum is verified on a veth device, so those batches reach the cipher.
    """

    is_congested = False

    def filter(self, *rules: str) -> float:
        return super().filter(*rules, "udp length > 1000 numgen random mod 1000 < 2 @th,4000,8 set 0x55")
