"""Large messages on 1, 4 and 8 lanes and through shared memory, between applications that keep giving up calls."""

import contextlib
import itertools
import os
import sys
import time
from collections.abc import Iterator

import content
import streams
from network import FastNetwork, Network
from relay import Relay
from rig import Child, Rig, free_address, freeze, kill, lane_threads, thaw
from streams import ENDS, Pair


class ImpatientPair(Pair):
    """Each start of an end draws its number of lanes anew."""

    script = "impatient_client.py"
    lane_counts: tuple[int, ...] = (1, 4, 8)
    shares_memory = 0.0  # The chance that a start has shared memory on.

    def start(self, end: str) -> Child:
        draw = self.rig.random
        self.direct = self.direct or self.shares_memory > 0
        settings = {"lanes": draw.choice(self.lane_counts), "shared_memory": draw.random() < self.shares_memory}
        self.only_for[end] = {"settings": settings}
        return super().start(end)

    def count_lanes(self) -> None:
        for end, child in self.ends.items():
            self.rig.counts[f"faults while lanes {end}"] += bool(lane_threads(child))

    def strike(self) -> None:
        for end, child in self.ends.items():
            self.rig.expect(child.poll() is None, f"the {end} end died by itself, with {child.returncode}")
        self.count_lanes()
        super().strike()

    def judge_record(self, complete: bool) -> None:
        for end in ENDS:
            for counts in {tally["pid"]: tally["counts"] for tally in self.log(end, "tally")}.values():
                self.rig.counts.update(counts)
        super().judge_record(complete)


class NeighbourPair(ImpatientPair):
    """Most starts share memory, so a stream also resumes over the other transport."""

    shares_memory = 0.85


class SharingPair(ImpatientPair):
    shares_memory = 1.0


class StarvedPair(ImpatientPair):
    """Its lanes keep losing their core in mid-task, so that calls give up while lanes still hold their buffers."""

    lane_counts = (4, 8)

    def strike(self) -> None:
        core = self.rig.random.choice(sorted(os.sched_getaffinity(0)))
        spinner = self.rig.start(
            ["taskset", "-c", core, sys.executable, "-c", "while True: pass"], self.folder / "spin"
        )
        for _ in range(100):
            for thread in itertools.chain(*map(lane_threads, self.ends.values())):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread, {core})
            time.sleep(0.02)
        kill(spinner)
        super().strike()


SHAPES = [(3, content.LARGEST), (6, 2 << 20), (1, content.LARGEST)]
MOST_ROUNDS = 4


def rounds(rig: Rig, pair_type: type[ImpatientPair]) -> Iterator[None]:
    """The few starts of a round may all draw one lane or no shared memory. Another round then makes up for it."""
    evidence = "starts seen to use shared_memory" if pair_type.shares_memory else "faults while lanes recv"
    for _ in range(MOST_ROUNDS):
        yield
        if rig.faults or rig.counts[evidence] > 0:
            return
        rig.deadline = time.monotonic() + rig.seconds
    rig.expect(False, f"the check shows nothing, since there were no {evidence}")


def check_durable(rig: Rig) -> None:
    for _ in rounds(rig, ImpatientPair):
        streams.storm(rig, "cursor", SHAPES, pair_type=ImpatientPair)


def check_routed(rig: Rig) -> None:
    streams.storm(rig, "cursor", [(3, 8 << 20)], network=Network, pair_type=ImpatientPair)


def check_starved(rig: Rig) -> None:
    for _ in rounds(rig, StarvedPair):
        streams.storm(rig, "cursor", [(3, content.LARGEST), (6, 4 << 20)], network=FastNetwork, pair_type=StarvedPair)


def check_shared_durable(rig: Rig) -> None:
    for _ in rounds(rig, NeighbourPair):
        streams.storm(rig, "cursor", [*SHAPES, (30, 100_000)], pair_type=NeighbourPair)


def check_ephemeral(pair_type: type[ImpatientPair], rig: Rig) -> None:
    for _ in rounds(rig, pair_type):
        freeze_and_end(pair_type, rig)


def freeze_and_end(pair_type: type[ImpatientPair], rig: Rig) -> None:
    """Freezes cost only time. A death or a restart then fails every stream, and never looks like an end."""
    draw = rig.random
    for how, victim in itertools.cycle(itertools.product(["restart", "kill", "freeze"], ENDS)):
        if not rig.running():
            return
        with Relay(free_address(), rig.seed, harm=draw.choice([0.0005, 0.01])) as relay:
            pair = pair_type(rig, relay, "ephemeral", *draw.choice(SHAPES), timeout=3, direct=draw.random() < 0.6)
            rig.expect(pair.has_begun(20), "no start")
            for _ in range(10):
                if not rig.expect(pair.moves(10), "large messages stopped"):
                    break
                time.sleep(draw.uniform(0, 0.3))
                pair.count_lanes()
                freeze(frozen := pair.ends[draw.choice(ENDS)])
                time.sleep(draw.choice([0.002, 0.02, 0.2]))
                thaw(frozen)
                rig.counts["short freeze"] += 1
            failures = pair.log("send", "failed") + pair.log("recv", "failed")
            rig.expect(not failures, f"a healthy stream failed: {failures[:1]}")
            streams.end_ephemeral(pair, how, victim)
