"""How a run's slowdown moves: after each repair, and from its beginning to its end."""

import math
import re
import tomllib
from collections.abc import Iterable
from dataclasses import dataclass

from runs import Iteration, Record

WATCHED_ITERATIONS = 20  # after a repair, unless the next event comes sooner
BACK_WITHIN = 1.03  # of the steady slowdown


@dataclass(frozen=True)
class Outage:
    name: str
    start: float
    repair: float
    next_event: float


@dataclass(frozen=True)
class Recovery:
    """Of the bystanders: the jobs that kept iterating during the outage."""

    bystanders: int
    worst_iteration: float  # its slowdown
    back_after: float  # iterations; infinite if the last that was watched is still slow


def seconds(time: str) -> float:
    number, unit, _ = re.split(r"([a-z]+)$", time.lower().strip())
    return float(number) * {"ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1}[unit]


def outages(text: str) -> list[Outage]:
    """The scenario's events that are undone."""
    events = [(seconds(event["at"]), event) for event in tomllib.loads(text).get("event", [])]
    found = []
    for start, event in events:
        if "for" in event:
            repair = start + seconds(event["for"])
            next_event = min((other for other, _ in events if other > repair), default=math.inf)
            found.append(Outage(f"{event['do']} at {event['at']}", start, repair, next_event))
    return found


def slowdown(iterations: Iterable[Iteration]) -> float:
    times = [(each.end - each.start, each.alone) for each in iterations]
    return sum(taken for taken, _ in times) / sum(alone for _, alone in times)


def slowdown_of_part(jobs: Iterable[list[Iteration]], part: int, parts: int) -> float:
    """Over one of `parts` equal stretches of each job's iterations, counted from 0."""
    return slowdown(each for job in jobs for each in job[len(job) * part // parts : len(job) * (part + 1) // parts])


def bystanders_of(outage: Outage, record: Record) -> list[list[Iteration]]:
    return [job for job in record.values() if any(outage.start < i.start and i.end < outage.repair for i in job)]


def watched_after(outage: Outage, job: list[Iteration]) -> list[Iteration]:
    return [each for each in job if outage.repair < each.end < outage.next_event]


def rounds_after(outage: Outage, jobs: list[list[Iteration]]) -> list[tuple[Iteration, ...]]:
    """Each job's first iteration after the repair, then each job's second, and so on while all have one."""
    watched = [watched_after(outage, job) for job in jobs]
    return list(zip(*filter(None, watched), strict=False))[:WATCHED_ITERATIONS]


def recovery_from(outage: Outage, record: Record) -> Recovery | None:
    """None if there is no bystander to watch. The steady slowdown is that of their last third."""
    bystanders = bystanders_of(outage, record)
    watched = [watched_after(outage, job) for job in bystanders]
    rounds = rounds_after(outage, bystanders)
    if not rounds:
        return None
    limit = BACK_WITHIN * slowdown_of_part(bystanders, 2, 3)
    back_after = max((index + 1 for index, each in enumerate(rounds) if slowdown(each) > limit), default=0)
    worst = max(slowdown([each]) for job in watched for each in job[:WATCHED_ITERATIONS])
    return Recovery(len(bystanders), worst, math.inf if back_after == len(rounds) else back_after)
