"""Hosts at several sites, with a delay between those, and perhaps with NAT in front of each host."""

import collections
import fcntl
import os
import select
import struct
import sys
import time
from pathlib import Path

from network import PORT, Network
from rig import Rig, wait_for

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 1, 0x1000
# The one-way delay between sites. Rings are cut into slices from a round trip of 0.5 ms, and 7 ms draws a warning.
DELAYS = {"stated sites": 0.001, "distant stated sites": 0.008, "unstated sites": 0.008, "a long path": 0.001}


class Sites(Network):
    """On a long path, every host is a site of its own."""

    is_congested = False

    def __init__(self, rig: Rig, hosts: int, layout: str, has_nat: bool) -> None:
        super().__init__(rig, hosts)
        self.layout, self.has_nat = layout, has_nat
        count = hosts if layout == "a long path" else rig.random.choice([2, 2, 3])
        self.sites = [host if host < count else rig.random.randrange(count) for host in range(hosts)]
        rig.random.shuffle(self.sites)
        self._spawn([*self._entry(self._router), sys.executable, __file__, DELAYS[layout]])
        if not wait_for(lambda: "far:" in Path(f"/proc/{self._router}/net/dev").read_text(), 20):
            raise OSError("cannot make a TUN device")
        script = """for filter in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $filter; done
                    ip link set far up mtu 9000 txqueuelen 10000
                    ip route add default dev far table 9; ip rule add fwmark 9 lookup 9\n"""
        self._run(self._router, script + f"nft 'table ip sites {{ chain c {{ {self._rules()} }}; }}'")
        rig.counts[f"groups on {layout}" + ", behind NAT" * has_nat] += 1

    def _rules(self) -> str:
        """They mark what goes to another site. Behind NAT, only what is sent to a public address gets there."""
        hosts = range(len(self.hosts))
        pairs = ",".join(f"{self.ip(a)} . {self.ip(b)}" for a in hosts for b in hosts if self.sites[a] != self.sites[b])
        crosses = f"ip saddr . ip daddr {{ {pairs} }}"
        inward, outward = (
            ",".join(f"{source(host)} : {target(host)}" for host in hosts)
            for source, target in [(self.public_ip, self.ip), (self.ip, self.public_ip)]
        )
        rules = ["type filter hook prerouting priority raw", "iifname far accept"]
        if self.has_nat:
            rules += [f"{crosses} drop", "ip daddr 10.0.0.0/16 accept", f"ip daddr set ip daddr map {{ {inward} }}"]
        rules += [f"{crosses} mark set 9", *[f"ip saddr set ip saddr map {{ {outward} }}"] * self.has_nat]
        return "".join(f"{rule};" for rule in rules)

    @staticmethod
    def public_ip(host: int) -> str:
        return f"198.51.100.{host + 1}"

    def member(self, host: int, port: int = PORT) -> str:
        return f"{self.public_ip(host)}=" * self.has_nat + f"{self.ip(host)}:{port}"

    def entry(self, host: int) -> list[object]:
        site = [f"TAKETURNS_SITE=site{self.sites[host]}"] * (self.layout in ("stated sites", "distant stated sites"))
        return [*super().entry(host), "env", *site]

    def dying(self, eighths: int) -> list[str]:
        seed = self.rig.random.randrange(1 << 30)
        return [f"oifname far jhash udp sport . udp dport mod 8 seed {seed} < {eighths} drop"] * bool(eighths)


def at_random(rig: Rig, hosts: int) -> Sites:
    return Sites(rig, hosts, rig.random.choice(list(DELAYS)), has_nat=rig.random.random() < 0.5)


def delay_packets(seconds: float) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"far", IFF_TUN | IFF_NO_PI))
    held: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        if select.select([device], [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
            held.append((time.monotonic() + seconds, os.read(device, 65536)))
        while held and held[0][0] <= time.monotonic():
            os.write(device, held.popleft()[1])


if __name__ == "__main__":
    delay_packets(float(sys.argv[1]))
