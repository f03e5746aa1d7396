"""The two-class NCCL plugin between two processes, judged by docs/rdma.md from what each class really carried."""

import itertools
import random
import time
import zlib
from pathlib import Path

from rig import Child, Rig, events, freeze, kill, thaw, wait_for
from streams import pool

LOW, HIGH, ITERATIONS, REMOTE_ERROR = 72, 104, 14, 6
CHANGE = 7  # The first burst that is sliced anew.
ANNOUNCED = 96  # The bound does not cover so many slices after that change, whose classes were fixed before it.
SETTINGS = {"TAKETURNS_LOW_CLASS": str(LOW), "TAKETURNS_HIGH_CLASS": str(HIGH), "NCCL_SOCKET_IFNAME": "lo"}
# Each must be refused with a warning that holds the last words.
REFUSED = [
    ("TAKETURNS_INNER_PLUGIN", "", "TAKETURNS_INNER_PLUGIN"),
    ("TAKETURNS_INNER_PLUGIN", "absent%s%n{}", "absent%s%n{}"),
    ("TAKETURNS_INNER_PLUGIN", "libm.so.6", "11"),
    ("TAKETURNS_LOW_CLASS", "", "TAKETURNS_LOW_CLASS"),
    ("TAKETURNS_LOW_CLASS", "-1", "TAKETURNS_LOW_CLASS"),
    ("TAKETURNS_LOW_CLASS", str(HIGH), "differ"),
    ("TAKETURNS_HIGH_CLASS", "256", "TAKETURNS_HIGH_CLASS"),
    ("NCCL_IB_TC", "0", "NCCL_IB_TC"),
    ("NCCL_IB_SL", "3", "NCCL_IB_SL"),
    ("NCCL_PLUGIN_P2P", "ucx", "NCCL_PLUGIN_P2P"),
]
Bursts = list[list[int]]  # The sizes of each one's slices.


def slice_of(source: bytes, tag: int, number: int, size: int) -> bytes:
    offset = zlib.crc32(f"{tag} {number}".encode()) % (1 << 20)
    return source[offset : offset + size]


def draw_bursts(draw: random.Random, shape: str) -> Bursts:
    """All are equally large, within the 1% that the plugin allows."""
    count, size = draw.randrange(48, 300), draw.choice([4096, 30_000])
    even, coarse = [size] * count, [size * 8] * (count // 8) + [size * (count % 8)]
    return {
        "steady": [even] * ITERATIONS,
        "uneven": [[draw.randrange(size) for _ in even]] * ITERATIONS,
        "logging": [even + [8] * (n % 2) for n in range(ITERATIONS)],
        "sliced anew": [even] * CHANGE + [coarse + [8] * (n % 2) for n in range(2 * ITERATIONS)],
    }[shape]


def start(rig: Rig, log: Path, ranks: int, changes: dict[str, str], **plan: object) -> list[Child]:
    (handles := log.with_suffix(".handles")).mkdir()
    environment = SETTINGS | {"TAKETURNS_INNER_PLUGIN": str(rig.program.with_name("libnccl-net-tcp.so"))} | changes
    plan |= {"plugin": "taketurns-classes", "version": 11, "environment": environment}
    plan |= {"handles": str(handles), "largest": 1, "pause": 0.15}
    return [rig.start_client("classes_client.py", log, rank=rank, **plan) for rank in range(ranks)]


def await_exits(ranks: list[Child]) -> None:
    wait_for(lambda: all(rank.poll() is not None for rank in ranks), 60)


def judge(rig: Rig, log: Path, bursts: Bursts, shape: str) -> None:
    sizes = list(itertools.chain(*bursts))
    for number, got in enumerate(events(log, "got")):
        sent = [zlib.crc32(slice_of(pool(rig.seed), tag, number, sizes[number])) for tag in range(len(got["crcs"]))]
        rig.expect(got["crcs"] == sent, f"a slice is CORRUPT or out of order: {got}")
        rig.counts["slices"] += len(sent)
    parts = [burst["carried"].get(str(LOW), 0) / sum(burst["carried"].values()) for burst in events(log, "burst")]
    for number, low in enumerate(parts):
        if shape == "sliced anew" and number >= CHANGE and sum(map(len, bursts[CHANGE:number])) < ANNOUNCED:
            continue
        worst = low / 0.1 + (1 - low) / 0.9
        rig.expect(worst <= 1.5, f"{shape}: burst {number} had {low:.1%} in the low class, and so no BOUND: {log}")
    rig.counts.update({"bursts": len(parts), "bursts with a head": sum(map(bool, parts))})
    if len(parts) == len(bursts):
        rig.expect(any(parts), f"{shape}: no burst had a HEAD: {log}")


def play(rig: Rig, log: Path, shape: str, fault: str) -> None:
    draw = rig.random
    bursts = draw_bursts(draw, shape)
    ranks = start(rig, log, 2, {}, bursts=bursts, tags=draw.choice([1, 3, 8]), depth=draw.choice([2, 8, 32]))
    strikes_at = draw.randrange(7, ITERATIONS - 4)
    wait_for(lambda: len(events(log, "burst")) >= strikes_at or events(log, "failed"), 60)
    time.sleep(draw.uniform(0.1, 0.2))
    freeze(victim := draw.choice(ranks))
    time.sleep(draw.choice([0.02, 0.5]))
    (kill if fault == "kill" else thaw)(victim)
    await_exits(ranks)
    codes = [rank.poll() for rank in ranks if fault != "kill" or rank is not victim]
    rig.expect(set(codes) == {0}, f"after a {fault}, a rank hangs or crashes: {codes}")
    results = [each["result"] for each in events(log, "failed")]
    rig.expect(results == [REMOTE_ERROR] * (fault == "kill"), f"a {fault} gave the errors {results}")
    rig.close()
    judge(rig, log, bursts, shape)
    rig.counts[fault] += 1


def check_refusals(rig: Rig) -> None:
    itself = ("TAKETURNS_INNER_PLUGIN", str(rig.program.with_name("libnccl-net-taketurns-classes.so")), "plugin")
    for number, (name, value, words) in enumerate([*REFUSED, itself]):
        log = rig.folder / f"refusal{number}.log"
        await_exits(start(rig, log, 1, {name: value}, tags=1))
        warnings = [each["text"] for each in events(log, "warning")]
        rig.expect(bool(events(log, "failed")) and words in "".join(warnings), f"{name}={value} gave {warnings}")
        rig.counts["refusals"] += 1


def check(rig: Rig) -> None:
    check_refusals(rig)
    shapes = ["steady", "uneven", "logging", "sliced anew"]
    for trial, (fault, shape) in enumerate(itertools.cycle(itertools.product(["freeze", "kill"], shapes))):
        if not rig.has_time():
            return
        play(rig, rig.folder / f"{trial}.log", shape, fault)
