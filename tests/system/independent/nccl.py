"""The NCCL plugin's tables between two processes, one of which is frozen, killed, cut off, aborts or exits."""

import contextlib
import functools
import itertools
import signal
import time
import zlib
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path

import content
from network import FastNetwork, Network
from rig import Child, Rig, events, freeze, kill, lane_threads, thaw, wait_for, whole_lines
from streams import pool

SILENCE, REMOTE_ERROR = 4, 6


def judge(rig: Rig, log: Path, largest: int, receivers: list[int]) -> None:
    """The ranks in `receivers` tested every request, so they must have each slice whose send was done."""
    rig.close()
    rig.expect(not whole_lines(log.with_suffix(".err")), f"see {log.with_suffix('.err')}")
    got: Counter[int] = Counter()
    for each in events(log, "got"):
        offset, size = content.extent(each["channel"], got[each["channel"]], largest)
        sent = size, zlib.crc32(pool(rig.seed)[offset : offset + size])
        rig.expect((each["size"], each["crc"]) == sent, f"a slice is CORRUPT or out of order: {each}")
        got[each["channel"]] += 1
        rig.counts.update(slices=1, bytes=size)
    for each in events(log, "sent"):
        has_it = each["number"] < got[each["channel"]] or 1 - each["channel"] % 2 not in receivers
        rig.expect(has_it, f"a send was done, but its slice was LOST: {each}")


def moves(rig: Rig, log: Path) -> bool:
    before = len(events(log, "got"))
    moving = wait_for(lambda: len(events(log, "got")) > before + 30, 30)
    return rig.expect(moving and not events(log, "failed"), f"healthy ranks stopped: {events(log, 'warning')[-1:]}")


def strike(rig: Rig, log: Path, ranks: list[Child], how: str, cut: Callable[[], object] | None) -> list[int]:
    draw = rig.random
    for _ in range(3):
        if not moves(rig, log):
            return []
        time.sleep(draw.uniform(0, 0.3))
        freeze(frozen := draw.choice(ranks))
        time.sleep(draw.choice([0.02, 0.2, 1.2]))
        thaw(frozen)
        rig.counts["short freeze"] += 1
    if not moves(rig, log):
        return []
    rig.counts["ranks that started lanes"] += sum(bool(lane_threads(rank)) for rank in ranks)
    victim = draw.randrange(2)
    if how == "cut" and cut:
        cut()
    elif how == "abort":
        ranks[victim].send_signal(signal.SIGUSR1)
    else:
        (kill if how == "kill" else freeze)(ranks[victim])
    struck, survivor = time.monotonic(), ranks[1 - victim]
    wait_for(lambda: survivor.poll() is not None, 20)
    rig.expect(survivor.poll() == 0, f"after {how}, the other rank hangs or crashes: {survivor.poll()}")
    failures = [each for each in events(log, "failed") if each["rank"] != victim]
    rig.expect({each["result"] for each in failures} == {REMOTE_ERROR}, f"{how} gave {failures}")
    limit = {"kill": 2, "abort": SILENCE + 4}.get(how, SILENCE + 2)
    for each in failures:
        rig.measure(f"failure after {how}, with a silence of {SILENCE} s", each["at"] - struck, limit)
    naming = [e["at"] for e in events(log, "warning") if f"process {ranks[victim].pid} on" in e["text"]]
    naming = [at for at in naming if at > struck]
    rig.measure(f"peer named after {how}", min(naming, default=struck + 99) - struck, limit if how == "abort" else 2)
    if how != "kill":
        thaw(ranks[victim])
        wait_for(lambda: ranks[victim].poll() is not None, 20)
        rig.expect(ranks[victim].poll() == 0, f"after {how}, that rank hangs or crashes: {ranks[victim].poll()}")
    return [1 - victim] if how in ("kill", "abort") else [0, 1]


def await_exits(rig: Rig, log: Path, ranks: list[Child], ending: str) -> list[int]:
    wait_for(lambda: all(rank.poll() is not None for rank in ranks), 60)
    last = time.monotonic() - max((each["at"] for each in events(log, "got")), default=0)
    codes = [rank.poll() for rank in ranks]
    rig.expect(codes == [0, 0], f"ranks crawl, hang or crash: {codes}, and the last slice came {last:.0f} s ago")
    rig.expect(not events(log, "failed"), f"{ending} failed the other rank: {events(log, 'warning')[-1:]}")
    return [0, 1]


def check(rig: Rig, routed: bool = False, hows: Sequence[str] = ("kill", "exit", "abort", "exit", "freeze")) -> None:
    draw = rig.random
    for trial, how in enumerate(itertools.cycle(hows)):
        if not rig.running():
            return
        log, handles = rig.folder / f"{trial}.log", rig.folder / f"handles{trial}"
        handles.mkdir()
        largest = draw.choice([5000, 1 << 19, 4 << 20])
        plan = {"handles": str(handles), "largest": largest, "channels": draw.choice([1, 4])}
        ending = draw.choice(["close", "exit", "_exit"])
        plan |= {"slices": draw.randrange(1, 30) if how == "exit" else 1 << 60, "ending": ending}
        environment = {"NCCL_SOCKET_IFNAME": "=eth0" if routed else "=lo", "TAKETURNS_SILENCE": f"{SILENCE}s"}
        environment |= {"TAKETURNS_SHARED_MEMORY": draw.choice("001"), "TAKETURNS_MTU": draw.choice(["", "1500B"])}
        with draw.choice([Network, FastNetwork])(rig) if routed else contextlib.nullcontext() as network:
            if network:
                network.filter(*network.losing(draw.choice([0.1, 0.25] if how == "exit" else [0, 0.01])))
            ranks = []
            for rank in range(2):
                own = {"environment": environment | {"TAKETURNS_LANES": draw.choice("148")}, "rank": rank}
                entry = network.entry(rank) if network else []
                version = draw.choice([8, 11])
                ranks.append(rig.start_client("nccl_client.py", log, None, entry, version=version, **plan, **own))
            cut = network and functools.partial(network.filter, "drop")
            receivers = await_exits(rig, log, ranks, ending) if how == "exit" else strike(rig, log, ranks, how, cut)
            judge(rig, log, largest, receivers)
            rig.counts[how] += 1


check_routed = functools.partial(check, routed=True, hows=["kill", "abort", "cut"])
check_exits = functools.partial(check, routed=True, hows=["exit"])
