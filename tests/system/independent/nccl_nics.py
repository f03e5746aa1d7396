"""The NCCL plugin on hosts with two NICs: it rides through the loss of either, and still sees its peer fail."""

import functools
import itertools
import time
from pathlib import Path

from nccl import SILENCE, judge, moves, strike
from rails import NIC_FAULTS, Rails
from rig import Child, Rig, events, wait_for

LARGEST = 1 << 19


def start(rig: Rig, rails: Rails, log: Path, rank: int) -> Child:
    (handles := log.with_suffix(".handles")).mkdir(exist_ok=True)
    environment = {"NCCL_SOCKET_IFNAME": "eth", "TAKETURNS_SILENCE": f"{SILENCE}s"}
    environment |= {"TAKETURNS_SHARDS": rig.random.choice("124"), "TAKETURNS_LANES": rig.random.choice("14")}
    plan = {"handles": str(handles), "largest": LARGEST, "channels": 2, "slices": 1 << 60, "ending": "close"}
    own = {"rank": rank, "version": rig.random.choice([8, 11]), "environment": environment}
    return rig.start_client("nccl_client.py", log, None, rails.entry(rank), **plan, **own)


def lose_nic(rig: Rig, rails: Rails, log: Path, host: int, nic: int) -> None:
    how, struck = rig.random.choice(NIC_FAULTS), time.monotonic()
    rails.break_nic(host, nic, how)
    time.sleep(rig.random.choice([0.3, 1.5, SILENCE + 0.5]))
    if moves(rig, log):
        times = sorted(each["at"] for each in events(log, "got"))
        rig.measure("stall for a NIC", max(b - a for a, b in itertools.pairwise(times) if b > struck), 2)
    rig.counts[how] += 1


def repair_nic(rig: Rig, rails: Rails, host: int, nic: int) -> None:
    rails.restore(host, nic)
    rails.drop()
    repaired, before = time.monotonic(), rails.bytes_sent(host, nic)
    wait_for(lambda: rails.bytes_sent(host, nic) > before + LARGEST, 20)
    rig.measure("data on a repaired NIC", time.monotonic() - repaired, 5)


def check(rig: Rig) -> None:
    draw = rig.random
    for trial, how in enumerate(itertools.cycle(["kill", "cut", "kill", "freeze", "abort"])):
        if not rig.running():
            return
        log, first = rig.folder / f"{trial}.log", draw.randrange(2)
        with Rails(rig, 2, 2, loss=0) as rails:
            ranks = [start(rig, rails, log, rank) for rank in range(2)]
            if not moves(rig, log):
                return
            lose_nic(rig, rails, log, host := draw.randrange(2), first)
            repair_nic(rig, rails, host, first)
            lose_nic(rig, rails, log, draw.randrange(2), 1 - first)
            one_way = functools.partial(rails.drop, rails.between([host], [1 - host]))
            judge(rig, log, LARGEST, strike(rig, log, ranks, how, one_way))
            rig.counts[how] += 1
