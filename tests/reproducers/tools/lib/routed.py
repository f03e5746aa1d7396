"""Two hosts for the doctor. The script's own namespace is the router between them."""

import os
import signal
import time
from pathlib import Path

from lib.rig import PROGRAM, Process, sh, until

ADDRESSES = {"one": "10.0.1.2", "two": "10.0.2.2"}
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
