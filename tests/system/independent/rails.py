"""Hosts with several NICs. The n-th NICs of all hosts share a switch and a subnet, and these rails do not connect."""

from collections.abc import Iterable
from pathlib import Path

from network import Namespaces
from rig import Rig

NIC_FAULTS = ["NIC drops", "NIC down", "NIC flaps", "NIC loses its address"]


class Rails(Namespaces):
    def __init__(self, rig: Rig, hosts: int, nics: int, loss: float) -> None:
        super().__init__(rig, hosts)
        self.nics = range(nics)
        self.interfaces = ",".join(f"eth{nic}" for nic in self.nics)
        self._losing = f"meta l4proto udp numgen random mod 10000 < {round(loss * 10000)}"
        self._switch = self._make_namespace()
        for nic in self.nics:
            self._run(self._switch, f"ip link add name rail{nic} up type bridge")
            for host, pid in enumerate(self.hosts):
                link = f"name {self.port(host, nic)} master rail{nic} up type veth peer eth{nic} netns {pid}"
                self._run(self._switch, f"ip link add {link}")
                self.restore(host, nic)
        self.drop()

    @staticmethod
    def ip(host: int, nic: int = 0) -> str:
        return f"10.61.{nic}.{host + 1}"

    @staticmethod
    def port(host: int, nic: int) -> str:
        return f"port{host}_{nic}"

    def break_nic(self, host: int, nic: int, how: str) -> None:
        if how == "NIC drops":
            ways = self.rig.random.sample(["iifname", "oifname"], self.rig.random.randint(1, 2))
            self.drop(*(f"{way} {self.port(host, nic)}" for way in ways))
        else:
            down, flap = f"ip link set eth{nic} down", f"sleep 0.15; ip link set eth{nic} up; sleep 0.15;"
            scripts = {"NIC down": down, "NIC flaps": f"{down}; {flap}" * 4}
            self._run(self.hosts[host], scripts.get(how, f"ip address flush eth{nic}"))

    def restore(self, host: int, nic: int) -> None:
        self._run(self.hosts[host], f"ip address replace {self.ip(host, nic)}/24 dev eth{nic}; ip link set eth{nic} up")

    def reset_tcp(self, host: int) -> None:
        """A firewall answers all TCP with resets, for long enough that each idle connection is probed."""
        chain = "type filter hook input priority 0; meta l4proto tcp reject with tcp reset;"
        self._run(
            self.hosts[host], f"nft 'table inet wall {{ chain resets {{ {chain} }}; }}'; sleep 2; nft flush ruleset"
        )

    def bytes_sent(self, host: int, nic: int) -> int:
        table = Path(f"/proc/{self.hosts[host]}/net/dev").read_text()
        return int(table.partition(f"eth{nic}:")[2].split()[8])

    def shape(self, host: int, megabits: int, buffer: float) -> None:
        """Makes the switch's port toward that host's first NIC a bottleneck, with a buffer of so many seconds."""
        shaper = f"tbf rate {megabits}mbit burst 20k latency {buffer}s"
        self._run(self._switch, f"tc qdisc add dev {self.port(host, 0)} root {shaper}")

    def between(self, sources: Iterable[int], targets: Iterable[int]) -> str:
        """A rule that matches all that the first hosts send to the second."""
        ports = [",".join(self.port(host, nic) for host in side for nic in self.nics) for side in (sources, targets)]
        return "iifname {{ {} }} oifname {{ {} }}".format(*ports)

    def drop(self, *rules: str) -> None:
        """Replaces the switch's rules. They apply to TCP and ARP too."""
        chain = "type filter hook forward priority 0;" + "".join(f"{rule} drop;" for rule in (*rules, self._losing))
        self._run(self._switch, f"nft 'flush ruleset; table bridge faults {{ chain cuts {{ {chain} }}; }}'")
