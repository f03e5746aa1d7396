"""What the nodes of every kind share."""

import json
import os
import resource
import sys
import threading
import time
from pathlib import Path

import taketurns as tt

FOLDER = Path(sys.argv[1])
PLAN = json.loads((FOLDER / "plan.json").read_text())
NODE = "-".join(sys.argv[2:])
LOG = os.open(FOLDER / "record" / f"{NODE}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
if PLAN["descriptors"]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (PLAN["descriptors"],) * 2)
ADDRESS = os.environ.get("ADDRESS")  # Only a node that its peers know by name has one of its own.
KEY = tt.Key.from_file(FOLDER / "key")


def record(event, **fields):
    os.write(
        LOG,
        (json.dumps({"t": time.monotonic(), "e": event, "node": NODE, "pid": os.getpid(), **fields}) + "\n").encode(),
    )


def round_of(name):
    return int((FOLDER / "rounds" / name).read_text())


def await_round(name, number, who):
    (FOLDER / "done" / f"{name}.{number}.{who}").touch()
    while round_of(name) == number:
        time.sleep(0.03)


class NextRound(Exception):
    pass


def watch(events=None, interval=0.1, limit=0.35):
    """Records the endpoint's events, and the times at which this process did not run."""
    last, seen = time.monotonic(), 0
    while True:
        time.sleep(interval)
        if time.monotonic() - last > limit:
            record("late", since=last)
        last = time.monotonic()
        for event in events(seen) if events else []:
            seen = event.number
            if event.kind in ("nic", "peer", "silence", "long_wait", "policer"):
                record("log", at=event.time, kind=event.kind, peer=event.peer, text=event.message)


class Membership:
    """Tells the load script whether this process is a member, and ends the process when its job starts afresh."""

    def __init__(self, name, rank):
        self.name, self.round = name, round_of(name)
        began = FOLDER / "done" / f"{name}.{self.round}.began{rank}"
        self.is_founder, self.mark = (
            not began.exists() or "CLAIMS" in os.environ,
            FOLDER / "done" / f"member.{os.getpid()}",
        )
        self.set(self.is_founder)
        began.touch()
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self):
        while round_of(self.name) == self.round:
            time.sleep(0.1)
        record("afresh")
        os._exit(0)

    def set(self, is_member):
        self.mark.touch() if is_member else self.mark.unlink(missing_ok=True)

    def note(self, event, **fields):
        is_claim = "CLAIMS" in os.environ and fields.get("generation") == 0 and event != "result"
        record(f"claimant-{event}" if is_claim else event, elastic=self.name, round=self.round, **fields)


def attempts(name, rank):
    """A restarted rank waits for the next attempt if its predecessor took part in this one."""
    while True:
        attempt = round_of(name)
        if not (began := FOLDER / "done" / f"{name}.{attempt}.began{rank}").exists():
            began.touch()
            yield attempt
        await_round(name, attempt, rank)
