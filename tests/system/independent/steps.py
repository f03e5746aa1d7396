"""Senders that flush after each step: steps repeated after a restart, and steps larger than the queue limit."""

import bisect
import itertools
import time
from typing import Any

import content
from relay import Relay
from rig import Child, Event, Rig, events, free_address, freeze, kill, replace_folder, thaw, wait_for
from streams import ENDS, Pair, storm

STREAMS, LARGEST, QUEUE_LIMIT = 4, 100_000, 200_000
REMEMBERED_COMMITS = 8192


def flushed(pair: Pair, stream: int, current: bool = False) -> list[Event]:
    return [each for each in pair.log("send", "flushed", current) if each["stream"] == stream]


def newest_steps(pair: Pair, current: bool = False) -> list[int]:
    return [max((each["acked"] for each in flushed(pair, s, current)), default=0) for s in range(pair.streams)]


def rewind(pair: Pair, alter: bool = False) -> int:
    """Restarts the sender from earlier checkpoints. Returns the step of stream 0 that it may have made differ."""
    draw = pair.rig.random
    kill(pair.ends["send"])
    disk = draw.choice(["same", "old", "empty"])
    state, old = pair.states["send"], pair.folder / "old-send"
    replace_folder(*((old, state) if disk == "same" else (state, old if disk == "old" else None)))
    newest = newest_steps(pair)
    checkpoints = {
        stream: draw.choice([f["cursor"] for f in flushed(pair, stream) if 20 <= newest[stream] - f["acked"] < 200])
        for stream in range(pair.streams)
    }
    step = draw.choice([n for n in range(checkpoints[0][0], newest[0]) if content.extent(0, n, LARGEST)[1]])
    pair.only_for["send"] = {"checkpoints": checkpoints, "altered": [0, step] if alter else None}
    pair.ends["send"] = pair.start("send")
    pair.rig.counts[f"rewinds with {disk} state"] += 1
    return step


def passes(pair: Pair, steps: list[int]) -> bool:
    def has_passed() -> bool:
        return all(now > before + 30 for now, before in zip(newest_steps(pair, True), steps, strict=True))

    return pair.rig.expect(wait_for(has_passed, 60), f"steps stopped: {pair.log('send', 'failed', True)[:1]}")


def expect_failure(pair: Pair, end: str, wanted: str) -> None:
    def errors() -> list[str]:
        return [each["error"] for each in pair.log(end, "failed", True) if each["stream"] == 0]

    wait_for(errors, 30)
    pair.rig.expect(errors() == [wanted], f"{end} gave {errors()} where {wanted} was due")


def repeat_altered(pair: Pair) -> None:
    step = rewind(pair, alter=True)
    for end in ENDS:
        expect_failure(pair, end, "DivergedError")
    pair.rig.expect(newest_steps(pair, True)[0] <= step, f"step {step} differs, but was acknowledged")
    reached = max(q["number"] for q in pair.log("send", "queued", True) if q["stream"] == 0)
    pair.rig.expect(reached == step, f"step {step} differs, but step {reached} failed")


def restart_receiver(pair: Pair) -> None:
    for child in pair.ends.values():
        kill(child)
    pair.ends["recv"] = pair.start("recv")


def repeat_after_both_restart(pair: Pair) -> None:
    restart_receiver(pair)
    before = newest_steps(pair)
    rewind(pair)
    passes(pair, before)


def repeat_altered_after_both_restart(pair: Pair) -> None:
    restart_receiver(pair)
    repeat_altered(pair)


def repeat_forgotten(pair: Pair) -> None:
    """The sender first runs ahead without flushing, until neither end remembers any of the steps so far."""
    kill(pair.ends["send"])
    # The receiver remembers a step that was under way at a kill for longer, so the checkpoint is an earlier one.
    checkpoint = flushed(pair, 0)[-10]["cursor"]
    pair.only_for["send"] = {"step": 0, "streams": 1}
    pair.ends["send"] = pair.start("send")
    far_enough = checkpoint[0] + REMEMBERED_COMMITS + 500

    def is_forgotten() -> bool:
        return any(queued["acked"] > far_enough for queued in pair.log("send", "queued", True)[-1:])

    pair.rig.expect(wait_for(is_forgotten, 120), "the stream stopped")
    kill(pair.ends["send"])
    pair.only_for["send"] = {"checkpoints": {0: checkpoint}, "streams": 1}
    pair.ends["send"] = pair.start("send")
    expect_failure(pair, "send", "AbortedError")
    pair.rig.expect(not flushed(pair, 0, True), "a step that nobody can check was acknowledged")


def check_repeated(rig: Rig) -> None:
    """Each repeated step is acknowledged, and one that differs fails. Beyond the receiver's memory, the wait ends."""
    draw = rig.random
    endings = [repeat_altered, repeat_after_both_restart, repeat_altered_after_both_restart, repeat_forgotten]
    for number, ending in enumerate(itertools.cycle(endings)):
        if rig.faults or (number >= len(endings) and not rig.has_time()):
            return
        with Relay(free_address(), rig.seed, harm=0.002) as relay:
            pair = Pair(rig, relay, "cursor", STREAMS, LARGEST, step=1, timeout=8, loses_state=True)
            if not passes(pair, [0] * STREAMS):
                return
            for _ in range(3):
                before = newest_steps(pair)
                rewind(pair)
                time.sleep(draw.uniform(0, 0.5))
                freeze(frozen := draw.choice(list(pair.ends.values())))
                time.sleep(draw.uniform(0, 0.5))
                thaw(frozen)
                if not passes(pair, before):
                    return
            rig.expect(not pair.log("send", "failed") + pair.log("recv", "failed"), "a stream failed")
            ending(pair)
            rig.counts[ending.__name__.replace("_", " ")] += 1
            rig.counts["flushes"] += len(pair.log("send", "flushed"))
            pair.only_for["send"] = {"step": 0}
            pair.finish()
            pair.judge(complete=True)


class BurstPair(Pair):
    """The receiver commits once for each burst of about ten times the queue limit, and the sender waits for that."""

    def __init__(self, *arguments: Any, **plan: object) -> None:
        super().__init__(*arguments, **plan, step=80, queue_limit=QUEUE_LIMIT)

    def start(self, end: str) -> Child:
        # A restarted receiver does not remember earlier bursts, so a sender flushes only new ones.
        self.only_for["send"] = {"flush_after": {q["stream"]: q["number"] + 1 for q in self.newest_queued()}}
        return super().start(end)

    def newest_queued(self) -> list[Event]:
        return sorted(self.log("send", "queued"), key=lambda queued: queued["number"])


def check_queue_limit(rig: Rig) -> None:
    """A sender runs no further ahead of its receiver than the limit, yet bursts far above it get through a storm."""
    storm(rig, "cursor", [(STREAMS, LARGEST)], pair_type=BurstPair)
    for kind in ("ephemeral", "cursor"):
        with Relay(free_address(), rig.seed, harm=0.002) as relay:
            pair = BurstPair(rig, relay, kind, STREAMS, LARGEST, nap=1.5)
            passes(pair, [200] * STREAMS)
            pair.judge(complete=False)
        for stream in range(STREAMS):
            times = [got["at"] for got in events(pair.ledger(stream), "got")]
            for queued in (each for each in pair.log("send", "queued") if each["stream"] == stream):
                # The ledger lags by one message, and the last one sent may cross the limit.
                waiting = range(bisect.bisect(times, queued["at"]) + 1, queued["number"] - 1)
                size = sum(content.extent(stream, number, LARGEST)[1] for number in waiting)
                rig.expect(size <= QUEUE_LIMIT, f"{kind}: {size} bytes were queued")
