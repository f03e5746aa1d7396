"""What the tuner searches, on which cases, and what a run costs. plan.toml explains each field."""

import math
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean

from cases import CaseError, Outcome, expand

BOUND = 1.5
# Bursts cost something from these ratios on, which gives the search a slope where none is over the bound.
FREE_OVER_REPLAY = 1.2
FREE_OVER_EQUAL_SHARE = 1.15
MAX_COST_OF_BURST = 4
EQUAL_SHARE_WEIGHT = 4
GUEST_WEIGHT = 2
FREE_DUEL_COST = 0.2
WANTED_TCP_SHARE = 0.8  # Of its equal share.
TCP_WEIGHT = 0.5
SLOWDOWN_IF_STUCK = 3


@dataclass(frozen=True)
class Constant:
    start: float
    step: float  # of its logarithm
    limit: float = math.inf

    def at(self, steps: float) -> float:
        return min(self.start * math.exp(self.step * steps), self.limit)

    def max_steps(self) -> float:
        return math.log(self.limit / self.start) / self.step


@dataclass(frozen=True)
class Group:
    name: str
    cases: list[str]
    plays: float
    speed: float = 0
    bound: float = 0
    replay: float = 1
    loss: float = 0.15
    varies: list[str] = field(default_factory=list)

    def cost(self, outcome: Outcome) -> float:
        if outcome.duel_costs:
            return self.speed * sum(max(0, paid - FREE_DUEL_COST) for paid in outcome.duel_costs)
        lateness = (
            self.replay * excess(outcome.over_replay, FREE_OVER_REPLAY)
            + EQUAL_SHARE_WEIGHT * excess(outcome.over_equal_share, FREE_OVER_EQUAL_SHARE)
            + GUEST_WEIGHT * excess([max(outcome.guests_over_equal_share, default=0)], FREE_OVER_REPLAY)
        )
        tcp_share = 1 / max(fmean(outcome.tcp_over_equal_share or [1]), 1)
        return (
            self.speed * math.log(outcome.slowdown or SLOWDOWN_IF_STUCK)
            + self.bound * math.log1p(lateness)
            + self.loss * outcome.dropped
            + TCP_WEIGHT * max(0, WANTED_TCP_SHARE - tcp_share)
        )


@dataclass(frozen=True)
class Plan:
    constants: dict[str, Constant]
    groups: list[Group]


def excess(ratios: list[float], free: float) -> float:
    """Counts a burst at the bound as 1, and one near it as a fraction of that."""
    return sum(min(MAX_COST_OF_BURST, (max(0, ratio - free) / (BOUND - free)) ** 2) for ratio in ratios)


def read_plan(path: Path, defaults: dict[str, float]) -> Plan:
    """The search starts from `defaults`."""
    plan = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    sets = plan["constants"]
    constants = {}
    for name, search in (item for members in sets.values() for item in members.items()):
        if not defaults.get(name):
            raise CaseError(f'{path} searches "{name}", which src/control/params.h lacks or sets to zero')
        constants[name] = Constant(defaults[name], **search if isinstance(search, dict) else {"step": search})
    groups = []
    for group in plan["group"]:
        cases = [case for pattern in group["cases"] for case in expand(pattern)]
        varies = [name for each in group.get("varies", sets) for name in sets.get(each, [each])]
        if unknown := set(varies) - set(constants):
            raise CaseError(f'the group "{group["name"]}" varies {", ".join(sorted(unknown))}, which is not searched')
        groups.append(Group(**group | {"cases": cases, "varies": varies}))
    return Plan(constants, groups)
