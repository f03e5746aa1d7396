"""The conditions under which turns must still form, each applied to a scenario's text."""

import re
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from variants import to_text

Scenario = dict[str, Any]

DURATION = "12s"
UNSCALED_DURATION = "6s"
COARSEST_TO_UNSCALE = 400  # beyond this scale, a run at full rate takes minutes
HALVED_AT = "3s"


@dataclass(frozen=True)
class Impairment:
    name: str
    text: str
    cost: float | None = 0  # what it may add to the scenario's target, or None if only fair sharing sets a limit


def cables(scenario: Scenario) -> Iterator[tuple[list[str], str]]:
    """Each cable's two switches, and its rate."""
    yield from ((link["between"], link["rate"]) for link in scenario["fabric"].get("links", []))
    if tiers := scenario["fabric"].get("leaf_spine"):
        for rack in range(tiers["racks"]):
            yield from (([f"rack{rack}", f"spine{spine}"], tiers["uplink"]) for spine in range(tiers["spines"]))


def halved(rate: str) -> str:
    return re.sub(r"[\d.]+", lambda number: f"{float(number[0]) / 2:f}", rate, count=1)


def impairments(text: str) -> Iterator[Impairment]:
    """The scenario's own events are left out."""
    scenario: Scenario = tomllib.loads(text) | {"duration": DURATION, "event": []}

    def changed(fabric: Scenario | None = None, **keys: Any) -> str:
        return to_text(scenario | keys | {"fabric": scenario["fabric"] | (fabric or {})})

    if scenario.get("scale", 1) <= COARSEST_TO_UNSCALE:
        for buffer in ("250us", "1ms"):
            unscaled = changed({"mtu": 9000, "buffer": buffer}, scale=1, duration=UNSCALED_DURATION)
            yield Impairment(f"unscaled, {buffer} buffer", unscaled)
    losses = [{"at": "0s", "do": "degrade", "link": ends, "loss": 0.01} for ends, _ in cables(scenario)]
    yield Impairment("1% loss on every cable", changed(event=losses), cost=0.02)
    yield Impairment("50 ppm clock drift", changed({"clock_drift_ppm": 50}))
    for ends, rate in list(cables(scenario))[:1]:
        halving = {"at": HALVED_AT, "do": "degrade", "link": ends, "rate": halved(rate)}
        yield Impairment("a link's rate halved", changed(event=[halving]), cost=None)
    yield Impairment("exact ties", changed(job=[job | {"jitter": "0s", "skew": "0s"} for job in scenario["job"]]))
