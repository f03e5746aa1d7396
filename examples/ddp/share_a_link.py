"""Runs some copies of train.py, of two ranks each, across one link that the kernel shapes: on Gloo and on Taketurns.

It also runs the same jobs with a link each. Time lost is how much longer an iteration spends waiting, not computing,
when the link is shared: a processor's speed can drift by more than that between two runs. A job is computing until
its slower rank is done. The jobs have settled once they lose under 5% of an iteration for the rest of the run.

It needs iproute2, a core for each rank and two more, and either root or user namespaces. It leaves nothing behind.
"""

import argparse
import contextlib
import os
import select
import signal
import statistics
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

# Each contender's backend, and the congestion control of its TCP connections.
CONTENDERS = {"gloo-cubic": ("gloo", "cubic"), "gloo-bbr": ("gloo", "bbr"), "taketurns": ("taketurns", "reno")}
INSIDE = "SHARE_A_LINK_INSIDE"

Process = subprocess.Popen[str]


class Iteration(NamedTuple):
    """In milliseconds."""

    whole: float
    waiting: float

    @staticmethod
    def read(*lines: str) -> "Iteration":
        """From each rank's line."""
        whole, computing = ([1e3 * float(line.split()[column]) for line in lines] for column in (1, 2))
        return Iteration(statistics.fmean(whole), statistics.fmean(whole) - max(computing))

    @staticmethod
    def mean(iterations: Iterable["Iteration"]) -> "Iteration":
        whole, waiting = zip(*iterations, strict=True)
        return Iteration(statistics.fmean(whole), statistics.fmean(waiting))


def run(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def lay_out(options: argparse.Namespace, router_core: int) -> None:
    """Makes a link for each job: the hosts at its two ends are namespaces, and this one is the router between them."""
    run("mount -t tmpfs none /run", "mount -t sysfs none /sys")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    limit = int(options.gbit * 1e9 / 8 * options.buffer_ms / 1e3)
    for link in range(options.jobs):
        for side in range(2):
            host, net = f"host{link}-{side}", f"192.168.{2 * link + side}"
            run(
                f"ip netns add {host}",
                f"ip link add {host} type veth peer name eth0 netns {host}",
                f"ip address add {net}.1/24 dev {host}",
                f"ip link set {host} up",
                f"tc qdisc add dev {host} root tbf rate {options.gbit}gbit burst 128k limit {limit}",
                f"ip -n {host} address add {net}.2/24 dev eth0",
                f"ip -n {host} link set eth0 up",
                f"ip -n {host} link set lo up",
            )
            # The router gets a core, so that its work does not slow the senders. Only real root may do this.
            mask = f"{1 << router_core % 32:x}" + ",00000000" * (router_core // 32)
            with contextlib.suppress(PermissionError):
                Path(f"/sys/class/net/{host}/queues/rx-0/rps_cpus").write_text(mask)


def start_rank(job: int, rank: int, link: int, congestion_control: str, arguments: list[str]) -> Process:
    host, gateway = f"host{link}-{rank}", f"192.168.{2 * link + rank}.1"
    run(f"ip -n {host} route replace 192.168.0.0/16 via {gateway} congctl {congestion_control}")
    place = {"RANK": rank, "WORLD_SIZE": 2, "MASTER_ADDR": f"192.168.{2 * link}.2", "MASTER_PORT": 29500 + job}
    variables = {**place, "OMP_NUM_THREADS": 1, "GLOO_SOCKET_IFNAME": "eth0", "TORCH_CPP_LOG_LEVEL": "ERROR"}
    return subprocess.Popen(
        ["ip", "netns", "exec", host, sys.executable, Path(__file__).with_name("train.py"), *arguments],
        env=os.environ | {name: str(value) for name, value in variables.items()},
        stdout=subprocess.PIPE,
        text=True,
    )


def line_up(leaders: list[Process]) -> None:
    """Jobs take unequal times to start, so each is held after its first iteration, and all are let go together."""
    waiting = {leader.stdout: leader for leader in leaders if leader.stdout}
    while waiting:
        for output in select.select(waiting, [], [])[0]:
            output.readline()
            waiting.pop(output).send_signal(signal.SIGSTOP)
    for leader in leaders:
        leader.send_signal(signal.SIGCONT)


def train(contender: str, links: int, iterations: int, options: argparse.Namespace) -> list[list[Iteration]]:
    """Returns each job's iterations."""
    backend, congestion_control = CONTENDERS[contender]
    arguments = [f"--backend={backend}", f"--iterations={iterations + 2}", *options.train]
    ranks = [
        start_rank(job, rank, job % links, congestion_control, arguments)
        for job in range(options.jobs)
        for rank in (0, 1)
    ]
    line_up(ranks[::2])
    outputs = [rank.communicate()[0] for rank in ranks]
    if any(rank.returncode for rank in ranks):
        sys.exit(f"A job failed on {contender}.")
    # This leaves out the first iteration, and the one that was held.
    lines = [output.splitlines()[-iterations:] for output in outputs]
    return [list(map(Iteration.read, *lines[first : first + 2])) for first in range(0, len(lines), 2)]


def settled_after(lost: list[float], limit: float) -> int | None:
    """The first iteration from which no five in a row lose `limit` on average, up to the end of the run.

    That must cover a third of the run. A short calm at the end proves nothing, since some jobs have finished by then.
    """
    unsettled = [start for start in range(len(lost) - 4) if statistics.fmean(lost[start : start + 5]) >= limit]
    first = unsettled[-1] + 1 if unsettled else 0
    return first if 3 * (len(lost) - first) >= len(lost) else None


def describe(apart: list[list[Iteration]], together: list[list[Iteration]]) -> list[str]:
    alone = Iteration.mean(map(Iteration.mean, apart))
    rounds = [Iteration.mean(iterations) for iterations in zip(*together, strict=True)]
    lost = [iteration.waiting - alone.waiting for iteration in rounds]
    settled = settled_after(lost, 0.05 * alone.whole)
    return [
        f"{alone.whole:.0f}",
        f"{Iteration.mean(rounds).whole:.0f}",
        f"{statistics.mean(lost):.1f}",
        "never" if settled is None else str(settled),
        " ".join(f"{statistics.mean(lost[start : start + 10]):.0f}" for start in range(0, len(lost), 10)),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--contenders", nargs="+", choices=CONTENDERS, default=list(CONTENDERS))
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--iterations", type=int, default=100)
    parser.add_argument("--gbit", type=float, default=3, help="the link's rate")
    parser.add_argument("--buffer-ms", type=float, default=10)
    parser.add_argument("train", nargs="*", help="options for train.py, after --")
    options = parser.parse_args()
    if options.iterations < 20:
        parser.error("--iterations must be at least 20")
    if not 2 <= options.jobs <= 100:
        parser.error("--jobs must be from 2 to 100")
    if INSIDE not in os.environ:
        if "taketurns" in options.contenders:
            subprocess.run([sys.executable, "-m", "taketurns_torch"], check=True, stdout=subprocess.DEVNULL)
        as_user = [] if os.geteuid() == 0 else ["--map-root-user"]
        unshare = ["unshare", *as_user, "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        path = f"{os.environ['PATH']}:/usr/sbin:/sbin"
        os.execvpe("unshare", [*unshare, sys.executable, *sys.argv], os.environ | {INSIDE: "1", "PATH": path})

    *job_cores, router_core = sorted(os.sched_getaffinity(0))
    lay_out(options, router_core)
    os.sched_setaffinity(0, job_cores or [router_core])
    print("| backend | a link each, ms | one link, ms | lost, ms | settled after | lost, by tens of iterations |")
    print("| --- " * 6 + "|", flush=True)
    for contender in options.contenders:
        apart = train(contender, options.jobs, options.iterations // 3, options)
        together = train(contender, 1, options.iterations, options)
        print(f"| {contender} | {' | '.join(describe(apart, together))} |", flush=True)


if __name__ == "__main__":
    main()
