"""An end of durable streams is frozen and replaced, and then wakes. See "Replacing a process" in docs/promises.md."""

import itertools
import time
from pathlib import Path

from relay import Relay
from rig import Child, Event, Rig, events, free_address, freeze, kill, replace_folder, thaw, wait_for
from streams import ENDS, Pair

STREAMS, PATIENCE = 6, 60


def judge_replaced(rig: Rig, stale: list[Event], successor: list[Event]) -> None:
    """Each list is what one process was handed of one stream. The call in which the first froze is excused."""
    late = [each for each in stale if successor and each["at"] > successor[0]["at"]]
    rig.expect(len(late) <= 1, f"a REPLACED receiver was handed {len(late)} messages after its successor's first")


class ReplacedPair(Pair):
    """A woken sender sends other bytes, and a woken receiver keeps its own ledgers."""

    def __init__(self, rig: Rig, relay: Relay, shares_a_folder: bool) -> None:
        self.attempts = dict.fromkeys(ENDS, 0)
        self.shared = rig.folder / "attempts" if shares_a_folder else None
        if self.shared:
            replace_folder(self.shared, None)
            self.shared.mkdir()
        self.ledgers = rig.folder / "pair/ledgers"
        super().__init__(rig, relay, "cursor", STREAMS, 200_000, pause=0.005)

    def start(self, end: str) -> Child:
        counts = {"attempt": self.attempts[end], "peer_attempt": self.attempts[ENDS[end == "send"]]}
        statement = {"attempts_folder": str(self.shared)} if self.shared else counts
        self.only_for[end] = {"statement": statement | {"receiver_name": "worker"}, "ledgers": str(self.ledgers)}
        return super().start(end)

    def ledger(self, stream: int) -> Path:
        return self.ledgers / str(stream)

    def counts(self) -> list[int]:
        return [len(events(self.ledger(stream), "got")) for stream in range(STREAMS)]

    def passes(self, counts: list[int]) -> bool:
        passed = wait_for(lambda: all(map(int.__gt__, self.counts(), counts)), PATIENCE)
        return self.rig.expect(passed, f"streams stopped: {[each for end in ENDS for each in self.log(end, 'failed')]}")

    def attempts_taken(self) -> int:
        return len(list(self.shared.glob("*/*"))) if self.shared else 0

    def replace(self, end: str) -> None:
        rig, draw, old, old_ledgers = self.rig, self.rig.random, self.ends[end], self.ledgers
        assert isinstance(self.relay, Relay)
        freeze(old)
        counts, taken = self.counts(), self.attempts_taken()
        for queued in self.log("send", "queued", current=True) if end == "send" else []:
            counts[queued["stream"]] = max(counts[queued["stream"]], queued["number"] + 1)
        self.attempts[end] += 1
        state, is_copy = self.folder / f"{end}-{self.attempts[end]}", draw.random() < 0.5
        replace_folder(state, self.states[end] if is_copy else None)
        self.states[end] = state
        if end == "recv":
            replace_folder(ledgers := self.folder / f"ledgers-{self.attempts[end]}", self.ledgers)
            self.ledgers, self.relay.targets = ledgers, [free_address(), self.relay.targets[0]]  # Both hear the sender.
            self.relay.apply()
        self.ends[end] = self.start(end)
        if draw.random() < 0.3:  # The peer restarts meanwhile, on its own folder.
            kill(self.ends[peer := ENDS[end == "send"]])
            self.attempts[peer] += 1
            self.ends[peer], taken = self.start(peer), taken + STREAMS
        if self.shared and end == "recv" and draw.random() < 0.7:
            rig.expect(wait_for(lambda: self.attempts_taken() >= taken + STREAMS, PATIENCE), "no attempt was taken")
        else:
            self.passes(counts)
        (self.folder / f"{old.pid}.replaced").touch()
        thaw(old)
        time.sleep(draw.uniform(1, 4))
        rig.expect(old.poll() is None, f"a replaced client died by itself, with {old.returncode}")
        kill(old)  # As the manual asks, since a sender stays with an endpoint that answers.
        self.passes(counts)
        for stream in range(STREAMS if end == "recv" else 0):
            stale, own = (events(folder / str(stream), "got") for folder in (old_ledgers, self.ledgers))
            judge_replaced(rig, stale, own[counts[stream] :])
        rig.counts[f"{end} replaced on {'a copy' if is_copy else 'an empty folder'}"] += 1

    def finish(self) -> None:
        self.attempts = {end: attempt + 1 for end, attempt in self.attempts.items()}
        super().finish()


def check(rig: Rig) -> None:
    for shares_a_folder in itertools.cycle(rig.random.sample([True, False], 2)):
        if not rig.running():
            return
        with Relay(free_address(), rig.seed, harm=0.002) as relay:
            pair = ReplacedPair(rig, relay, shares_a_folder)
            for end in rig.random.sample([*ENDS, "recv"], 3):
                if rig.running() and pair.passes(pair.counts()):
                    time.sleep(rig.random.uniform(0, 0.3))
                    pair.replace(end)
            pair.finish()
            for failure in pair.log("send", "failed") + pair.log("recv", "failed"):
                was_replaced = (pair.folder / f"{failure['pid']}.replaced").exists()
                rig.expect(was_replaced and failure["error"] in ("FencedError", "PeerSilentError"), f"{failure}")
                rig.counts["streams of replaced processes that failed"] += 1
            pair.judge(complete=True)
