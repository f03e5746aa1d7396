"""Hosts and routers as network namespaces, links shaped by the kernel, jobs as processes, and the judge of their
bursts.

Rates are in Mbit/s, sizes in bytes, moments in seconds since the network was built, and durations in milliseconds.
"""

import os
import secrets
import signal
import statistics
import subprocess
import sys
import time

CONTROL = os.environ.get("CONTROL", "0") not in ("", "0")
VERBOSE = os.environ.get("VERBOSE", "0") not in ("", "0")
MB = 1_000_000
WIRE_BYTES_PER_BYTE = 1.065  # Headers included, at an MTU of 1,500.
KEY = secrets.token_hex(32)
median, mean = statistics.median, statistics.fmean


def setting(name, default):
    """A number of the script that the environment may change."""
    return type(default)(os.environ.get(name, default))


class Net:
    def __init__(self):
        self.nodes, self.links, self.processes, self.ports = [], [], [], 7000
        self.prefix = secrets.token_hex(2)

    def space(self, node):
        return f"{self.prefix}-{node}"

    def address(self, node):
        return f"10.0.0.{self.nodes.index(node) + 1}"

    def run(self, node, command):
        subprocess.run(["ip", "netns", "exec", self.space(node), "sh", "-ec", command], check=True)

    def spawn(self, node, command, **options):
        self.processes.append(subprocess.Popen(["ip", "netns", "exec", self.space(node), *command], **options))
        return self.processes[-1]

    def link(self, one, two, rate=0, buffer=10, delay=0, routed=True):
        """A full-duplex link. It is not shaped if `rate` is 0. Only a `routed` link is used at first."""
        self.nodes += [node for node in (one, two) if node not in self.nodes]
        self.links.append((one, two, rate, buffer, delay, routed))
        return self

    def hosts(self, router, *names, nic=0):
        for name in names:
            self.link(name, router, nic, buffer=20)
        return self

    def shape(self, node, toward, rate, buffer=10, bucket=0.25):
        """With a buffer of 0 and a larger bucket, the port acts as a policer."""
        bucket, limit = max(4600, int(rate * 125 * bucket)), max(3100, int(rate * 125 * buffer))
        self.run(node, f"tc qdisc replace dev to-{toward} root tbf rate {rate}mbit burst {bucket} limit {limit}")

    def build(self, mtu=1500):
        """Every interface sends single packets, as a real wire carries them."""
        cables = [f"cable{index}" for index, link in enumerate(self.links) if link[4]]
        batch = "".join(f"netns add {self.space(node)}\n" for node in self.nodes + cables)
        own = {node: f"link set lo up\naddress add {self.address(node)}/32 dev lo\n" for node in self.nodes}
        for index, (one, two, _, _, delay, _) in enumerate(self.links):
            pairs = [(one, f"to-{two}", two, f"to-{one}")]
            if delay:
                cable = f"cable{index}"
                pairs = [(one, f"to-{two}", cable, "one"), (two, f"to-{one}", cable, "two")]
                own[cable] = f"link set one mtu {mtu} up\nlink set two mtu {mtu} up\n"
            for a, a_end, b, b_end in pairs:
                batch += (
                    f"link add name {a_end} netns {self.space(a)} type veth peer name {b_end} netns {self.space(b)}\n"
                )
            for node, toward in (one, two), (two, one):
                own[node] += (
                    f"link set to-{toward} addrgenmode none\n"
                    f"link set to-{toward} address 02:00:00:00:00:01 mtu {mtu} gso_max_segs 1 up\n"
                    f"neighbour add 169.254.0.1 lladdr 02:00:00:00:00:01 dev to-{toward} nud permanent\n"
                )
        subprocess.run(["ip", "-batch", "-"], input=batch, text=True, check=True)
        for node in self.nodes:
            own[node] += "".join(self.route_command(node, to, hop) + "\n" for to, hop in self.next_hops(node).items())
        for node, commands in own.items():
            subprocess.run(["ip", "-n", self.space(node), "-batch", "-"], input=commands, text=True, check=True)
        for node in self.nodes:
            self.run(
                node, "cd /proc/sys/net/ipv4; echo 1 > ip_forward; for f in conf/*/rp_filter; do echo 0 > $f; done"
            )
        for index, (one, two, rate, buffer, delay, _) in enumerate(self.links):
            if rate:
                self.shape(one, two, rate, buffer)
                self.shape(two, one, rate, buffer)
            if delay:
                delays = delay if isinstance(delay, tuple) else (delay, delay)
                self.spawn(f"cable{index}", [os.environ["PROGRAMS"] + "/cable", *map(str, delays)])
        self.origin = time.monotonic() + 0.8
        return self

    def next_hops(self, node):
        hops, reached = {}, [node]
        for here in reached:
            for one, two, *_, routed in self.links:
                there = two if one == here else one if two == here else None
                if routed and there and there not in reached:
                    reached.append(there)
                    hops[there] = hops.get(here, there)
        return hops

    def route_command(self, node, to, hop):
        return f"route replace {self.address(to)}/32 via 169.254.0.1 dev to-{hop} onlink src {self.address(node)}"

    def route(self, node, to, hop):
        self.run(node, "ip " + self.route_command(node, to, hop))

    def drop(self, router, rule):
        """Drops the forwarded packets that match an nft expression, or nothing if it is empty."""
        chain = "add table ip t; add chain ip t c { type filter hook forward priority 0; }; flush chain ip t c"
        self.run(router, f"nft '{chain}" + (f"; add rule ip t c {rule} drop'" if rule else "'"))

    def lose(self, router, host, percent):
        """Random loss of the packets toward a host."""
        rule = f"ip daddr {self.address(host)} numgen random mod 10000 lt {int(percent * 100)}"
        self.drop(router, rule if percent else "")

    def at(self, moment):
        time.sleep(max(0, self.origin + moment - time.monotonic()))

    def worker(self, node, **options):
        words = [f"{k}={','.join(map(str, v)) if isinstance(v, list) else v}" for k, v in options.items()]
        path = f"{os.environ['WORK']}/{self.prefix}-{len(self.processes)}"
        command = [os.environ["PROGRAMS"] + "/job", f"key={KEY}", f"origin={self.origin}", *words]
        process = self.spawn(node, command, stdout=open(path, "w"))
        process.path = path
        return process

    def job(self, sender, receivers, receiver=None, **options):
        """One sender, and a receiver on each of the hosts named. For the options, see job.cpp."""
        if receiver is None:
            receiver = {}
        receivers, peers, ends = receivers.split(), [], []
        for host in receivers:
            self.ports += 1
            peers.append(f"{self.address(host)}:{self.ports}")
            ends.append(self.worker(host, port=self.ports, sources=sender, **receiver))
        return Job(sender, self.worker(sender, name=sender, peers=peers, seed=self.ports, **options), ends)

    def python(self, node, code):
        return self.spawn(node, [sys.executable, "-c", code])

    def tcp(self, sender, receiver, start, stop, kind="cubic", window=0):
        """A kernel TCP connection that sends without a pause between two moments."""
        self.ports += 1
        where = (self.address(receiver), self.ports)
        self.python(
            receiver,
            f"import socket\ns = socket.socket()\n"
            f"if {window}: s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, {window})\n"
            f"s.bind({where}); s.listen()\n"
            "c = s.accept()[0]\ntry:\n    while c.recv(1 << 20): pass\nexcept OSError: pass",
        )
        self.python(
            sender,
            f"import socket, struct, time\ntime.sleep(max(0, {self.origin + start} - time.monotonic()))\n"
            f"s = socket.socket(); s.setsockopt(6, socket.TCP_CONGESTION, b'{kind}'); s.connect({where})\n"
            f"while time.monotonic() < {self.origin + stop}: s.sendall(bytes(1 << 18))\n"
            "s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0)); s.close()",
        )

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()


class Job:
    def __init__(self, name, sender, receivers):
        self.name, self.sender, self.receivers, self.all = name, sender, receivers, None

    def bursts(self, after=-1, before=1e9, size=None):
        """Waits for the job, and returns the durations of the bursts that began between two moments."""
        if self.all is None:
            if self.sender.wait() != 0:
                sys.exit(f"the job on {self.name} failed")
            lines = open(self.sender.path).read().splitlines()
            self.all = [tuple(map(float, line.split())) for line in lines if line[0] != "#"]
            if VERBOSE:
                print(self.name, " ".join(f"{b[0]:.2f}:{b[1]:.0f}" for b in self.all))
                print(*(line + "\n" for line in lines if line[0] == "#"), sep="", end="")
        return [b[1] for b in self.all if after <= b[0] < before and size in (None, b[2])]

    def iteration(self, after):
        """The mean time from one burst's start to the next one's."""
        self.bursts()
        starts = [b[0] for b in self.all if b[0] >= after]
        return 1e3 * (starts[-1] - starts[0]) / (len(starts) - 1)


def share_two_cores():
    """Everything that starts from now on shares two cores, so that senders are now and then late by a millisecond."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])


def freeze(process, duration):
    process.send_signal(signal.SIGSTOP)
    time.sleep(duration / 1e3)
    process.send_signal(signal.SIGCONT)


def dumbbell(senders, rate, buffer=10, nic=0, delay=0):
    """Hosts such as "a" on one router, and their peers such as "a2" on another. It has yet to be built."""
    net = Net().hosts("left", *senders, nic=nic).link("left", "right", rate, buffer, delay)
    return net.hosts("right", *(name + "2" for name in senders))


def share_time(size, rate, flows=1):
    """A burst's time if the link is divided equally among its flows."""
    return size * WIRE_BYTES_PER_BYTE * 8e-3 / rate * flows


def judge(what, bursts, share, buffer=10, allowed=0.1, is_last=True):
    """The bound is broken if more than the `allowed` part of the bursts is over it, and that ends the script.

    That part is for the stalls of a busy machine, which are no fault of the transport's. A fault that shows only in
    some runs is played for several rounds, and a clean round ends the script only if it `is_last`.
    """
    if not bursts:
        sys.exit("no burst was timed")
    bound = 1.5 * share + buffer
    over = sum(took > bound for took in bursts)
    verdict(
        over > allowed * len(bursts),
        f"{what}: {over} of {len(bursts)} bursts over the bound of {bound:.0f} ms; the median took "
        f"{median(bursts) / share:.2f} and the worst {max(bursts) / share:.2f} times the equal-share time",
        is_last,
    )


def judge_each(jobs, rate, buffer=10, after=3, allowed=0.2, is_last=True):
    """As judge(), for the worst of several jobs on one link. `jobs` maps each job to the size of its bursts."""

    def part_over(job):
        bursts, bound = job.bursts(after), 1.5 * share_time(jobs[job], rate, len(jobs)) + buffer
        return sum(took > bound for took in bursts) / max(len(bursts), 4)

    worst = max(jobs, key=part_over)
    share = share_time(jobs[worst], rate, len(jobs))
    judge(f"the worst job ({worst.name})", worst.bursts(after), share, buffer, allowed, is_last)


def verdict(is_broken, figure, is_last=True):
    print(figure, flush=True)
    if is_broken or is_last:
        os._exit(11 if is_broken else 0)


def main():
    subprocess.run("mount -t tmpfs none /run", shell=True, check=True)
    exec(open(os.environ["WORK"] + "/script.py").read(), dict(globals()))
