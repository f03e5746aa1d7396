"""Times collectives over a path with a rate, a delay and random loss, on Taketurns and Gloo, and checks every answer.

Run it as root with a Python that has PyTorch and the taketurns wheel. It needs cc, ip, tc and /dev/net/tun. Each host
is a network namespace whose NIC is a tbf, and long_path_wire.c is the switch. With --sites, the hosts are at that
many sites in rotation, and the rate and the delay are those of the way into each site.

All ranks start a call at one instant, and its time lasts until the last has returned. A cell gives the median in ms,
after two calls that do not count. The limit is one one-way delay plus the time of the bytes that some NIC must carry.
The ratio is Taketurns' time over that of the faster Gloo. A size is left out once it would take more than --patience.
"""

from __future__ import annotations

import argparse
import contextlib
import ctypes
import itertools
import math
import multiprocessing
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import warnings
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import namespaces
import torch
import torch.distributed as dist
from beside_gloo import calls_for
from namespaces import NEW_NETWORK, libc

CALLS = ("all_reduce", "all_gather", "reduce_scatter", "all_to_all", "broadcast")
PEERS = ("taketurns", "gloo-bbr", "gloo-cubic")
WARM_UP = 2
NIC_OVER_CROSSING = 10
NEW_USERS = 0x1000_0000

Cell = tuple[str, int]


def make_host(host: int, congestion: str, options: argparse.Namespace) -> tuple[int, int]:
    descriptors = namespaces.become_cabled_host(host, options.mtu)
    gbits = options.gbits * (NIC_OVER_CROSSING if options.sites else 1)
    namespaces.shell(f"""ip route replace 10.0.0.0/24 dev eth0 congctl {congestion}
        tc qdisc add dev eth0 root tbf rate {gbits}gbit burst 80kb latency 20ms""")
    if congestion != "bbr":  # A socket that began under BBR would stay paced.
        namespaces.shell("echo reno > /proc/sys/net/ipv4/tcp_congestion_control")
    return descriptors


@contextlib.contextmanager
def network(wire: str, peer: str, round_trip: float, loss: float, options: argparse.Namespace) -> Iterator[list[int]]:
    """Yields the hosts' namespaces."""
    hosts = [make_host(host, "cubic" if peer == "gloo-cubic" else "bbr", options) for host in range(options.hosts)]
    cables = [cable for _, cable in hosts]
    figures = [options.gbits * 1e9, round_trip / 2e3, options.jitter / 1e3, options.buffer / 1e3, loss / 100]
    command = [wire, *map(str, [*figures, options.coalesce, *cables])]
    counts = sys.stderr.fileno() if options.verbose else subprocess.DEVNULL
    variables = os.environ | {"SITES": str(options.sites)}
    with subprocess.Popen(command, pass_fds=cables, stdin=subprocess.PIPE, stdout=counts, env=variables) as switch:
        os.setpriority(os.PRIO_PROCESS, switch.pid, -20)
        yield [space for space, _ in hosts]
    for descriptor in itertools.chain(*hosts):
        os.close(descriptor)


def play_rank(backend: str, rank: int, space: int, store: str, orders: Connection, options: argparse.Namespace) -> None:
    """The other side of time_call(). Its orders come through a pipe, so they put nothing on the path."""
    libc.setns(space, NEW_NETWORK)
    if options.unprivileged and libc.unshare(NEW_USERS) != 0:
        raise OSError(ctypes.get_errno(), "cannot give up privileges")
    ranks, cores = options.hosts * options.ranks_per_host, sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[rank % len(cores) :: ranks])
    os.environ.update(GLOO_SOCKET_IFNAME="eth0", TAKETURNS_INTERFACE="eth0")
    if options.sites:
        os.environ["TAKETURNS_SITE"] = str(rank // options.ranks_per_host % options.sites)
    warnings.simplefilter("ignore")
    torch.set_num_threads(1)
    dist.init_process_group(backend, f"file://{store}", rank=rank, world_size=ranks)
    base = x = y = torch.empty(0)
    shifts = itertools.cycle([1] * 99 + [-99])  # So that no call's answer is the last one's.
    while cell := orders.recv():
        name, size = cell
        if len(base) != (count := size // 4 // ranks * ranks):
            base, x, y = (torch.arange(count, dtype=torch.int32) % 1009).float(), torch.zeros(count), torch.zeros(count)
        base.add_(next(shifts))
        torch.add(base, rank, out=x)
        call = calls_for(rank, ranks)[name]
        orders.send(None)
        time.sleep(max(0, orders.recv() - time.monotonic()))
        began = time.monotonic()
        result = call.run(x, y)
        orders.send((began, time.monotonic()))
        orders.recv()
        orders.send(torch.equal(result, call.expected(base)))
    dist.destroy_process_group()


def ask(ranks: list[Connection], message: Any) -> list[Any]:
    for rank in ranks:
        rank.send(message)
    if not all(rank.poll(120) for rank in ranks):
        raise TimeoutError("a rank does not answer")
    return [rank.recv() for rank in ranks]


def time_call(ranks: list[Connection], cell: Cell, options: argparse.Namespace) -> float:
    ask(ranks, cell)
    starts, ends = zip(*ask(ranks, time.monotonic() + options.pause / 1e3), strict=True)
    if not all(ask(ranks, None)):
        sys.exit(f"{cell[0]} of {cell[1]} bytes gave a wrong answer")
    return float(max(ends) - max(starts))


def time_cells(ranks: list[Connection], options: argparse.Namespace) -> dict[Cell, float]:
    """Returns the medians in ms."""
    medians: dict[Cell, float] = {}
    least_pace = dict.fromkeys(options.calls, 0.0)  # In seconds a byte, going by the smaller sizes.
    smallest = min(options.sizes)
    for size, call in itertools.product(sorted(options.sizes), options.calls):
        if least_pace[call] * size > options.patience:
            continue
        times: list[float] = []
        end = time.monotonic() + options.seconds
        while len(times) < (options.most if time.monotonic() < end else WARM_UP + 3) and sum(times) < options.patience:
            times.append(time_call(ranks, (call, size), options))
        medians[call, size] = 1e3 * statistics.median(times[WARM_UP:] or times[-1:])
        if options.verbose:
            print(call, size, *(f"{1e3 * each:.4g}" for each in times), file=sys.stderr)
        if size >= 100_000:
            least_pace[call] = (min(times) - medians[call, smallest] / 1e3) / size / 4
    return medians


def time_peer(wire: str, peer: str, round_trip: float, loss: float, options: argparse.Namespace) -> dict[Cell, float]:
    fork = multiprocessing.get_context("fork")
    with contextlib.ExitStack() as stack:
        store = stack.enter_context(tempfile.TemporaryDirectory()) + "/store"
        spaces = stack.enter_context(network(wire, peer, round_trip, loss, options))
        ranks, processes = [], []
        for rank in range(options.hosts * options.ranks_per_host):
            own, other = fork.Pipe()
            arguments = (peer.split("-")[0], rank, spaces[rank // options.ranks_per_host], store, other, options)
            process = fork.Process(target=play_rank, args=arguments)
            process.start()
            stack.callback(process.kill)
            other.close()
            ranks.append(own)
            processes.append(process)
        medians = time_cells(ranks, options)
        for own in ranks:
            own.send(None)
        for process in processes:
            process.join(5)
    return medians


def limit(cell: Cell, round_trip: float, options: argparse.Namespace) -> float:
    """In ms. The payload of a packet is TCP's."""
    call, size = cell
    places = options.sites or options.hosts
    away = (places - 1) / places
    senders = options.ranks_per_host * options.hosts / places
    part = {"all_reduce": 2 * away, "all_to_all": away * senders, "broadcast": 1}.get(call, away)
    return float(round_trip / 2 + part * size * 8 / (options.gbits * 1e6 * (options.mtu - 52) / (options.mtu + 14)))


def compare(wire: str, round_trip: float, loss: float, options: argparse.Namespace) -> None:
    peers = {peer: time_peer(wire, peer, round_trip, loss, options) for peer in options.peers}
    path, ratios = f"| {round_trip:g} ms | {loss:g}% |", []
    for cell in itertools.product(options.calls, options.sizes):
        times = {peer: medians[cell] for peer, medians in peers.items() if cell in medians}
        gloo = min((time for peer, time in times.items() if peer != "taketurns"), default=math.nan)
        ratio = times.get("taketurns", math.nan) / gloo
        ratios += [] if math.isnan(ratio) else [ratio]
        row = [limit(cell, round_trip, options), *(times.get(peer, math.nan) for peer in peers), ratio]
        text = " | ".join("-" if math.isnan(x) else f"{x:.0f}" if x >= 100 else f"{x:.3g}" for x in row)
        print(f"{path} {cell[0]} | {cell[1]:,} | {text} |", flush=True)
    if ratios:
        summary = f"{statistics.geometric_mean(ratios):.2f}, {max(ratios):.2f}"
        print(f"{path} geometric mean, worst {'| ' * (3 + len(peers))}{summary} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--peers", nargs="+", choices=PEERS, default=PEERS)
    add("--calls", nargs="+", choices=CALLS, default=CALLS)
    add("--sizes", nargs="+", type=lambda text: int(float(text)), default=[4_000, 250_000, 4_000_000, 25_000_000])
    add("--round-trips", nargs="+", type=float, default=[2, 10], help="in ms")
    add("--losses", nargs="+", type=float, default=[0], help="in percent, each way")
    add("--jitter", type=float, default=0, help="a random extra delay of up to this many ms, which keeps the order")
    add("--gbits", type=float, default=2)
    add("--buffer", type=float, default=10, help="of each switch port, in ms")
    add("--coalesce", type=int, default=64, help="the most packets of a batch that reach a host together")
    add("--mtu", type=int, default=1500)
    add("--hosts", type=int, default=4)
    add("--sites", type=int, default=0)
    add("--ranks-per-host", type=int, default=1)
    add("--pause", type=float, default=3, help="before each call, in ms")
    add("--seconds", type=float, default=1, help="for a cell, unless five calls take longer")
    add("--most", type=int, default=32, help="calls in a cell")
    add("--patience", type=float, default=5, help="a cell ends once its calls have taken this many seconds")
    add("--unprivileged", action="store_true", help="so that net.core.rmem_max limits the ranks' sockets")
    add("--verbose", action="store_true", help="also prints every call's time, and the switch's counts")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))

    print("| round trip | loss | call | bytes | limit |", " | ".join(options.peers), "| ratio |")
    print("| --- " * (6 + len(options.peers)) + "|", flush=True)
    with tempfile.TemporaryDirectory() as folder:
        wire = f"{folder}/wire"
        subprocess.run(["cc", "-O2", str(Path(__file__).with_name("long_path_wire.c")), "-lm", "-o", wire], check=True)
        for round_trip, loss in itertools.product(options.round_trips, options.losses):
            compare(wire, round_trip, loss, options)


if __name__ == "__main__":
    main()
