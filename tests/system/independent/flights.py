"""Many collectives in flight at once, on overlapping memory, while ranks are frozen, killed and abort their groups."""

import contextlib
import functools
import itertools
import signal
import time
from pathlib import Path

import collectives
import sites
from network import PORT, FastNetwork, Network
from relay import Relay
from rig import Child, Rig, events, free_address, freeze, kill, lane_threads, thaw, wait_for, whole_lines

TIMEOUT, SILENCE = 30, 4


def start(rig: Rig, log: Path, stack: contextlib.ExitStack, where: str, aborts: bool) -> list[Child]:
    draw = rig.random
    size = draw.choice({"a router": [2, 3, 4], "sites": [4, 5, 6]}.get(where, [2, 3, 4, 5]))
    layout = where or draw.choice(["one host", "one host", "two hosts", "many hosts", "relays"])
    entries: list[list[object]] = [[]] * size
    if where:
        count = draw.randint(3, size) if where == "sites" else size
        make = sites.at_random if where == "sites" else draw.choice([Network, FastNetwork])
        network = stack.enter_context(make(rig, count))
        network.filter(*network.dying(draw.choice([0, 2])), *network.losing(draw.choice([0, 0.005])))
        members = [network.member(rank % count, PORT + rank // count) for rank in range(size)]
        listens = [member.rpartition("=")[2] for member in members]
        entries = [network.entry(rank % count) for rank in range(size)]
    else:
        hosts = [free_address().split(":")[0] for _ in range({"one host": 1, "two hosts": 2}.get(layout, size))]
        members = listens = [f"{hosts[rank % len(hosts)]}:{PORT + rank}" for rank in range(size)]
    if layout == "relays":
        members = [stack.enter_context(Relay(listen, rig.seed, harm=0.003)).address for listen in listens]
    sharing = draw.choice([0, 0.5, 1])
    settings = [{"lanes": draw.choice([1, 4, 8]), "shared_memory": draw.random() < sharing} for _ in range(size)]
    plan = {"members": members, "listens": listens, "settings": settings, "mtu": draw.choice([0, 1500])}
    plan |= {"timeout": TIMEOUT, "silence": SILENCE, "aborts": aborts, "trial": rig.counts["groups"]}
    rig.counts[f"groups on {layout}"] += 1
    log.with_suffix(".plan").write_text(str(plan))
    return [rig.start_client("flight_client.py", log, None, entries[rank], rank=rank, **plan) for rank in range(size)]


def moves(rig: Rig, log: Path, ranks: list[Child]) -> bool:
    before = len(events(log, "result"))
    wait_for(lambda: len(events(log, "result")) > before + len(ranks) or any(r.poll() is not None for r in ranks), 40)
    healthy = len(events(log, "result")) > before and all(rank.poll() is None for rank in ranks)
    return rig.expect(healthy, f"a healthy group stopped: {[r.poll() for r in ranks]}, {events(log, 'failed')[:2]}")


def lose_a_rank(rig: Rig, log: Path, ranks: list[Child], how: str) -> None:
    victim = rig.random.randrange(len(ranks))
    (freeze if how == "freeze" else kill)(ranks[victim])
    struck = time.monotonic()
    others = ranks[:victim] + ranks[victim + 1 :]
    wait_for(lambda: all(rank.poll() is not None for rank in others), TIMEOUT + 5)
    rig.expect(all(rank.poll() == 0 for rank in others), f"{how}: ranks hang or crash: {[r.poll() for r in others]}")
    for failure in events(log, "failed"):
        rig.expect(f"rank {victim} at" in failure["text"], f"{how} of rank {victim} gave {failure}")
        rig.measure(f"failure after {how}, with a silence of {SILENCE} s", failure["at"] - struck, 2 * SILENCE)
    if how == "freeze":
        thaw(ranks[victim])
        rig.expect(wait_for(lambda: ranks[victim].poll() == 0, TIMEOUT + 5), "a woken rank hangs or crashes")
    rig.counts[how] += 1


def abort_beside_a_frozen_rank(rig: Rig, log: Path, ranks: list[Child]) -> None:
    """When it wakes, it must learn the reason, and join the next group."""
    frozen, aborter = rig.random.sample(ranks, 2)
    freeze(frozen)
    time.sleep(rig.random.choice([0, 1]))
    aborter.send_signal(signal.SIGUSR1)
    time.sleep(rig.random.choice([0.3, 1.5]))
    thaw(frozen)
    rig.counts["aborts beside a frozen rank"] += moves(rig, log, ranks)


def judge(rig: Rig, log: Path) -> None:
    collectives.judge(rig, log)
    rig.expect(not whole_lines(log.with_suffix(".err")), f"see {log.with_suffix('.err')}")
    first: dict[tuple[str, str], int] = {}
    for result in events(log, "result"):
        rig.counts["calls"] += result["calls"]
        for call, crc in result["bits"].items():
            rig.expect(first.setdefault((result["step"], call), crc) == crc, f"ranks differ in their BITS: {call}")
    rig.counts["aborts seen"] += len(events(log, "aborted"))


def check(rig: Rig, where: str = "") -> None:
    draw = rig.random
    for how in itertools.cycle(["kill", "abort", "freeze", "abort"]):
        if not rig.running():
            return
        log = rig.folder / f"{rig.counts['groups']}.log"
        with contextlib.ExitStack() as stack:
            ranks = start(rig, log, stack, where, aborts=how == "abort")
            for _ in range(6 if how == "abort" else 3):
                if not moves(rig, log, ranks):
                    break
                time.sleep(draw.uniform(0, 0.5))
                freeze(frozen := draw.choice(ranks))
                time.sleep(draw.choice([0.02, 0.2, 1.2]))
                thaw(frozen)
                rig.counts["short freeze"] += 1
            rig.counts["ranks that started lanes"] += sum(bool(lane_threads(rank)) for rank in ranks)
            if not rig.faults and moves(rig, log, ranks):
                abort_beside_a_frozen_rank(rig, log, ranks)
            if not rig.faults and how != "abort" and moves(rig, log, ranks):
                time.sleep(draw.uniform(0.1, 0.5))
                lose_a_rank(rig, log, ranks, how)
            judge(rig, log)


check_routed = functools.partial(check, where="a router")
check_sites = functools.partial(check, where="sites")
