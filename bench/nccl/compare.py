"""Times the plugin beside kernel TCP behind the same table.

usage: python3 bench/nccl/compare.py BUILD_FOLDER (speed | sharing) [CASE...]

`speed` runs one job on two hosts that a veth pair joins, each with cores of its own. It leaves out the cases that need
more cores than there are. `sharing` runs four jobs on a link that the kernel shapes. Both need root.
"""

import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import mean
from typing import NamedTuple


class Case(NamedTuple):
    cores: int  # Of each host.
    ranks: int = 1
    mtu: int = 9000
    shape: str = "--slice 1048576 --in-flight 4"  # That of NCCL's rings.
    size: int = 500_000_000


CASES = {
    "1-core": Case(1),
    "3-cores": Case(3),
    "6-cores": Case(6),
    "9-cores": Case(9),
    "8-ranks": Case(16, ranks=8, size=1_000_000_000),
    "mtu-4096": Case(6, mtu=4096),
    "mtu-1500": Case(6, mtu=1500),
    "128KB": Case(6, shape="--slice 131072 --in-flight 8"),
    "4KB": Case(6, shape="--slice 4096 --in-flight 8", size=50_000_000),
    "32-channels": Case(6, shape="--channels 32"),
}
# Four of these load 1 Gbit/s to 84%.
JOB = "--compute-ms 250 --bytes 8400000 --iterations 60"
SHAPES = {
    "one burst": "",
    "four buckets": "--buckets 4 --slice 262144",
    "0.5 ms in flight": "--slice 8192",
}


def run(build: Path, plugin: str, options: str, hosts: list[str], jobs: int = 1) -> list[list[float]]:
    """Each job's mean and median iteration, in milliseconds."""
    command = [str(build / "bench/nccl/nccl_bench"), str(build / f"libnccl-net-{plugin}.so"), *options.split()]
    command += ["--namespaces", *hosts]
    environment = os.environ | {"NCCL_SOCKET_IFNAME": "eth0", "TAKETURNS_SHARED_MEMORY": "0"}
    started = [subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) for _ in range(jobs)]
    outputs = [each.communicate()[0] for each in started]
    if any(each.returncode for each in started):
        sys.exit(f"{' '.join(command)} failed")
    return [[float(word) for word in output.split()] for output in outputs]


@contextmanager
def namespaces(*labels: str) -> Iterator[list[str]]:
    names = [f"nccl-bench-{os.getpid()}-{label}" for label in labels]
    try:
        set_up([f"ip netns add {name}" for name in names])
        yield names
    finally:
        for name in names:
            subprocess.run(["ip", "netns", "delete", name], check=False)


def set_up(commands: list[str]) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def bring_up(hosts: list[str], addresses: list[str]) -> None:
    for host, address in zip(hosts, addresses, strict=True):
        set_up([f"ip -n {host} addr add {address}/24 dev eth0", f"ip -n {host} link set eth0 up"])
    for host in hosts:  # Carrier comes a moment after a link is set up.
        while b"state UP" not in subprocess.check_output(["ip", "-n", host, "link", "show", "eth0"]):
            time.sleep(0.01)


@contextmanager
def direct_link(mtu: int) -> Iterator[list[str]]:
    with namespaces("a", "b") as hosts:
        set_up([f"ip -n {hosts[0]} link add eth0 mtu {mtu} type veth peer name eth0 mtu {mtu} netns {hosts[1]}"])
        bring_up(hosts, ["10.0.0.1", "10.0.0.2"])
        # BBR's pacing would cost the baselines a third of their rate.
        set_up([f"ip -n {host} route replace 10.0.0.0/24 dev eth0 congctl cubic" for host in hosts])
        yield hosts


@contextmanager
def shaped_link() -> Iterator[list[str]]:
    """Two hosts' namespaces, and a router between them with 1 Gbit/s and 10 ms of buffer each way."""
    with namespaces("router", "a", "b") as (router, *hosts):
        commands = [f"ip netns exec {router} sysctl -qw net.ipv4.ip_forward=1"]
        for index, host in enumerate(hosts):
            commands += [
                f"ip -n {router} link add port{index} mtu 9000 type veth peer name eth0 mtu 9000 netns {host}",
                f"ip -n {router} addr add 10.0.{index}.1/24 dev port{index}",
                f"ip -n {router} link set port{index} up",
                f"tc -n {router} qdisc add dev port{index} root tbf rate 1gbit burst 128kb latency 10ms",
            ]
        set_up(commands)
        bring_up(hosts, ["10.0.0.2", "10.0.1.2"])
        set_up([f"ip -n {host} route add default via 10.0.{n}.1 congctl cubic" for n, host in enumerate(hosts)])
        yield hosts


def compare_rates(build: Path, case: Case) -> str:
    """The baselines get a thread on each core by running as many ranks, which share nothing."""
    size = case.size
    contenders = [("taketurns", case.ranks), ("tcp", case.ranks), ("tcp", case.cores), ("tls", case.cores)]
    with direct_link(case.mtu) as hosts:
        options = f"--cores {case.cores} {case.shape} --bytes {size}"
        rates = {
            (plugin, ranks): size * 8e-6 / run(build, plugin, f"{options} --iterations 6 --ranks {ranks}", hosts)[0][1]
            for plugin, ranks in dict.fromkeys(contenders)
        }
    return ", ".join(f"{rates[each]:.1f}" for each in contenders)


def speed(build: Path, names: list[str]) -> None:
    print("Gbit/s each way: the plugin, TCP with a thread a rank, TCP with a thread a core, TLS with a thread a core")
    for name in names or CASES:
        if 2 * CASES[name].cores <= len(os.sched_getaffinity(0)):
            print(f"{name}: {compare_rates(build, CASES[name])}", flush=True)
    with direct_link(9000) as hosts:
        options = f"--cores {min(6, len(os.sched_getaffinity(0)) // 2)} --channels 1 --bytes 4096 --iterations 9000"
        times = [f"{name} {run(build, name, options, hosts)[0][1] * 1e3:.1f}" for name in ("taketurns", "tcp", "tls")]
    print(f"Microseconds to exchange 4 KB: {', '.join(times)}")


def share_a_link(build: Path, plugin: str, shape: str) -> str:
    with shaped_link() as hosts:
        options = f"{JOB} {SHAPES[shape]}"
        alone = run(build, plugin, options.replace("--iterations 60", "--iterations 18"), hosts)[0][0]
        together = mean(job[0] for job in run(build, plugin, options, hosts, jobs=4))
    return f"{shape}, {plugin}: {alone:.1f} ms alone, {together:.1f} together ({together / alone - 1:+.1%})"


def sharing(build: Path, names: list[str]) -> None:
    for shape in names or SHAPES:
        for plugin in ("taketurns", "tcp"):
            print(share_a_link(build, plugin, shape), flush=True)


if __name__ == "__main__":
    known = {"speed": list(CASES), "sharing": list(SHAPES)}
    if len(sys.argv) < 3 or sys.argv[2] not in known or not set(sys.argv[3:]) <= set(known[sys.argv[2]]):
        sys.exit(f"{__doc__}The cases are {known}.")
    {"speed": speed, "sharing": sharing}[sys.argv[2]](Path(sys.argv[1]).resolve(), sys.argv[3:])
