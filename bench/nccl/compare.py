"""Times the plugin beside kernel TCP behind the same table.

usage: python3 bench/nccl/compare.py BUILD_FOLDER (speed | sharing)

`speed` runs one job on loopback. `sharing` runs four on a link that the kernel shapes, and needs root.
"""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import mean

SIZES = {"4 KB": (4096, 30_000), "100 MB": (100_000_000, 24), "1 GB": (1_000_000_000, 4)}
CONTENDERS = {"one lane": ("taketurns", 1), "four lanes": ("taketurns", 4), "tcp": ("tcp", 0)}
# Four of these load 1 Gbit/s to 84%.
JOB = "--compute-ms 250 --bytes 8400000 --iterations 60"
SHAPES = {
    "one burst": "",
    "four buckets": "--buckets 4 --slice 262144",
    "0.5 ms in flight": "--slice 8192",
}


def run(build: Path, plugin: str, options: str, interface: str, jobs: int = 1, lanes: int = 0) -> list[list[float]]:
    """Each job's mean and median iteration, in milliseconds."""
    command = [str(build / "bench/nccl/nccl_bench"), str(build / f"libnccl-net-{plugin}.so"), *options.split()]
    settings = {"NCCL_SOCKET_IFNAME": interface, "TAKETURNS_LANES": str(lanes), "TAKETURNS_SHARED_MEMORY": "0"}
    environment = os.environ | settings
    started = [subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) for _ in range(jobs)]
    outputs = [each.communicate()[0] for each in started]
    if any(each.returncode for each in started):
        sys.exit(f"{' '.join(command)} failed")
    return [[float(word) for word in output.split()] for output in outputs]


def speed(build: Path) -> None:
    for name, (size, iterations) in SIZES.items():
        options = f"--channels 1 --bytes {size} --iterations {iterations}"
        for label, (plugin, lanes) in CONTENDERS.items():
            median = run(build, plugin, options, "lo", lanes=lanes)[0][1]
            print(f"{name}, {label}: {median:.4g} ms, {size * 8e-6 / median:.1f} Gbit/s each way", flush=True)


@contextmanager
def shaped_link() -> Iterator[list[str]]:
    """Two hosts' namespaces, and a router between them with 1 Gbit/s and 10 ms of buffer each way."""
    router, *hosts = names = [f"nccl-bench-{os.getpid()}-{name}" for name in ("router", "a", "b")]
    commands = [f"ip netns add {name}" for name in names]
    commands.append(f"ip netns exec {router} sysctl -qw net.ipv4.ip_forward=1")
    for index, host in enumerate(hosts):
        commands += [
            f"ip -n {router} link add port{index} mtu 9000 type veth peer name eth0 mtu 9000 netns {host}",
            f"ip -n {router} addr add 10.0.{index}.1/24 dev port{index}",
            f"ip -n {router} link set port{index} up",
            f"tc -n {router} qdisc add dev port{index} root tbf rate 1gbit burst 128kb latency 10ms",
            f"ip -n {host} addr add 10.0.{index}.2/24 dev eth0",
            f"ip -n {host} link set eth0 up",
            f"ip -n {host} route add default via 10.0.{index}.1 congctl cubic",
        ]
    try:
        for command in [*commands, "sleep 1"]:  # Carrier comes a moment after a link is set up.
            subprocess.run(command.split(), check=True)
        yield hosts
    finally:
        for name in names:
            subprocess.run(["ip", "netns", "delete", name], check=False)


def share_a_link(build: Path, plugin: str, shape: str) -> str:
    with shaped_link() as hosts:
        options = f"{JOB} {SHAPES[shape]} --namespaces {' '.join(hosts)}"
        alone = run(build, plugin, options.replace("--iterations 60", "--iterations 18"), "eth0")[0][0]
        together = mean(job[0] for job in run(build, plugin, options, "eth0", jobs=4))
    return f"{shape}, {plugin}: {alone:.1f} ms alone, {together:.1f} together ({together / alone - 1:+.1%})"


def sharing(build: Path) -> None:
    for shape in SHAPES:
        for plugin in ("taketurns", "tcp"):
            print(share_a_link(build, plugin, shape), flush=True)


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[2] not in ("speed", "sharing"):
        sys.exit(__doc__)
    {"speed": speed, "sharing": sharing}[sys.argv[2]](Path(sys.argv[1]).resolve())
