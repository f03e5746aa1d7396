"""Seeded scenarios in which like jobs nearly fill their links, go through churn, and then have 80 calm iterations."""

import json
import random
import statistics
import zlib
from typing import Any, NamedTuple

Table = dict[str, Any]
SHAPES = ["one link", "rings", "chain", "two spines"]
RATE, BYTES_PER_MS, CALM_ITERATIONS = "200Gbit", 25_000_000, 80
VISITOR = "visitor"


class Scenario(NamedTuple):
    text: str
    floor: float  # The least slowdown that the links' load allows.


def layout(shape: str, sharers: int) -> tuple[Table, list[list[str]], list[str]]:
    """The fabric, each job's workers, and a link that they share."""
    if shape == "chain":
        links = [{"between": ends, "rate": RATE} for ends in (["a", "b"], ["b", "c"])]
        return {"links": links}, [["a", "c"]] + [["a", "b"], ["b", "c"]] * (sharers - 1), ["a", "b"]
    if shape == "two spines":
        fabric = {"leaf_spine": {"racks": 2, "spines": 2, "uplink": RATE}}
        return fabric, [["rack0", "rack1"]] * (2 * sharers - 1), ["rack0", "spine0"]
    workers = ["a", "a", "b", "b"] if shape == "rings" else ["a", "b"]
    return {"links": [{"between": ["a", "b"], "rate": RATE}]}, [workers] * sharers, ["a", "b"]


def upset(draw: random.Random, names: list[str], link: list[str]) -> Table:
    some = draw.sample(names, draw.randint(1, len(names)))
    worker = [f"{some[0]}/{draw.randrange(2)}"]
    choices: list[Table] = [
        {"do": draw.choice(["kill", "pause"]), "jobs": some},
        {"do": draw.choice(["kill", "pause", "wipe", "rollback"]), "workers": worker},
        {"do": draw.choice(["kill", "pause"]), "switches": [draw.choice(link)]},
        {"do": "cut", "link": link, "one_way": draw.random() < 0.5},
    ]
    return draw.choice(choices)


def floor_on_spines(names: list[str], load_of_each: float) -> float:
    """Routes are hashed, and may overload one spine. Its jobs are then slowed by its load, under any policy."""
    spines = [zlib.crc32(f"{name}/0>1".encode()) % 2 for name in names]
    return statistics.fmean(max(1, spines.count(spine) * load_of_each) for spine in spines)


def scenario(draw: random.Random, shape: str, most_sharers: int, scale: int) -> Scenario:
    sharers = draw.randint(2, most_sharers)
    fabric, placements, link = layout(shape, sharers)
    period_ms = draw.randrange(200, 320)
    burst_ms = round(period_ms * draw.uniform(0.75, 0.92) / sharers)
    common = {
        "pattern": "ring" if shape == "rings" else "pairs",
        "compute": f"{period_ms - burst_ms}ms",
        "burst": f"{burst_ms * BYTES_PER_MS}B",
        "jitter": f"{draw.choice([1, 2])}ms",
    }
    names = [f"job{number}" for number in range(len(placements))]
    jobs = [{"name": name, "workers": workers} | common for name, workers in zip(names, placements, strict=True)]
    events, now_ms = [], 1000
    for _ in range(draw.randint(1, 3)):
        at_ms, for_ms = now_ms + draw.randrange(1000, 3000), draw.randrange(200, 2000)
        events.append(upset(draw, names, link) | {"at": f"{at_ms}ms", "for": f"{for_ms}ms"})
        now_ms = at_ms + for_ms
    if draw.random() < 0.5:  # A further job comes and goes.
        jobs.append(jobs[0] | {"name": VISITOR, "start": "1s", "stop": f"{now_ms}ms"})
    head = {"seed": draw.randrange(1000), "duration": f"{(now_ms + CALM_ITERATIONS * period_ms) / 1000}s"}
    tables: list[tuple[str, Table]] = [("", head | {"scale": scale}), ("[fabric]", {"nic": RATE} | fabric)]
    tables += [("[[job]]", job) for job in jobs] + [("[[event]]", event) for event in events]
    text = "\n".join("\n".join([title, *assignments(table), ""]) for title, table in tables)
    return Scenario(text, floor_on_spines(names, burst_ms / period_ms) if shape == "two spines" else 1)


def assignments(table: Table) -> list[str]:
    return [f"{key} = {toml(value)}" for key, value in table.items()]


def toml(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(assignments(value)) + " }"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)
