"""The hosts, the plan, the nodes and the record, which every kind of load shares."""

import itertools
import json
import mmap
import os
import random
import subprocess
import sys
import time
from pathlib import Path

import fabric
import rails
import tcp_proxy

from loads.options import args

HERE = Path(__file__).resolve().parents[1]
fabric.sh("ip link set lo up; mount -t tmpfs none /dev/shm")

dice = random.Random(args.seed)
folder = args.folder.resolve()
TAKETURNS = os.environ["TAKETURNS"]
for part in ("record", "rounds", "done", "disks", "backups", "files", "modes"):
    (folder / part).mkdir(parents=True)
subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "modes" / "shim.so", HERE / "disk_faults.c"], check=True)
LOG = os.open(folder / "record" / "rig.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)


def record(event, **fields):
    os.write(LOG, (json.dumps({"t": time.monotonic(), "e": event, **fields}) + "\n").encode())


def new_key():
    (folder / "key").write_bytes(subprocess.check_output([TAKETURNS, "keygen"]))
    (folder / "key").chmod(0o600)


def set_round(name, number):
    (folder / "rounds" / ".new").write_text(str(number))
    os.rename(folder / "rounds" / ".new", folder / "rounds" / name)
    rounds[name] = number
    record("round", name=name, number=number)


router = fabric.Router()
LAGS = {1: (0.001, 0.001), 2: (0, 0.01), 3: (0, 0.08), 4: (0.05, 0.2)}  # Ranges of delays, in seconds.
lags = mmap.mmap(-1, 256)  # Each host's key in LAGS, shared with the process that holds the packets.


def treat(packet):
    delays = LAGS.get(max(lags[packet[14]], lags[packet[18]], args.long_path))
    return [(random.uniform(*delays), packet)] if delays else fabric.unruly(packet)


router.lag(treat)
fabric.sh("ip link set lag txqueuelen 500")  # On a busy machine, a longer queue would add seconds to each delay.
if args.long_path:
    router.add("long path", "meta mark set 7")
public = range(args.hosts)
hosts = [rails.Host(number) for number in public]
two_nics = [dice.random() < args.two_nics and not args.named for _ in hosts]
for host in hosts if args.proxies else []:
    host.start([sys.executable, "-B", HERE / "tcp_proxy.py"], stdout=subprocess.PIPE).stdout.readline()
    host.sh("nft -f -", tcp_proxy.RULES)
for name, text in (("hosts", ""), ("nsswitch.conf", "hosts: files\n")) if args.named else ():
    (folder / name).write_text(text)
    subprocess.run(["mount", "--bind", folder / name, f"/etc/{name}"], check=True)  # Only in this run's namespace.
for host in [] if args.unshaped else hosts[::2]:
    for rail in (0, 1):
        rate = dice.choice(["200mbit", "500mbit", "2gbit"])
        fabric.sh(f"tc qdisc replace dev {host.port(rail)} root tbf rate {rate} burst 70k latency 10ms")


def address(host, port, node=None):
    if node and args.named:
        return f"{node}:{port}"
    return ",".join(f"{each}:{port}" for each in hosts[host].addresses[: 1 + (two_nics[host] and not args.one_address)])


def settings():
    return {
        "mtu": args.mtu,
        "lanes": args.lanes or dice.choice([1, 1, 2]),
        "paths": dice.choice([0, 0, 0, 8, 64]),
        "gso": dice.random() < 0.8,
        "policy": dice.choice(["taketurns"] * 4 + ["fair"]),
    }


def pair():
    receiver = min(dice.choice(public), dice.choice(public))  # Low numbers get most of the traffic.
    return dice.choice([number for number in range(args.hosts) if number != receiver]), receiver


plan = {
    "stream_timeout": args.stream_timeout,
    "silence": args.silence,
    "group_timeout": args.group_timeout,
    "two_nics": two_nics,
    "attempts": not {"disk", "failover"}.isdisjoint(args.faults.split()),  # Other restarts need no statement.
    "one_name": args.one_name,
    "quick_exit": args.quick_exit,
    "descriptors": args.descriptors,
    "streams": [],
    "jobs": {},
    "length": args.length,
    "transfers": {},
    "settings": [settings() | {"shared_memory": args.one_host and dice.random() < 0.85} for _ in hosts],
}
published, spare_addresses = {}, itertools.cycle(range(3, 127))


class Node:
    def __init__(self, name, host, command):
        self.name, self.host, self.command = name, host, command
        self.process = None
        self.busy = False  # A fault holds it.
        self.successors = 0
        self.disk = folder / "disks" / name
        self.mode = folder / "modes" / name
        self.env = {
            **os.environ,
            "OMP_NUM_THREADS": "1",
            "LD_PRELOAD": str(self.mode.with_name("shim.so")),
            "DISK_MODE": str(self.mode),
            "OPENBLAS_NUM_THREADS": "1",
            "PYTHONFAULTHANDLER": "1",
            "TAKETURNS_KEY_FILE": str(folder / "key"),
            "XDG_CONFIG_HOME": str(folder / "config"),
        }
        if two_nics[host] or name.startswith(("torch", "nccl", "threads")):
            self.env["TAKETURNS_INTERFACE"] = "eth0,eth1" if two_nics[host] else "eth0"
        if args.named:
            self.publish(hosts[host].address)

    def publish(self, address):
        self.env["ADDRESS"] = published[self.name] = address
        with open(folder / "hosts", "r+") as file:  # It never gets shorter, so no reader finds it empty.
            file.write("".join(f"{each:15} {name}\n" for name, each in published.items()))

    def move(self):
        """Gives the next process another address, to which the node's name now leads."""
        address = f"10.1.{self.host}.{next(spare_addresses)}"
        hosts[self.host].sh(f"ip addr replace {address}/24 dev eth0")
        self.publish(address)

    def start(self):
        record("start", node=self.name, host=self.host)
        self.started = time.monotonic()
        if plan["attempts"]:
            set_round(self.name, rounds[self.name] + bool(self.env.get("ATTEMPT")))
            self.env["ATTEMPT"] = str(rounds[self.name])
        with open(folder / "record" / f"{self.name}.stderr", "a") as errors:
            self.process = hosts[self.host].start(self.command, stderr=errors, env=self.env, start_new_session=True)

    def kill(self):
        began = time.monotonic()
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = None
        record("kill", node=self.name, began=began)

    def tend(self):
        if self.process and self.process.poll() is not None:
            record("exit", node=self.name, status=self.process.returncode)
            self.process = None
        if not self.process:
            self.start()


def add_node(host, *arguments):
    name = "-".join(map(str, arguments))
    set_round(name, 0)
    nodes[name] = Node(name, host, [sys.executable, "-B", HERE / "node.py", folder, *arguments])


nodes, rounds, first_done, later = {}, {}, {}, []


def is_round_over(name, parties, done, patience=float("inf")):
    """A round ends when all its parties are done, or long after the first."""
    marks = [f"{name}.{rounds[name]}.{party}" in done for party in parties]
    if not any(marks):
        return False
    return all(marks) or time.monotonic() - first_done.setdefault((name, rounds[name]), time.monotonic()) > patience


def duration():
    length = dice.choice([0.1, 0.5, 1.5, 1.5, 3, 3, 8, 13]) * dice.uniform(0.6, 1.2)
    return min(args.longest, max(args.shortest, length))


def after(delay, action):
    later.append((time.monotonic() + delay, action))


def hold(victims, delay, release):
    for victim in victims:
        victim.busy = True

    def free():
        for victim in victims:
            release(victim)
            victim.busy = False

    after(delay, free)
