#!/usr/bin/env python3
"""Times the collectives beside Open MPI, UCX and Gloo, and prints our time and CPU over the best peer's.

    TAKETURNS=build/taketurns TORCH_PYTHON=build/torch-2.13/bin/python beside_mpi.py

It needs root, g++, Debian's libopenmpi-dev and at least four cores, which it divides among the ranks. Without
TORCH_PYTHON it leaves PyTorch out. All traffic stays in network namespaces that vanish with it.
README.md has the method.
"""

import argparse
import collections
import contextlib
import ctypes
import itertools
import os
import re
import select
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
CORES = sorted(os.sched_getaffinity(0))
PLAIN_CALLS = ["all_reduce", "all_gather", "reduce_scatter", "broadcast", "all_to_all", "send"]
SIZES = [4, 2_600, 52_000, 730_000, 11_300_000]
CASES = [
    *itertools.product(PLAIN_CALLS, SIZES),
    *itertools.product(["all_reduce_bf16", "all_reduce_fp16", "average"], [4_700_000]),
    *itertools.product(["after_pause"], [730_000, 11_300_000]),
    ("send", 190_000),
    ("all_reduce", 67_000_000),
    ("buckets", 39_000_000),
    ("new_group", 4),
]
LAYOUTS = ["host:2", "host:4", "net:2", "net:4", "10gbit:2"]
SET_UP = ("join", "new_group")
BULK = 500_000

Figures = dict[tuple[str, str, int], dict[str, list[list[float]]]]  # By case and peer: each round's time and CPU time.
Memory = dict[str, dict[str, dict[str, float]]]  # By layout, peer and moment.
Ratio = tuple[float, float, str]  # Of the time and of the CPU time, and the case's name.


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def make_network(hosts: int, mtu: int) -> None:
    """Moves this process to a switch of its own, with a namespace for each host."""
    new_mounts, new_names, new_network = 0x2_0000, 0x400_0000, 0x4000_0000
    if ctypes.CDLL(None).unshare(new_mounts | new_names | new_network) != 0:
        sys.exit("cannot make a network namespace; this needs root")
    shell(f"""mount --make-rprivate /; mkdir -p /run/netns; mount -t tmpfs none /run/netns; hostname localhost
              ip link set lo up; ip link add switch mtu {mtu} up type bridge
              ip address add 10.9.0.254/24 dev switch""")
    for setting in Path("/proc/sys/net/bridge").glob("bridge-nf-call-*"):  # These belong to the new namespace.
        setting.write_text("0")
    for host in range(hosts):
        shell(f"""ip netns add speed{host}
                  ip link add port{host} mtu {mtu} master switch up type veth peer eth0 mtu {mtu} netns speed{host}
                  ip -n speed{host} link set lo up; ip -n speed{host} link set eth0 up
                  ip -n speed{host} address add 10.9.0.{host + 1}/24 dev eth0
                  ip -n speed{host} route replace 10.9.0.0/24 dev eth0 congctl cubic""")


def shape(hosts: int, kind: str) -> None:
    queue = "pfifo" if kind in ("host", "net") else f"tbf rate {kind} burst 256kb latency 10ms"
    for host in range(hosts):
        shell(f"tc -n speed{host} qdisc replace dev eth0 root {queue}")
        if queue == "pfifo":
            shell(f"tc -n speed{host} qdisc delete dev eth0 root")


class Rig:
    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder, self.options = folder, options
        self.builds = {"taketurns": Path(os.environ["TAKETURNS"]).resolve().parent}
        self.builds |= {each.split("=")[0]: Path(each.split("=")[1]).resolve().parent for each in options.other}
        self.prefixes = {"ompi": "/usr", "ucx": "/usr"} | dict(each.split("=") for each in options.mpi)
        self.script(
            "agent",
            """while [ "${1#10.9.}" = "$1" ]; do shift; done; host=$((${1##*.} - 1)); shift
                    exec ip netns exec speed$host unshare --uts sh -c "hostname speed$host; $*" """,
        )
        self.script(
            "pin",
            """export RANK=${RANK:-${OMPI_COMM_WORLD_RANK:-$PMI_RANK}}
                    cores=$(echo $CORES_BY_RANK | cut -d/ -f$((RANK + 1))); exec taskset -c $cores "$@" """,
        )
        flags = ["g++", "-std=c++20", "-O3", "-march=native", str(HERE / "calls.cpp")]
        compilers = []
        for name in options.peers:
            if name in self.builds:
                build = self.builds[name]
                (home,) = re.findall("CMAKE_HOME_DIRECTORY:INTERNAL=(.*)", (build / "CMakeCache.txt").read_text())
                more = [f"-I{home}/include", f"-L{build}", f"-Wl,-rpath,{build}", "-ltaketurns"]
            elif (prefix := self.prefixes.get(name)) == "/usr":
                more = ["-DWITH_MPI", *subprocess.check_output(["mpicc.openmpi", "--showme"], text=True).split()[1:]]
            elif prefix:
                more = ["-DWITH_MPI", f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lmpi"]
            else:
                continue
            compilers.append(subprocess.Popen([*flags, *more, "-o", folder / name]))
        if sum(each.wait() != 0 for each in compilers):
            sys.exit("cannot compile calls.cpp")

    def script(self, name: str, text: str) -> None:
        (self.folder / name).write_text(f"#!/bin/sh\n{text}\n")
        (self.folder / name).chmod(0o755)

    def mpi_launcher(self, peer: str, ranks: int, apart: bool) -> list[str]:
        hosts, agent = ",".join(f"10.9.0.{rank + 1}" for rank in range(ranks)), str(self.folder / "agent")
        prefix = self.prefixes[peer]
        if peer.startswith("mpich"):
            remote = ["-launcher", "ssh", "-launcher-exec", agent, "-hosts", hosts, "-iface", "switch"]
            return [f"{prefix}/bin/mpiexec.hydra", "-n", str(ranks), *(remote if apart else [])]
        settings = {"pml": "ob1", "btl": "self,tcp" if apart else "self,vader", "mpi_yield_when_idle": "0"}
        if peer.startswith("uc"):
            settings |= {"pml": "ucx", "pml_ucx_tls": "any", "pml_ucx_devices": "any"}
        if peer.startswith("ucc"):
            settings |= {"coll_ucc_enable": "1", "coll_ucc_priority": "100"}
        if apart:
            settings |= {"plm_rsh_agent": agent, "plm_rsh_no_tree_spawn": "1", "btl_tcp_if_include": "eth0"}
        words = [
            f"{prefix}/bin/mpirun" + (".openmpi" if prefix == "/usr" else ""),
            "--allow-run-as-root",
            "--bind-to",
            "none",
        ]
        words += ["-n", str(ranks), "--host", hosts if apart else f"localhost:{ranks}"]
        return words + [word for setting in settings.items() for word in ("--mca", *setting)]

    def commands(self, name: str, ranks: int, apart: bool) -> list[list[str]]:
        program = [str(self.folder / "pin"), str(self.folder / name)]
        if name.startswith("torch-"):
            return [[os.environ["TORCH_PYTHON"], str(HERE / "torch_calls.py"), name[6:]]]
        if name not in self.builds:
            return [self.mpi_launcher(name, ranks, apart) + program]
        enter = [["ip", "netns", "exec", f"speed{rank}"] if apart else [] for rank in range(ranks)]
        return [[*enter[rank], "env", f"RANK={rank}", *program] for rank in range(ranks)]


class Job:
    """One peer's ranks. They sleep between their cases, so that the peers can take turns case by case."""

    numbers = itertools.count()

    def __init__(self, rig: Rig, peer: str, layout: str) -> None:
        self.label, self.options, number = f"{peer} on {layout}", rig.options, next(Job.numbers)
        ranks, apart = int(layout.split(":")[1]), not layout.startswith("host")
        each = self.options.cores or max(1, len(CORES) // ranks)
        cores = [[CORES[(rank * each + k) % len(CORES)] for k in range(each)] for rank in range(ranks)]
        board = rig.folder / f"board{number}"
        board.write_bytes(bytes(128 * ranks))
        pipes = [f"{board}.{end}" for end in ("out", *range(ranks))]
        for pipe in pipes:
            os.mkfifo(pipe)
        self.results, *self.cases = [os.open(pipe, os.O_RDWR) for pipe in pipes]
        environment = os.environ | {
            "WORLD_SIZE": str(ranks),
            "CORES_BY_RANK": "/".join(",".join(map(str, own)) for own in cores),
            "QUANTILE": str(self.options.quantile),
            "BOARD": str(board),
            "PORT": str(7000 + number % 100 * 100),
            "XDG_CONFIG_HOME": str(rig.folder),
            "TMPDIR": str(rig.folder),
            "OMP_NUM_THREADS": "1",
        }
        if apart:
            environment |= {"APART": "1", "UCX_TLS": "tcp,self", "UCX_NET_DEVICES": "eth0"}
        environment |= dict(word.split("=", 1) for word in peer.split(",")[1:])
        self.log = Path(f"{board}.log")
        with self.log.open("w") as log:
            how: dict[str, Any] = {
                "stdin": subprocess.DEVNULL,
                "stdout": log,
                "stderr": log,
                "env": environment,
                "start_new_session": True,
            }
            self.processes = [subprocess.Popen(each, **how) for each in rig.commands(peer.split(",")[0], ranks, apart)]

    def result(self) -> tuple[float, ...]:
        for _ in range(self.options.patience):
            if select.select([self.results], [], [], 1)[0]:
                return tuple(map(float, os.read(self.results, 4096).split()))
            if any(each.poll() is not None for each in self.processes):
                break
        sys.exit(f"{self.label} failed:\n{self.log.read_text()[-2000:]}")

    def time(self, call: str, size: int) -> tuple[float, ...]:
        for pipe in self.cases:
            os.write(pipe, f"{call} {size} {self.options.seconds}\n".encode())
        return self.result()

    def close(self) -> None:
        for pipe in self.cases:
            os.write(pipe, b"end 0 0\n")
        for process, ending in itertools.product(self.processes, (signal.SIGTERM, signal.SIGKILL)):
            try:
                process.wait(3)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, ending)
        for pipe in self.results, *self.cases:
            os.close(pipe)


def stolen_seconds() -> float:
    """What the hypervisor has taken from one of our cores, on average."""
    rows = {line.split()[0]: line.split() for line in Path("/proc/stat").read_text().splitlines()}
    return statistics.fmean(int(rows[f"cpu{core}"][8]) for core in CORES) / os.sysconf("SC_CLK_TCK")


def report(figures: Figures, memory: Memory, peers: list[str], show_all: bool, stolen: float) -> None:
    print("| layout | interface | call | bytes | ours, µs | best peer's | which | time ratio", end=" ")
    print("| our CPU s/GB | least peer's | CPU ratio |")
    print("| --- " * 11 + "|")
    ratios: dict[tuple[str, str, str], list[Ratio]] = collections.defaultdict(list)
    for (layout, call, size), by_peer in figures.items():
        medians = {peer: [min(each) for each in zip(*rounds, strict=True)] for peer, rounds in by_peer.items()}
        for interface, us in ("C++", "taketurns"), ("PyTorch", "torch-taketurns"):
            others = [
                peer
                for peer in medians
                if "taketurns" not in peer and peer.startswith("torch-") == (interface == "PyTorch")
            ]
            if us not in medians or not others:
                continue
            best = min(others, key=lambda peer: medians[peer][0])
            least = min(
                medians[peer][1]
                for peer in medians
                if "taketurns" not in peer and (peer in others or interface == "C++")
            )
            (time_taken, cpu), ratio = medians[us], medians[us][0] / medians[best][0]
            per_gigabyte = f"{cpu / size * 1e9:.2f} | {least / size * 1e9:.2f}" if size >= BULK else " | "
            print(
                f"| {layout} | {interface} | {call} | {size} | {time_taken * 1e6:.1f} "
                f"| {medians[best][0] * 1e6:.1f} | {best} | {ratio:.2f} | {per_gigabyte} | {cpu / least:.2f} |"
            )
            kind = "set-up" if call in SET_UP else "bulk" if size >= BULK else "small"
            ratios[interface, kind, layout].append((ratio, cpu / least, f"{interface} {call} of {size} on {layout}"))
    if show_all:
        print(
            "\nµs of time and of CPU in the best round, and (the median ratios to the first peer's in the same round):",
            *peers,
            sep=" | ",
        )
        for case, by_peer in figures.items():
            cells = []
            for peer in peers:
                best_round = [1e6 * min(each) for each in zip(*by_peer[peer], strict=True)]
                paired = [
                    statistics.median(
                        own[k] / first[k] for own, first in zip(by_peer[peer], by_peer[peers[0]], strict=True)
                    )
                    for k in (0, 1)
                ]
                cells.append("| {:.0f} {:.0f} ({:.2f} {:.2f})".format(*best_round, *paired))
            print(*case, *cells)
    print("\nA rank's resident MB after joining, and after all calls:")
    for layout, held in memory.items():
        texts = {peer: ", ".join(f"{each / 1e6:.0f}" for each in sizes.values()) for peer, sizes in held.items()}
        print(f"  {layout}: " + "; ".join(f"{peer} {text}" for peer, text in texts.items()))

    def summary(rows: list[Ratio]) -> str:
        time_mean, cpu_mean = (
            statistics.geometric_mean(row[0] for row in rows),
            statistics.geometric_mean(row[1] for row in rows),
        )
        return f"time {time_mean:.2f}, CPU {cpu_mean:.2f}, worst time {max(rows)[0]:.2f} ({max(rows)[2]})"

    print(f"\nThe hypervisor took {stolen:.1%} of the cores' time.", "Do not trust this run." if stolen > 0.03 else "")
    print("Geometric means of ours over the best peer's:")
    for key, rows in sorted(ratios.items()):
        print("  {} {} {}:".format(*key), summary(rows))
    for interface, kind in sorted({key[:2] for key in ratios}):
        print(
            f"{interface} {kind}:",
            summary([row for key, rows in ratios.items() if key[:2] == (interface, kind) for row in rows]),
        )
    if calls := [row for key, rows in ratios.items() if key[1] != "set-up" for row in rows]:
        print("All calls:", summary(calls))


def main() -> None:
    with_torch = ["torch-taketurns", "torch-gloo"] if os.environ.get("TORCH_PYTHON") else []
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "--layouts", nargs="+", default=LAYOUTS, help="host:RANKS, net:RANKS or a rate for tc, as in 10gbit:RANKS"
    )
    parser.add_argument(
        "--peers", nargs="+", default=["taketurns", "ompi", "ucx", *with_torch], help="each may end in ,VARIABLE=VALUE"
    )
    parser.add_argument("--calls", nargs="+", help="in place of the standard cases")
    parser.add_argument("--sizes", nargs="+", type=lambda text: int(float(text)), help="in bytes")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--launches", type=int, default=1, help="how often all rounds are repeated with fresh processes"
    )
    parser.add_argument(
        "--seconds", type=float, default=0.02, help="for each case in a round, beyond its least number of calls"
    )
    parser.add_argument("--quantile", type=float, default=0.5, help="of a round's calls; 0.1 dodges a busy hypervisor")
    parser.add_argument("--patience", type=int, default=60, help="the seconds that one case may take")
    parser.add_argument("--cores", type=int, help="for each rank")
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument(
        "--mpi", nargs="+", default=[], metavar="PEER=PREFIX", help="further MPIs, named mpich*, ompi*, ucx* or ucc*"
    )
    parser.add_argument(
        "--other", nargs="+", default=[], metavar="PEER=PROGRAM", help="further builds, named taketurns-*"
    )
    parser.add_argument("--all", action="store_true", help="print every peer's figures too")
    options = parser.parse_args()
    cases = (
        list(itertools.product(options.calls or PLAIN_CALLS, options.sizes or SIZES))
        if options.calls or options.sizes
        else CASES
    )
    peers, options.peers = options.peers, {peer.split(",")[0] for peer in options.peers}
    hosts = max(int(layout.split(":")[1]) for layout in options.layouts)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    make_network(hosts, options.mtu)
    figures: Figures = collections.defaultdict(lambda: collections.defaultdict(list))
    memory: Memory = collections.defaultdict(lambda: collections.defaultdict(dict))
    with tempfile.TemporaryDirectory() as folder:
        rig = Rig(Path(folder), options)
        began, stolen_before = time.monotonic(), stolen_seconds()
        for layout, _ in itertools.product(options.layouts, range(options.launches)):
            shape(hosts, layout.split(":")[0])
            with contextlib.ExitStack() as stack:
                jobs = {}
                for peer in peers:
                    jobs[peer] = stack.enter_context(contextlib.closing(Job(rig, peer, layout)))
                    *joining, memory[layout][peer]["joined"] = jobs[peer].result()
                    figures[layout, "join", 4][peer].append(joining)
                for turn, (call, size) in itertools.product(range(options.rounds), cases):
                    for peer in peers[:: -1 if turn % 2 else 1]:
                        *timing, memory[layout][peer]["used"] = jobs[peer].time(call, size)
                        figures[layout, call, size][peer].append(timing)
    report(figures, memory, peers, options.all, (stolen_seconds() - stolen_before) / (time.monotonic() - began))


if __name__ == "__main__":
    main()
