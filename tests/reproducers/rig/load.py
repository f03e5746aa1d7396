"""Runs many nodes under faults, and writes their record into a folder. See README.md."""

import argparse
import contextlib
import hashlib
import itertools
import json
import mmap
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(1, str(HERE.parent / "lib"))
import fabric  # noqa: E402
import rails  # noqa: E402
import tcp_proxy  # noqa: E402

FAULTS = (
    "kill pause cut oneway isolate deaf mute reject unplug loss unruly lag path mtu link-mtu nic nic "
    "disk slow-disk hung-disk bad-disk rekey failover rerun"
)
parser = argparse.ArgumentParser()
parser.add_argument("folder", type=Path)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=float, default=60)
parser.add_argument("--hosts", type=int, default=8)
parser.add_argument("--two-nics", type=float, default=0.6, help="the share of hosts that use both their NICs")
parser.add_argument("--elastic", type=int, default=1, help="groups that shrink and grow")
parser.add_argument("--torch", type=int, default=0, help="DDP jobs that shrink and grow")
parser.add_argument("--nccl", type=int, default=1, help="rings that drive the NCCL plugin's table")
parser.add_argument("--one-address", action="store_true", help="peers are given only a host's first address")
parser.add_argument("--nic-scale", type=float, default=1, help="scales the time for which a NIC is broken")
parser.add_argument("--first", type=float, default=4, help="when the first fault comes")
parser.add_argument(
    "--quick-exit", action="store_true", help="a rank ends with _exit() as soon as its last call has succeeded"
)
parser.add_argument("--descriptors", type=int, default=0, help="each node's limit on open files")
parser.add_argument("--shards", default="1 1 2 3 4")
parser.add_argument("--group-timeout", type=float, default=25)
parser.add_argument("--one-name", action="store_true", help="a job's groups have one name, and differ in generation")
parser.add_argument("--calm", type=float, default=12, help="how long to run after the last fault, beyond the timeouts")
parser.add_argument("--streams", type=int, default=24)
parser.add_argument("--jobs", type=int, default=3)
parser.add_argument("--transfers", type=int, default=2)
parser.add_argument("--every", type=float, default=1.0, help="the mean time between faults")
parser.add_argument("--longest", type=float, default=13, help="the longest fault")
parser.add_argument("--shortest", type=float, default=0, help="the shortest fault, and time between two")
parser.add_argument("--stream-timeout", type=float, default=6)
parser.add_argument("--silence", type=float, default=6)
parser.add_argument("--lanes", type=int, default=0, help="the default is a mixture")
parser.add_argument("--rests", type=float, default=1, help="scales the senders' idle time")
parser.add_argument("--length", type=int, default=1, help="scales the number of messages in a stream")
parser.add_argument("--unshaped", action="store_true")
parser.add_argument("--profiles", default="tiny mixed mixed large")
parser.add_argument("--group-size", type=int)
parser.add_argument("--largest", type=float, default=20, help="a call has up to 2 to this power of bytes")
parser.add_argument("--calls", default="", help="the kinds of call that groups make; the default is all")
parser.add_argument("--placements", default="", help="the hosts of each job's ranks, such as '001122 0123'")
parser.add_argument("--nic-rates", default="0", help="the NIC rates that the jobs state in turn, in Gbit/s")
parser.add_argument("--subgroups", type=int, default=0, help="further groups on each job's endpoints")
parser.add_argument("--threads", type=int, default=0, help="PyTorch jobs with two threads in one group")
parser.add_argument("--churn", type=int, default=0, help="a member aborts, leaves or is named within so many steps")
parser.add_argument("--named", action="store_true", help="nodes have names that can move, and one NIC")
parser.add_argument("--proxies", action="store_true", help="each host passes its TCP through a proxy")
parser.add_argument("--long-path", action="store_true", help="every packet takes 1 ms longer")
parser.add_argument("--mtu", type=int, default=0)
parser.add_argument("--one-host", action="store_true", help="the streams' nodes share a host, and most share memory")
parser.add_argument("--incast", action="store_true", help="all streams go to host 0")
parser.add_argument("--faults", default=FAULTS)
args = parser.parse_args()
if not os.environ.get("INSIDE"):
    os.execvpe(
        "unshare",
        ["unshare", "-rnpf", "--mount-proc", "--kill-child", sys.executable, "-B", *sys.argv],
        {**os.environ, "INSIDE": "1"},
    )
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
    "one_name": args.one_name,
    "quick_exit": args.quick_exit,
    "descriptors": args.descriptors,
    "streams": [],
    "jobs": {},
    "length": args.length,
    "transfers": {},
    "settings": [settings() | {"shared_memory": args.one_host and dice.random() < 0.85} for _ in hosts],
}
for index in range(args.streams):
    sender, receiver = pair() if not args.incast else (1 + index % (args.hosts - 1), 0)
    kind = ["durable", "ephemeral", "durable", "seekable"][index % 4]
    profile = dice.choice(args.profiles.split())
    plan["streams"].append(
        {
            "name": f"s{index}",
            "kind": kind,
            "sender": sender,
            "receiver": receiver,
            "profile": profile,
            "to": address(0 if args.one_host else receiver, 7000 + receiver, f"streams-{receiver}"),
            "saves": kind != "ephemeral" and dice.random() < 0.5,
            "resumes": dice.choice(["state", "state", "start", "checkpoint"]) if kind != "ephemeral" else "state",
            "flushes": dice.random() < 0.5,
            "urgent": profile == "tiny" and dice.random() < 0.5,
            "window": dice.choice([0, 4096, 1 << 20, 16 << 20]),
            "queue": dice.choice([None, 1 << 16, 8 << 20]),
            "rests": {"tiny": 0.02, "mixed": 0.08, "large": 0.6}[profile] * dice.choice([0.5, 1, 2]) * args.rests,
        }
    )
for index, kind in enumerate(
    ["rank"] * args.jobs
    + ["member"] * args.elastic
    + ["torch"] * args.torch
    + ["nccl"] * args.nccl
    + ["threads"] * args.threads
):
    size = args.group_size or dice.choice(
        {"rank": [2, 3, 4, 5, 6, 8], "member": [3, 4, 5, 6, 7], "torch": [3, 4], "nccl": [2, 3, 4], "threads": [2, 3]}[
            kind
        ]
    )
    places = [dice.choice(public) for _ in range(size)]
    if placements := args.placements.split():
        places = [int(host, 36) for host in placements[index % len(placements)]]
    names, rates = [f"{kind}-j{index}-{rank}" for rank in range(len(places))], args.nic_rates.split()
    job = plan["jobs"][f"j{index}"] = {
        "kind": kind,
        "hosts": places,
        "nodes": names,
        "members": [address(place, 8000 + 50 * index + rank, names[rank]) for rank, place in enumerate(places)],
        "settings": settings() | {"nic_bits_per_second": float(rates[index % len(rates)]) * 1e9},
        "shards": [int(dice.choice(args.shards.split())) for _ in places],
        "any_source": kind == "rank",
        "largest": args.largest,
        "calls": args.calls.split(),
        "churn": args.churn,
    }
    for number in range(args.subgroups if kind in ("rank", "member") else 0):
        ranks = dice.sample(range(len(places)), dice.randint(2, max(2, len(places) - 1)))
        own = {key: [job[key][rank] for rank in ranks] for key in ("hosts", "nodes", "members")}
        plan["jobs"][f"j{index}s{number}"] = job | own | {"kind": "rank", "is_subgroup": True}
for index in range(args.transfers):
    plan["transfers"][f"f{index}"] = dict(zip(("send", "recv"), pair(), strict=False), port=9000 + index)
(folder / "plan.json").write_text(json.dumps(plan, indent=1))
new_key()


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


class TransferEnd(Node):
    """One end of `taketurns send` and `recv`, which is run again until it exits 0."""

    def __init__(self, transfer, role):
        super().__init__(f"{role}-{transfer}", plan["transfers"][transfer][role], None)
        self.transfer, self.role, self.done_in = transfer, role, None

    def files(self):
        return [folder / "files" / f"{self.transfer}.{suffix}" for suffix in ("source", "output")]

    def look(self):
        """Records how many bytes at the start of the output equal the source's."""
        began = time.monotonic()
        source, output = (path.read_bytes() if path.exists() else b"" for path in self.files())
        good = len(output) if source.startswith(output) else len(os.path.commonprefix([source, output]))
        record("output", transfer=self.transfer, round=rounds[self.transfer], good=good, size=len(output), began=began)

    def start(self):
        spec, number = plan["transfers"][self.transfer], rounds[self.transfer]
        source, output = self.files()
        own = (
            ["--listen", f"0.0.0.0:{spec['port']}", "--out", output]
            if self.role == "recv"
            else ["--to", address(spec["recv"], spec["port"]), "--burst", "1MB", "--every", "100ms", source]
        )
        record("start", node=self.name, host=self.host)
        self.process = hosts[self.host].start(
            [
                TAKETURNS,
                self.role,
                "--name",
                f"{self.transfer}.{number}",
                "--key",
                folder / "key",
                "--state",
                self.disk / "state",
                "--timeout",
                f"{args.stream_timeout}s",
                *own,
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=self.env,
        )

        def read(process):
            for line in process.stdout:
                record("line", node=self.name, transfer=self.transfer, round=number, text=line.strip())

        threading.Thread(target=read, args=(self.process,), daemon=True).start()

    def tend(self):
        if self.process and self.process.poll() is not None:
            number = rounds[self.transfer]
            record("ended", node=self.name, transfer=self.transfer, round=number, status=self.process.returncode)
            self.look()
            if self.process.returncode == 0:
                self.done_in = number
                (folder / "done" / f"{self.transfer}.{number}.{self.role}").touch()
            self.process = None
        if not self.process and self.done_in != rounds[self.transfer]:
            self.start()


def rerun(name):
    """Runs a finished transfer again: as it is, toward a wiped receiver, or with a new source. One end is late."""
    sender, receiver = ends = [nodes[f"{role}-{name}"] for role in ("send", "recv")]
    source, output = sender.files()
    how, last_rerun[name] = next(ways_to_rerun), rounds[name]
    record("rerun", transfer=name, round=rounds[name], how=how)
    if how == "wiped":
        shutil.rmtree(receiver.disk)
        output.unlink()
    if how == "changed":
        source.write_bytes(dice.randbytes(source.stat().st_size + 8))

    def follow(end):
        if (status := end.process.poll()) is None:
            return after(0.02, lambda: follow(end))
        same = output.exists() and output.read_bytes() == source.read_bytes()
        record("rerun-ended", node=end.name, transfer=name, round=rounds[name], how=how, status=status, same=same)
        end.process, end.busy = None, False

    def start(end):
        end.start()
        follow(end)

    sender.busy = receiver.busy = True
    first, second = reversed(ends) if how == "changed" else ends
    start(first)
    after(0 if how == "plain" else args.stream_timeout * dice.choice([0.1, 0.7, 0.7]), lambda: start(second))


reruns_due, last_rerun, ways_to_rerun = set(), {}, itertools.cycle(["wiped", "changed", "plain"])


def next_file(name, number):
    for role in ("send", "recv"):
        end = nodes[f"{role}-{name}"]
        end.kill()
        shutil.rmtree(end.disk, ignore_errors=True)
        shutil.rmtree(folder / "backups" / end.name, ignore_errors=True)
    source, output = end.files()
    output.unlink(missing_ok=True)
    source.write_bytes(
        data := dice.randbytes(dice.choice([0, 1, dice.randrange(1 << 20)] + [dice.randrange(40 << 20)] * 6))
    )
    record("file", transfer=name, round=number, size=len(data), sha256=hashlib.sha256(data).hexdigest())


node = [sys.executable, "-B", HERE / "node.py", folder]
nodes = [
    Node(f"streams-{host}", 0 if args.one_host else host, [*node, "streams", host])
    for host in range(args.hosts)
    if args.streams
]
nodes += [
    Node(f"{job['kind']}-{name}-{rank}", host, [*node, job["kind"], name, rank])
    for name, job in plan["jobs"].items()
    if not job.get("is_subgroup")
    for rank, host in enumerate(job["hosts"])
]
nodes += [TransferEnd(name, role) for name in plan["transfers"] for role in ("send", "recv")]
nodes = {each.name: each for each in nodes}
parties = {spec["name"]: ["sender", "receiver"] for spec in plan["streams"] if spec["kind"] != "ephemeral"}
parties |= {name: range(len(job["hosts"])) for name, job in plan["jobs"].items()}
parties |= {name: ["send", "recv"] for name in plan["transfers"]}
rounds, first_done, later = {}, {}, []
for name in parties:
    set_round(name, 0)
for name in plan["transfers"]:
    next_file(name, 0)


def advance_rounds():
    """A round ends when all its parties are done, or long after the first."""
    done = set(os.listdir(folder / "done"))
    for name, who in parties.items():
        marks = [f"{name}.{rounds[name]}.{party}" in done for party in who]
        if plan["jobs"].get(name, {}).get("kind") in ("member", "torch"):
            # Such a job starts afresh only once no live process is a member.
            members = [nodes[f"{plan['jobs'][name]['kind']}-{name}-{rank}"].process for rank in who]
            began = all(f"{name}.{rounds[name]}.began{rank}" in done for rank in who)
            if began and name not in duplicated and not any(each and f"member.{each.pid}" in done for each in members):
                set_round(name, rounds[name] + 1)
            continue
        if not any(marks):
            continue
        waited = time.monotonic() - first_done.setdefault((name, rounds[name]), time.monotonic())
        if all(marks) or name not in plan["jobs"] and waited > args.stream_timeout + 2:
            if name in plan["transfers"]:
                if any(nodes[f"{role}-{name}"].busy for role in who):
                    continue
                if (
                    all(marks)
                    and name in reruns_due
                    and last_rerun.get(name) != rounds[name]
                    and not any(nodes[f"{role}-{name}"].process for role in who)
                ):
                    reruns_due.remove(name)
                    rerun(name)
                    continue
                next_file(name, rounds[name] + 1)
            set_round(name, rounds[name] + 1)


def back_up(victim):
    with contextlib.suppress(OSError):  # A file was renamed meanwhile, so the copy lacks it.
        shutil.copytree(victim.disk, folder / "backups" / victim.name / f"{time.monotonic():.6f}")


def harm_disk(victim):
    """Replaces the state folder, and at times the application's own files, with an old, empty or damaged one."""
    backups = sorted((folder / "backups" / victim.name).glob("*"), key=lambda path: float(path.name))[-3:]
    how = dice.choice(["empty", "damaged", "damaged"] + ["old", "old"] * bool(backups))
    whole = how != "damaged" and dice.random() < 0.4
    backup = dice.choice(backups) if how == "old" else None
    for part in ["state", "app"][: 1 + whole]:
        if how != "damaged":
            shutil.rmtree(victim.disk / part, ignore_errors=True)
        if backup and (backup / part).exists():
            shutil.copytree(backup / part, victim.disk / part)
    for path in (victim.disk / "state").rglob("*") if how == "damaged" else []:
        if not path.is_file():
            continue
        data = bytearray(path.read_bytes())
        last = max(0, len(data) - 1) // 8192 * 8192
        for offset in dice.choice([[0], [4096], [0, 4096], [last], [last + 4096], [last, last + 4096]]):
            if (offset := offset + dice.randrange(dice.choice([128, 256, 4096]))) < len(data):
                data[offset] ^= 0x10
        path.write_bytes(data[: dice.choice([len(data)] * 4 + [100, 4100])])
    if isinstance(victim, TransferEnd) and victim.role == "recv" and whole and victim.files()[1].exists():
        victim.look()
        os.truncate(victim.files()[1], dice.randrange(victim.files()[1].stat().st_size + 1))
        victim.done_in = None
    record("disk", node=victim.name, how=how, whole=whole)


def duration():
    length = dice.choice([0.1, 0.5, 1.5, 1.5, 3, 3, 8, 13]) * dice.uniform(0.6, 1.2)
    return min(args.longest, max(args.shortest, length))


def after(delay, action):
    later.append((time.monotonic() + delay, action))


def network_fault(kind):
    a, b = dice.sample(range(args.hosts), 2)
    both = lambda host: f"{{ 10.1.{host}.2-10.1.{host}.127, 10.2.{host}.2 }}"
    link = lambda source, target: f"ip saddr {both(source)} ip daddr {both(target)}"
    around = [f"ip saddr {both(a)}", f"ip daddr {both(a)}"]
    dead = dice.choice([1, 1, 2, 4])
    rules = {
        "cut": [f"{link(a, b)} drop", f"{link(b, a)} drop"],
        "oneway": [f"{link(a, b)} drop"],
        "isolate": [f"{side} drop" for side in around],
        "reject": [f"{link(a, b)} meta l4proto udp reject with icmp type {dice.choice(['net', 'host'])}-unreachable"],
        "deaf": [f"{around[1]} drop"],
        "mute": [f"{around[0]} drop"],
        "lag": [f"{side} meta mark set 7" for side in around],
        "unplug": [],
        "link-mtu": [],
        "loss": [f"{side} numgen random mod 100 < {dice.choice([1, 3, 8])} drop" for side in around],
        "unruly": [
            f"{side} meta l4proto udp numgen random mod 100 < {dice.choice([2, 10])} meta mark set 7" for side in around
        ],
        "path": [
            f"{side} jhash ip saddr . ip daddr . udp sport . udp dport mod 8 seed {dice.getrandbits(30)} < {dead} drop"
            for side in around
        ],
        "mtu": [f"{around[1]} meta length > {dice.choice([1000, 1400])} drop"],
    }[kind]
    if kind == "unplug":
        if a in unplugged or a in broken_nics:
            return
        unplugged.add(a)
    if kind == "lag":
        if lags[a]:
            return
        lags[a] = dice.choice([2, 3, 4])
    name, began = dice.getrandbits(48), time.monotonic()
    router.add(name, *rules)
    if kind == "unplug":
        fabric.sh(f"ip link set h{a}r0 down; ip link set h{a}r1 down")
    if kind == "link-mtu":
        fabric.sh(f"ip route replace 10.1.{a}.0/25 dev h{a}r0 mtu lock {dice.randrange(600, 1500)} || true")
    record("fault", kind=kind, id=name, a=a, b=b, began=began, dead=dead)

    def repair():
        began = time.monotonic()
        router.remove(name)
        if kind == "unplug":
            fabric.sh(f"ip link set h{a}r0 up; ip link set h{a}r1 up")
            unplugged.remove(a)
        if kind == "lag":
            after(0.1, lambda: lags.__setitem__(a, 0))  # Marked packets may still be queued.
        if kind == "link-mtu":
            fabric.sh(f"ip route flush 10.1.{a}.0/25")
            for host in hosts:
                host.sh("ip route flush cache")
        record("repair", id=name, began=began)

    after(duration(), repair)


unplugged, broken_nics, mended = set(), {}, [0, 0]


def nic_fault():
    """Breaks one NIC of a host that has two. All broken NICs are of one rail, so that the other rail works."""
    free = [host for host in hosts if two_nics[host.number] and host.number not in {*broken_nics, *unplugged}]
    rail = next(iter(broken_nics.values()), dice.randrange(2))
    if not free or time.monotonic() - mended[1 - rail] < dice.choice([0.5, 6]):
        return
    host, how = dice.choice(free), dice.choice(["down", "carrier", "address", "in", "out", "both"])
    name, began, own = dice.getrandbits(48), time.monotonic(), host.addresses[rail]
    broken_nics[host.number] = rail
    router.add(
        name, *[f"ip daddr {own} drop"] * (how in ("in", "both")), *[f"ip saddr {own} drop"] * (how in ("out", "both"))
    )
    if how == "carrier":
        fabric.sh(f"ip link set {host.port(rail)} down")
    if how in ("down", "address"):
        host.sh(f"ip link set eth{rail} down" if how == "down" else f"ip addr flush dev eth{rail}")
    record("fault", kind="nic", id=name, a=host.number, b=None, began=began, rail=rail, how=how)

    def repair():
        began = time.monotonic()
        router.remove(name)
        fabric.sh(f"ip link set {host.port(rail)} up")
        host.raise_nic(rail)
        del broken_nics[host.number]
        mended[rail] = time.monotonic()
        record("repair", id=name, began=began)

    after(duration() * args.nic_scale, repair)


def hold(victims, delay, release):
    for victim in victims:
        victim.busy = True

    def free():
        for victim in victims:
            release(victim)
            victim.busy = False

    after(delay, free)


def fail_over(victim):
    """Freezes a node, and starts a successor from a copy of its disk."""
    old, victim.process, began = victim.process, None, time.monotonic()
    old.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    replaced.append(old)
    victim.successors += 1
    shutil.copytree(victim.disk.rename(victim.disk.with_name(f"{victim.name}.{victim.successors}")), victim.disk)
    if args.named:
        victim.move()
    else:
        victim.env["PORT"] = "0"
    record("failover", node=victim.name, pid=old.pid, began=began)
    after(pause := duration(), lambda: (record("wake", node=victim.name, pid=old.pid), old.send_signal(signal.SIGCONT)))
    after(pause + args.stream_timeout + 2, lambda: (old.kill(), old.wait()))


def duplicate(name):
    """A founder freezes, and is started again elsewhere. The others go on and end, and only then does it wake."""
    members = [nodes[each] for each in plan["jobs"][name]["nodes"]]
    victim = dice.choice(members)

    def replace():
        if any(each.busy or not each.process for each in members):
            return duplicated.remove(name)
        old, began = victim.process, time.monotonic()
        old.send_signal(signal.SIGSTOP)
        record("failover", kind="duplicate", node=victim.name, pid=old.pid, began=began)
        victim.move()
        victim.env["CLAIMS"] = "1"
        victim.start()
        del victim.env["CLAIMS"]
        after(4, lambda: end(old))

    def end(old):
        for each in members:
            each.kill()
        hold(members, args.silence + 2, lambda _: None)
        after(0.5, lambda: (record("wake", node=victim.name, pid=old.pid), old.send_signal(signal.SIGCONT)))
        after(args.silence + 2, lambda: (old.kill(), old.wait(), duplicated.remove(name)))

    duplicated.add(name)
    set_round(name, rounds[name] + 1)  # Only the first generation has a list that a second process can be given.
    after(3, replace)


duplicated, replaced = set(), []


def fault(kind):
    if kind == "rerun":
        return reruns_due.update(plan["transfers"])
    if kind == "duplicate":
        jobs = [name for name, job in plan["jobs"].items() if job["kind"] == "member" and name not in duplicated]
        return args.named and jobs and duplicate(dice.choice(jobs))
    free = [each for each in nodes.values() if not each.busy and each.process]
    if kind == "rekey":
        if len(free) < len([each for each in nodes.values() if each.process]) or dice.random() < 0.7:
            return
        for victim in free:
            victim.kill()
        new_key()
        return record("rekey")
    if kind == "failover":
        victims = [
            each
            for each in free
            if each.name.startswith("streams")
            and each.started < time.monotonic() - 3
            and (args.named or each.name not in {f"streams-{spec['receiver']}" for spec in plan["streams"]})
        ]
        # If both ends of a stream were replaced at once, the old pair could not know of the new one.
        return victims and all(each.poll() is not None for each in replaced) and fail_over(dice.choice(victims))
    if kind == "suspend":  # As a batch system does: all processes stop, and later go on within half a second.
        length = dice.uniform(1, 2.5) * max(args.silence, args.stream_timeout)
        for victim in free if not any(each.busy for each in nodes.values()) else []:
            record("pause", node=victim.name, all=True)
            victim.process.send_signal(signal.SIGSTOP)
            hold(
                [victim],
                length + dice.uniform(0, 0.5),
                lambda victim: (victim.process.send_signal(signal.SIGCONT), record("resume", node=victim.name)),
            )
        return
    if kind == "nic":
        return nic_fault()
    if kind.endswith("-disk"):
        victims = [
            each
            for each in nodes.values()
            if each.name.startswith(("streams", "send", "recv")) and not each.mode.exists()
        ]
        for victim in dice.sample(victims, min(len(victims), 3 if kind == "slow-disk" else 1)):
            record("disk-mode", node=victim.name, kind=kind)
            victim.mode.write_text({"slow-disk": "s", "hung-disk": "h", "bad-disk": "f"}[kind])
            after(
                duration() * {"slow-disk": 5, "hung-disk": 1, "bad-disk": 0.2}[kind],
                lambda victim=victim: (victim.mode.unlink(), record("disk-well", node=victim.name)),
            )
        return
    if kind not in ("kill", "disk", "pause"):
        return network_fault(kind)
    if kind == "disk":
        free = [each for each in free if each.name.startswith(("streams", "send", "recv"))]
    if not free:
        return
    victims = [dice.choice(free)]
    if dice.random() < 0.25:
        victims = [each for each in free if each.host == victims[0].host]
    if kind == "pause":
        for victim in victims:
            record("pause", node=victim.name)
            victim.process.send_signal(signal.SIGSTOP)
        return hold(
            victims,
            duration(),
            lambda victim: (victim.process.send_signal(signal.SIGCONT), record("resume", node=victim.name)),
        )
    for victim in victims:
        victim.kill()
        if kind == "disk":
            harm_disk(victim)
    hold(victims, dice.choice([0, 0, duration()]), lambda victim: None)


def run(until, next_fault):
    while (now := time.monotonic()) < until:
        for entry in [entry for entry in later if entry[0] <= now]:
            later.remove(entry)
            entry[1]()
        for each in nodes.values():
            if not each.busy:
                each.tend()
        advance_rounds()
        if now >= next_fault and args.faults:
            next_fault = now + args.shortest + dice.expovariate(1 / args.every)
            fault(dice.choice(args.faults.split()))
            if "disk" in args.faults:
                back_up(dice.choice(list(nodes.values())))
        time.sleep(0.02)


run(time.monotonic() + args.seconds, time.monotonic() + args.first)
reruns_due.clear()
while duplicated:
    run(time.monotonic() + 0.1, float("inf"))
later[:] = [(0, action) for _, action in later]
run(time.monotonic() + 0.1, float("inf"))
record("calm")
run(time.monotonic() + max(args.stream_timeout, args.silence) + args.calm, float("inf"))
record("end")
for each in nodes.values():
    if each.process:
        each.process.kill()
        each.process.wait()
for part in ("done", "backups", "files", "modes", "disks"):
    shutil.rmtree(folder / part)
