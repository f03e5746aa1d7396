"""A small routed network of namespaces, with faults. The calling process is the router.

Call `isolate()` first. It runs the program again inside its own user, network and process namespaces, so that
nothing that it starts can outlive it. It needs `ip` and `nft`.
"""

import fcntl
import heapq
import os
import random
import select
import struct
import subprocess
import sys
import time


def cannot(reason):
    print(f"cannot be set up: {reason}", flush=True)
    os._exit(2)


def isolate():
    if os.environ.get("FABRIC_INSIDE"):
        return sh("ip link set lo up")
    command = ["unshare", "-rnpf", "--mount-proc", "--kill-child"]
    if subprocess.run(command + ["true"]).returncode != 0:
        cannot("this host does not allow namespaces")
    os.execvpe("unshare", command + [sys.executable, "-B", *sys.argv], {**os.environ, "FABRIC_INSIDE": "1"})


def sh(script, prefix=(), text=None):
    if subprocess.run([*prefix, "sh", "-ec", script], input=text, text=True).returncode != 0:
        cannot(script)


class Namespace:
    def __init__(self):
        self.holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 1d"], stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.prefix = ["nsenter", "-t", str(self.holder.pid), "-n"]
        self.sh("ip link set lo up")

    def sh(self, script, text=None):
        sh(script, self.prefix, text)

    def start(self, command, **options):
        return subprocess.Popen([*self.prefix, *map(str, command)], **options)


class Host(Namespace):
    """Host N is 10.1.N.2, behind the router's interface hN. With `nat`, that is the address of its NAT box."""

    def __init__(self, number, nat=False, icmp_limit=True):
        super().__init__()
        self.number = number
        self.address = self.own_address = f"10.1.{number}.2"
        self.box = Namespace() if nat else None
        outer = self.box or self
        sh(
            f"ip link add name h{number} type veth peer name eth0 netns {outer.holder.pid}\n"
            f"ip addr add 10.1.{number}.1/24 dev h{number}; ip link set h{number} up"
        )
        outer.sh(
            f"ip addr add {self.address}/24 dev eth0; ip link set eth0 up; ip route add default via 10.1.{number}.1"
        )
        if nat:
            self.own_address = f"192.168.{number}.2"
            self.box.sh(
                f"ip link add name inner type veth peer name eth0 netns {self.holder.pid}\n"
                f"ip addr add 192.168.{number}.1/24 dev inner; ip link set inner up\n"
                "echo 1 > /proc/sys/net/ipv4/ip_forward; nft -f -",
                """table ip nat {
                             chain leaving { type nat hook postrouting priority 100; oifname eth0 masquerade random; }
                             chain coming { type filter hook input priority 0; iifname eth0 meta l4proto udp drop; }
                           }""",
            )
            self.sh(
                f"ip addr add {self.own_address}/24 dev eth0; ip link set eth0 up\n"
                f"ip route add default via 192.168.{number}.1"
            )
        if not icmp_limit:
            self.sh("echo 0 > /proc/sys/net/ipv4/icmp_ratemask")

    def reset_nat(self, last_byte=2):
        """The NAT box forgets its mappings, as at a reboot. It may come back at another address."""
        self.address = f"10.1.{self.number}.{last_byte}"
        self.box.sh(
            f"ip addr flush dev eth0; sleep 0.02; ip addr add {self.address}/24 dev eth0\n"
            f"ip route add default via 10.1.{self.number}.1"
        )


class Router:
    """Holds named sets of nftables rules, which see every forwarded packet. A packet with mark 7 meets `lag()`."""

    def __init__(self):
        sh(
            "echo 1 > /proc/sys/net/ipv4/ip_forward\n"
            "for f in all default; do echo 0 > /proc/sys/net/ipv4/conf/$f/rp_filter; done"
        )
        self.rules = {}
        self.apply()

    def apply(self):
        rules = "\n".join(rule for rules in self.rules.values() for rule in rules)
        sh(
            "nft -f -",
            text="table ip faults\ndelete table ip faults\ntable ip faults { chain arrivals {\n"
            f'type filter hook prerouting priority -150\niifname "lag" accept\n{rules}\n}}\n}}\n',
        )

    def add(self, name, *rules):
        self.rules[name] = rules
        self.apply()

    def remove(self, name):
        del self.rules[name]
        self.apply()

    def shape(self, host, rate, latency="10ms"):
        sh(f"tc qdisc replace dev h{host.number} root tbf rate {rate} burst 70k latency {latency}")

    def lag(self, treat):
        """Starts a process that takes marked packets. `treat(packet)` returns a list of (delay, packet) to forward."""
        tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"lag", 0x1001))
        sh("ip link set lag up txqueuelen 10000; ip route add default dev lag table 7; ip rule add fwmark 7 table 7")
        if os.fork() != 0:
            return os.close(tun)
        held = []
        while True:
            select.select([tun], [], [], max(0, held[0][0] - time.monotonic()) if held else None)
            try:
                for _ in range(64):
                    packet = os.read(tun, 65536)
                    for delay, copy in treat(packet) if packet[0] >> 4 == 4 else []:
                        heapq.heappush(held, (time.monotonic() + delay, copy))
            except BlockingIOError:
                pass
            while held and held[0][0] <= time.monotonic():
                os.write(tun, heapq.heappop(held)[1])


def unruly(packet):
    """Reorders, delays for seconds, repeats, or damages a packet in a way that the UDP checksum does not catch."""
    dice = random.random()
    if dice < 0.5:
        return [(random.uniform(0, 0.02), packet)]
    if dice < 0.65:
        return [(random.uniform(0, 15), packet)]
    if dice < 0.9 or packet[9] != 17 or len(packet) < 30:
        return [(0, packet), (random.choice([0, 0.001, 0.3, 3, 12]), packet)]
    damaged = bytearray(packet)
    damaged[26:28] = b"\0\0"
    damaged[random.randrange(28, min(len(packet), random.choice([46, 65536])))] ^= 1 << random.randrange(8)
    return [(0, bytes(damaged))] + [(0.001, packet)] * random.randrange(2)
