"""The events of a run, and what the checks have found in them."""

import argparse
import json
from collections import Counter, defaultdict
from pathlib import Path

parser = argparse.ArgumentParser()
parser.add_argument("folder", type=Path)
parser.add_argument(
    "--plant",
    choices=[
        "loss",
        "repeat",
        "redelivery",
        "early-ack",
        "sum",
        "file",
        "content",
        "split",
        "effect",
        "order",
        "weights",
        "slice",
        "early-send",
        "needless",
        "silent",
        "burst",
    ],
)
parser.add_argument("--show", type=int, default=4, help="how many cases of each kind to print")
args = parser.parse_args()

SLACK = 0.3  # Allowed on top of each stated time, for the sampling of states and for a busy machine.
NEVER = float("inf")
STEPS = ("result", "weights", "got", "sum")  # The events that show a job at work.
PLAN = json.loads((args.folder / "plan.json").read_text())
SPECS = {spec["name"]: spec for spec in PLAN["streams"]}
events = sorted(
    (json.loads(line) for path in (args.folder / "record").glob("*.jsonl") for line in path.open()),
    key=lambda event: event["t"],
)
START, CALM, END = events[0]["t"], *(next(e["t"] for e in events if e["e"] == kind) for kind in ("calm", "end"))
events = [event for event in events if event["t"] <= END]
woken = {event["pid"]: event["t"] for event in events if event["e"] == "wake"}
failovers = {event["began"] for event in events if event["e"] == "failover"}
is_stale = lambda event: event["e"] not in ("failover", "wake") and event["t"] > woken.get(event.get("pid"), NEVER)
events = [
    event for event in events if not (is_stale(event) and event["e"] in ("state", "late", "started", "error", "crash"))
]
totals, broken, stuck = Counter(), defaultdict(list), set()


def report(what, event, detail=""):
    shown = {key: value for key, value in event.items() if key not in ("t", "e", "crcs")}
    broken[what].append(f"at {event['t'] - START:.3f} s: {detail} {shown}")


def job_of(event):
    return next(event[key] for key in ("job", "elastic", "ring", "threaded") if key in event)


def grouped(*keys):
    """The events that have the first key, by their values for all keys."""
    found = defaultdict(list)
    for event in events:
        if keys[0] in event:
            found[tuple(event[key] for key in keys)].append(event)
    return found
