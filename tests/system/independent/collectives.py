"""Every result is right, a short freeze is survived, and a lost rank fails all the others, which name it."""

import contextlib
import functools
import itertools
import math
import time
from pathlib import Path

import sites
from network import Network
from relay import Relay
from rig import Child, Rig, events, free_address, freeze, kill, thaw, wait_for

TIMEOUT, SILENCE = 8, 3


def moves(rig: Rig, log: Path, ranks: int) -> bool:
    before, began = len(events(log, "result")), time.monotonic()
    moving = wait_for(lambda: len(events(log, "result")) > before + 10 * ranks, 20)
    rig.measure("time for ten calls", time.monotonic() - began, math.inf)
    return rig.expect(moving, f"a healthy group stopped: {events(log, 'failed')}")


def trial(rig: Rig, how: str, listens: list[str], members: list[str]) -> None:
    draw = rig.random
    log = rig.folder / f"{rig.counts['groups']}.log"
    lanes = draw.choice([1, 2]) if members == listens else 1  # Further lanes would bypass the relays.
    plan = {"members": members, "listens": listens, "lanes": lanes, "mtu": draw.choice([0, 1500])}
    start = functools.partial(rig.start_client, "rank_client.py", log, timeout=TIMEOUT, silence=SILENCE, **plan)
    ranks = [start(rank=rank) for rank in range(len(members))]
    for _ in range(3):
        if not moves(rig, log, len(ranks)):
            return
        frozen = draw.choice(ranks)
        freeze(frozen)
        time.sleep(draw.choice([0.02, 0.2, 1.2]))
        thaw(frozen)
        rig.counts["short freeze"] += 1
    time.sleep(draw.uniform(0.1, 0.5))
    victim = draw.randrange(len(ranks))
    (freeze if how == "freeze" else kill)(ranks[victim])
    struck = time.monotonic()
    if how == "restart":
        start(rank=victim)
    others = ranks[:victim] + ranks[victim + 1 :]
    rig.expect(wait_for(lambda: all(rank.poll() == 0 for rank in others), TIMEOUT + 5), f"{how}: ranks hang or crash")
    for failure in events(log, "failed"):
        if failure["rank"] != victim:
            rig.expect(f"rank {victim}" in failure["text"], f"{how} of rank {victim} gave {failure}")
            rig.measure(f"failure after {how}, with a silence of {SILENCE} s", failure["at"] - struck, TIMEOUT)
    if how == "freeze":
        thaw(ranks[victim])
        rig.expect(wait_for(lambda: ranks[victim].poll() == 0, TIMEOUT + 5), "a woken rank hangs or crashes")
    judge(rig, log)
    rig.counts[how] += 1


def judge(rig: Rig, log: Path) -> None:
    rig.close()
    for result in events(log, "result"):
        rig.expect(result["right"], f"WRONG result: {result}")
        rig.counts.update(results=1, bytes=result["size"])
    first: dict[int, int] = {}
    for each in events(log, "bits"):
        rig.expect(first.setdefault(each["size"], each["crc"]) == each["crc"], f"a sum's BITS have changed: {each}")
        rig.counts["repeated sums"] += 1
    rig.counts.update("groups that warned of sites" for each in events(log, "sites") if each["warned"])
    rig.counts["groups"] += 1


def check(rig: Rig) -> None:
    for how in itertools.cycle(["kill", "freeze", "restart"]):
        if not rig.running():
            return
        listens = members = [free_address() for _ in range(rig.random.choice([2, 3, 4, 5]))]
        with contextlib.ExitStack() as relays:
            if rig.counts["groups"] % 2:
                members = [relays.enter_context(Relay(listen, rig.seed, harm=0.01)).address for listen in listens]
            trial(rig, how, listens, members)


def check_closed_ports(rig: Rig) -> None:
    """A rank that starts late, so that its port is closed at first, or is frozen, lives. A killed one is soon named."""
    draw = rig.random
    while rig.running():
        log = rig.folder / f"{rig.counts['groups']}.log"
        members = [free_address() for _ in range(draw.choice([2, 3, 4, 6]))]
        plan = {"members": members, "listens": members, "lanes": draw.choice([1, 3]), "mtu": draw.choice([0, 1500])}
        start = functools.partial(rig.start_client, "rank_client.py", log, timeout=40, silence=30, sends=True, **plan)
        late = draw.randrange(len(members))
        ranks = {rank: start(rank=rank) for rank in range(len(members)) if rank != late}
        time.sleep(draw.uniform(1, 3))
        ranks[late] = start(rank=late)
        for frozen in ([ranks[late]], draw.sample(list(ranks.values()), draw.choice([1, 2]))):
            time.sleep(draw.uniform(0, 0.8))
            for child in frozen:
                freeze(child)
            time.sleep(draw.uniform(1.5, 3.5))
            for child in frozen:
                thaw(child)
            rig.counts["long freeze"] += 1
            if not moves(rig, log, len(members)):
                return
        victim = draw.randrange(len(members))
        if draw.random() < 0.3:
            freeze(ranks[victim])
            time.sleep(1.5)
        rig.expect(not events(log, "failed"), f"a living rank was given up: {events(log, 'failed')}")
        kill(ranks.pop(victim))
        struck = time.monotonic()
        wait_for(lambda r=ranks: all(rank.poll() == 0 for rank in r.values()), 35)  # type: ignore[misc]
        failures = events(log, "failed")
        rig.expect(len(failures) == len(ranks), f"{len(failures)} of {len(ranks)} ranks saw the kill")
        for failure in failures:
            rig.expect(f"rank {victim} at {members[victim]} is dead" in failure["text"], f"kill of {victim}: {failure}")
            rig.measure("failure after a kill, with a silence of 30 s", failure["at"] - struck, 2)
        judge(rig, log)


def check_late_joiner(rig: Rig) -> None:
    """Refusals from before a rank opened its port say nothing about a freeze that begins just after it joins."""
    while rig.running():
        log = rig.folder / f"{rig.counts['groups']}.log"
        members = [free_address() for _ in range(4)]
        plan = {"members": members, "listens": members, "lanes": 1, "mtu": 0, "timeout": 40, "silence": 30}
        for rank in range(3):
            rig.start_client("rank_client.py", log, rank=rank, **plan)
        time.sleep(rig.random.uniform(0.1, 0.6))
        late = rig.start_client("rank_client.py", log, rank=3, **plan)
        rig.expect(wait_for(functools.partial(events, log, "result"), 20), "no start")
        freeze(late)
        time.sleep(1.3)
        thaw(late)
        if rig.expect(not events(log, "failed"), f"a living rank was given up: {events(log, 'failed')[:1]}"):
            moves(rig, log, len(members))
        judge(rig, log)


def partition(rig: Rig, relays: list[Relay]) -> None:
    log = rig.folder / f"{rig.counts['groups']}.log"
    listens = [relay.targets[0] for relay in relays]
    plan = {"members": [relay.address for relay in relays], "listens": listens, "lanes": 1, "mtu": 0, "sends": True}
    start = functools.partial(rig.start_client, "rank_client.py", log, timeout=TIMEOUT, silence=SILENCE, **plan)
    ranks = [start(rank=rank) for rank in range(len(relays))]

    def cut_off(victim: int | None) -> float:
        for rank, relay in enumerate(relays):
            relay.cut = "both" if rank == victim else "none"
            relay.shunned = [] if victim is None else [listens[victim]]
        return max(relay.apply() for relay in relays)

    for _ in range(2):
        if not moves(rig, log, len(ranks)):
            return
        cut_off(rig.random.randrange(len(ranks)))
        time.sleep(rig.random.choice([0.2, 1.2]))
        cut_off(None)
        rig.counts["short cut"] += 1
    if not moves(rig, log, len(ranks)):
        return
    victim = rig.random.randrange(len(ranks))
    struck = cut_off(victim)
    rig.expect(wait_for(lambda: all(rank.poll() == 0 for rank in ranks), TIMEOUT + 5), "ranks hang or crash")
    for failure in events(log, "failed"):
        named = failure["rank"] == victim or f"rank {victim} at {relays[victim].address} is dead" in failure["text"]
        rig.expect(named, f"cutting off rank {victim} gave {failure}")
        rig.measure(f"failure after a cut, with a silence of {SILENCE} s", failure["at"] - struck, TIMEOUT)
    judge(rig, log)


def check_partitions(rig: Rig) -> None:
    """A rank that is cut off for a moment is waited for. One that stays so fails, and all the others name it."""
    while rig.running():
        with contextlib.ExitStack() as stack:
            size = rig.random.choice([2, 3, 4, 5])
            partition(rig, [stack.enter_context(Relay(free_address(), rig.seed, harm=0.002)) for _ in range(size)])


def start_routed(rig: Rig, network: Network, log: Path, **plan: object) -> list[Child]:
    members = [network.member(host) for host in range(len(network.hosts))]
    listens = [member.rpartition("=")[2] for member in members]
    plan |= {"members": members, "listens": listens, "lanes": rig.random.choice([1, 2]), "mtu": 0, "sends": True}
    start = functools.partial(rig.start_client, "rank_client.py", log, None, timeout=40, silence=30, **plan)
    return [start(network.entry(rank), rank=rank) for rank in range(len(members))]


def kill_one(rig: Rig, network: Network, log: Path, ranks: list[Child]) -> None:
    victim = rig.random.randrange(len(ranks))
    kill(ranks.pop(victim))
    struck = time.monotonic()
    wait_for(lambda: all(rank.poll() == 0 for rank in ranks), 45)
    failures = events(log, "failed")
    rig.expect(len(failures) == len(ranks), f"{len(failures)} of {len(ranks)} ranks saw the kill")
    for failure in failures:
        address = network.member(victim).partition(":")[0]
        rig.expect(f"rank {victim} at {address}" in failure["text"], f"kill of {victim}: {failure}")
        rig.measure("failure after a kill among dead paths, with a silence of 30 s", failure["at"] - struck, 31)
    judge(rig, log)


def check_routed(rig: Rig) -> None:
    """Dead paths, loss and a router's brief `reject` cost only time. A killed rank is named, and no other."""
    draw = rig.random
    while rig.running():
        with Network(rig, draw.choice([2, 3, 4])) as network:
            log = rig.folder / f"{rig.counts['groups']}.log"
            ranks = start_routed(rig, network, log)
            for how in draw.sample(["reject", "drop", "paths", "paths"], 4):
                if not moves(rig, log, len(ranks)):
                    return
                if how != "paths":
                    network.filter(f"{draw.choice(['iifname', 'oifname'])} port{draw.randrange(len(ranks))} {how}")
                    time.sleep(draw.uniform(0.3, 2.5))
                network.filter(*network.dying(draw.choice([2, 4])), *network.losing(draw.choice([0, 0.005])))
                rig.counts[how] += 1
            if not moves(rig, log, len(ranks)):
                return
            kill_one(rig, network, log, ranks)


def check_plans(rig: Rig) -> None:
    """Sums that repeat, and so are planned by a measured rate, across sites and in several rows of hosts."""
    draw = rig.random
    for hosts in itertools.cycle([4, 18, 7]):
        if not rig.running():
            return
        with sites.at_random(rig, hosts) as network:
            log = rig.folder / f"{rig.counts['groups']}.log"
            repeats = [int(2 ** draw.uniform(low, low + 2)) for low in (13, 16, 18, 20)]
            ranks = start_routed(rig, network, log, largest=(2 << 20) // hosts, repeats=repeats)
            for how in draw.sample(["freeze", "cut", "paths", "paths"], 4):
                if not moves(rig, log, hosts):
                    return
                victim = draw.randrange(hosts)
                if how == "freeze":
                    freeze(ranks[victim])
                elif how == "cut":
                    network.filter(f"{draw.choice(['iifname', 'oifname'])} port{victim} drop")
                time.sleep(draw.uniform(0.1, 1.5))
                thaw(ranks[victim])
                network.filter(*network.dying(draw.choice([0, 2])), *network.losing(draw.choice([0, 0.005])))
                rig.counts[how] += 1
            if moves(rig, log, hosts):
                kill_one(rig, network, log, ranks)


def check_exits(rig: Rig) -> None:
    """Each rank ends the moment that its last operation has succeeded, on a lossy network. None may fail."""
    draw = rig.random
    while rig.running():
        with Network(rig, draw.choice([2, 3, 4])) as network:
            network.filter(*network.losing(draw.choice([0, 0.02, 0.1])))
            log = rig.folder / f"{rig.counts['groups']}.log"
            steps = draw.randrange(1, 4)
            ranks = start_routed(rig, network, log, steps=steps, first_step=draw.randrange(1 << 20))
            rig.expect(wait_for(lambda r=ranks: all(rank.poll() == 0 for rank in r), 60), "ranks hang or crash")  # type: ignore[misc]
            rig.expect(not events(log, "failed"), f"an exit failed another rank: {events(log, 'failed')[:1]}")
            rig.expect(len(events(log, "result")) == steps * len(ranks), "results are missing")
            judge(rig, log)
