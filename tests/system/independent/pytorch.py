"""The section "Failures" of docs/pytorch.md, judged from the logs of torch_client.py."""

import itertools
import signal
import time

from rig import Child, Event, Rig, events, freeze, kill, thaw, wait_for

RANKS, TIMEOUT, SILENCE = 3, 60, 4
WORKS = ["calls", "ddp", "subgroup"]
# Seconds until the others must have failed. An exit "at once" still takes PyTorch a while.
LOSSES = {"kill": 2, "freeze": SILENCE + 1.5, "exception": 2}


class Job:
    def __init__(self, rig: Rig) -> None:
        self.rig, self.life, self.log = rig, 0, rig.folder / "ranks.log"
        self.ranks = [self.start(rank) for rank in range(RANKS)]

    def start(self, rank: int) -> Child:
        plan = {"rank": rank, "ranks": RANKS, "life": self.life, "folder": str(self.rig.folder), "works": WORKS}
        return self.rig.start_torch_client(self.log, timeout=TIMEOUT, silence=SILENCE, dawdle=SILENCE + 1, **plan)

    def seen(self, what: str) -> list[Event]:
        return [event for event in events(self.log, what) if event["life"] == self.life]

    def moves(self, after: str) -> bool:
        before = len(self.seen("result"))
        moving = wait_for(lambda: self.seen("failed") or len(self.seen("result")) > before + 10 * RANKS, TIMEOUT)
        failures = self.seen("failed")
        return self.rig.expect(moving and not failures, f"group {self.life} stopped after {after}: {failures[:1]}")

    def survives(self, members: range) -> bool:
        """A freeze within the silence, and in every fourth group a rank that is slow for longer than that."""
        child = self.ranks[self.rig.random.choice(members)]
        if self.life % 4 == 3:
            child.send_signal(signal.SIGUSR2)
            time.sleep(SILENCE + 1)
            self.rig.counts["slow rank"] += 1
        freeze(child)
        time.sleep(self.rig.random.choice([0.2, 1.2, 2.5]))
        thaw(child)
        self.rig.counts["short freeze"] += 1
        return self.moves("a pause")

    def lose(self, victim: int, how: str, work: str) -> None:
        rig, child = self.rig, self.ranks[victim]
        struck = time.monotonic()
        child.send_signal({"kill": signal.SIGKILL, "freeze": signal.SIGSTOP, "exception": signal.SIGUSR1}[how])
        name = f"{how} of rank {victim} in {work}"
        rig.expect(wait_for(lambda: len(self.seen("tried again")) == RANKS - 1, 20), f"{name}: a rank hangs")
        for failure in self.seen("failed"):
            rig.measure(f"failure after {how}", failure["at"] - struck, LOSSES[how])
        for failure in self.seen("failed") + self.seen("tried again"):
            rig.expect(f"taketurns: rank {victim} " in failure["text"], f"{name}: it is not named in {failure}")
            rig.expect(failure["error"] == "DistBackendError", f"{name}: not a DistBackendError: {failure}")
        if how == "freeze":
            thaw(child)
            rig.expect(wait_for(lambda: len(self.seen("tried again")) == RANKS, 20), f"{name}: it hangs on waking")
        elif how == "exception":
            wait_for(lambda: child.poll() is not None, 20)
            rig.expect(child.returncode == 1, f"{name}: it exited with {child.returncode}")
        (rig.folder / f"{self.life}.over").touch()
        self.life += 1
        if how != "freeze":
            kill(child)
            self.ranks[victim] = self.start(victim)
        rig.counts[how] += 1


def check(rig: Rig) -> None:
    """Every kind of loss meets every kind of work at least once, however short the run."""
    job = Job(rig)
    cases = list(itertools.product(LOSSES, WORKS))
    for how, work in itertools.cycle(cases):
        members = range(work == "subgroup", RANKS)
        if (job.life >= len(cases) and not rig.running()) or not (job.moves("joining") and job.survives(members)):
            break
        job.lose(rig.random.choice(members), how, work)
    rig.close()
    for result in events(job.log, "result"):
        rig.expect(result["right"], f"WRONG result: {result}")
        rig.counts["results"] += 1
