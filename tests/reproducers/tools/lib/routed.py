"""Two hosts for the doctor. The script's own namespace is the router between them."""

import collections
import fcntl
import os
import select
import signal
import struct
import threading
import time
from pathlib import Path

from lib.rig import PROGRAM, Process, cannot, sh, until

ADDRESSES = {"one": "10.0.1.2", "two": "10.0.2.2"}
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
_enter = {}


def _add_host(name, rate):
    holder, address = Process("unshare", "-n", "sleep", "100").child.pid, ADDRESSES[name]
    until(lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"), "a host was made")
    _enter[name], router = f"nsenter -t {holder} -n", address[:-1] + "1"
    sh(f"ip link add to-{name} type veth peer name eth0 netns {holder} && ip addr add {router}/24 dev to-{name}")
    sh(f"ip link set to-{name} up && tc qdisc add dev to-{name} root tbf rate {rate} burst 64kb latency 20ms")
    for step in (f"addr add {address}/24 dev eth0", "link set eth0 up", f"route add default via {router}"):
        sh(f"{_enter[name]} ip {step}")


def make_hosts(rate):
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for name in ADDRESSES:
        _add_host(name, rate)


def delay_host_one(seconds):
    """The router passes that host's packets through a tunnel that hands them back later."""
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"long", TUN_WITHOUT_HEADER))
    sh("ip link set long up && sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.long.rp_filter=0")
    sh("ip route add default dev long table 7 && ip rule add iif to-one table 7")

    def carry():
        line = collections.deque()
        while True:
            if select.select([tunnel], [], [], max(0, line[0][0] - time.monotonic()) if line else None)[0]:
                line.append((time.monotonic() + seconds, os.read(tunnel, 65536)))
            while line and line[0][0] <= time.monotonic():
                os.write(tunnel, line.popleft()[1])

    threading.Thread(target=carry, daemon=True).start()


def lose_full_packets(one_in):
    """The router drops them on their way to host two."""
    sh("nft 'add table ip path; add chain ip path lossy { type filter hook forward priority 0; }'")
    sh(f"nft add rule ip path lossy oif to-two meta length gt 1000 numgen inc mod {one_in} == 0 drop")


def doctors(*options):
    """Returns the listening doctor, on host two, and the connecting one."""
    ends = {"two": ("--listen", "0.0.0.0:9000"), "one": ("--to", ADDRESSES["two"] + ":9000")}
    return [Process(*_enter[at].split(), PROGRAM, "doctor", *end, "--key", "key", *options) for at, end in ends.items()]


def bytes_toward(name):
    line = next(line for line in Path("/proc/self/net/dev").read_text().splitlines() if f"to-{name}:" in line)
    return int(line.partition(":")[2].split()[8])


def pause(process, seconds):
    process.child.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    process.child.send_signal(signal.SIGCONT)


def finding(doctor, source, topic):
    """The verdict and the text on a topic, for the way from a host. It is empty if the doctor gave none."""
    section = doctor.out.partition(f"From {ADDRESSES[source]}")[2].partition("\n\n")[0]
    findings = [line.split() for line in section.replace("\n" + 18 * " ", " ").splitlines()[1:]]
    return next((" ".join(words) for words in findings if words[1] == topic), "")


def loss_from_host_one():
    """What a pair of doctors find, without load."""
    listening, connecting = doctors("--no-load")
    listening.wait()
    connecting.wait()
    return finding(connecting, "one", "loss") or cannot(f"the doctor said nothing of loss: {connecting.err}")
