"""A scenario while it is being drawn: its topology, its jobs, the loads that follow, and its text."""

import math
import random
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cache
from itertools import permutations

Link = tuple[str, str]


@dataclass(frozen=True)
class Topology:
    cables: tuple[Link, ...]
    racks: tuple[str, ...]  # the switches that workers may hang off
    ecmp: bool = False


@cache
def neighbours(topology: Topology, switch: str) -> list[str]:
    return [far for cable in topology.cables for near, far in permutations(cable) if near == switch]


@cache
def next_hops(topology: Topology, target: str) -> dict[str, list[str]]:
    """For each switch, its neighbours that are one link nearer to `target`."""
    distance = {target: 0}
    hops: dict[str, list[str]] = defaultdict(list)
    frontier = deque([target])
    while frontier:
        here = frontier.popleft()
        for far in neighbours(topology, here):
            if far not in distance:
                distance[far] = distance[here] + 1
                frontier.append(far)
            if distance[far] > distance[here]:
                hops[far].append(here)
    return hops


@cache
def route(topology: Topology, source: str, target: str) -> dict[Link, float]:
    """The part of a flow that each link carries. It only serves to estimate loads, so a run may take another route."""
    parts: dict[Link, float] = defaultdict(float)
    hops = next_hops(topology, target)[source][: None if topology.ecmp else 1]
    for hop in hops:
        for link, part in {(source, hop): 1.0, **route(topology, hop, target)}.items():
            parts[link] += part / len(hops)
    return parts


@dataclass
class Job:
    name: str
    count: int
    workers: list[str]
    pattern: str
    steps: list[tuple[float, float]]  # seconds of compute, and of burst at the NIC's rate
    jitter: float
    skew: float
    start: float = 0
    stop: float | None = None
    declares: bool = True

    def flows(self) -> list[tuple[int, int, float]]:
        """Each flow's source, target and part of its worker's burst."""
        n = len(self.workers)
        match self.pattern:
            case "pairs":
                return [(i, i + n // 2, 1) for i in range(n // 2)]
            case "ring":
                return [(i, (i + 1) % n, 1) for i in range(n)]
            case "incast":
                return [(i, 0, 1) for i in range(1, n)]
            case _:
                return [(i, j, 1 / (n - 1)) for i, j in permutations(range(n), 2)]

    def use(self, topology: Topology) -> dict[Link, float]:
        """How many whole bursts cross each link in one iteration."""
        bursts: dict[Link, float] = defaultdict(float)
        for source, target, part in self.flows():
            for link, carried in route(topology, self.workers[source], self.workers[target]).items():
                bursts[link] += part * carried
        return bursts

    def copies(self) -> list[str]:
        return [f"{self.name}-{copy}" for copy in range(self.count)]


@dataclass
class Scenario:
    topology: Topology
    jobs: list[Job]
    buffer: float
    rates: dict[Link, float] = field(default_factory=dict)  # of each cable, in NICs
    events: list[list[str]] = field(default_factory=list)
    duration: float = 0
    scale: int = 1

    def rate(self, link: Link) -> float:
        return self.rates.get(link) or self.rates[link[1], link[0]]

    def solo_stretch(self, job: Job) -> float:
        """A burst's time with the fabric to itself, over its time at the NIC's rate."""
        crossing = [bursts / self.rate(link) for link, bursts in job.use(self.topology).items()]
        return max(1, len(job.workers) - 1 if job.pattern == "incast" else 1, *crossing)

    def solo_period(self, job: Job) -> float:
        """The job's mean iteration time with the fabric to itself."""
        stretch = self.solo_stretch(job)
        return sum(compute + stretch * burst for compute, burst in job.steps) / len(job.steps)

    def duty(self, job: Job) -> float:
        """What one of its senders offers on average, in NICs."""
        return sum(burst for _, burst in job.steps) / len(job.steps) / self.solo_period(job)

    def loads(self) -> dict[Link, float]:
        """What the jobs would put on each link if none were slowed, over its rate."""
        loads: dict[Link, float] = {}
        for job in self.jobs:
            offered = job.count * self.duty(job)
            for link, bursts in job.use(self.topology).items():
                loads[link] = loads.get(link, 0) + offered * bursts / self.rate(link)
        return loads


def log_uniform(rng: random.Random, low: float, high: float) -> float:
    return math.exp(rng.uniform(math.log(low), math.log(high)))


def draw_workers(rng: random.Random, heat: dict[str, float], count: int) -> list[str]:
    while True:
        workers = rng.choices(list(heat), list(heat.values()), k=count)
        if workers[0] != workers[count // 2]:  # under every pattern, some flow then leaves its rack
            return workers


def time(seconds: float) -> str:
    return f'"{seconds * 1e3:.2f}ms"'


def listed(items: list[str]) -> str:
    return f"[{', '.join(items)}]"


def names(items: list[str]) -> str:
    return listed([f'"{item}"' for item in items])


def job_lines(job: Job, size_of: Callable[[float], str]) -> list[str]:
    lines = [
        f'name = "{job.name}-"',
        f"count = {job.count}",
        f"workers = {names(job.workers)}",
        f'pattern = "{job.pattern}"',
        f"compute = {listed([time(compute) for compute, _ in job.steps])}",
        f"burst = {names([size_of(burst) for _, burst in job.steps])}",
    ]
    if not job.declares:
        lines.append('declare = "none"')
    optional = {"jitter": job.jitter, "skew": job.skew, "start": job.start, "stop": job.stop}
    return lines + [f"{key} = {time(value)}" for key, value in optional.items() if value]


def workload_lines(scenario: Scenario, size_of: Callable[[float], str]) -> list[str]:
    """The jobs and the events. `size_of` gives the size of a burst that takes so many seconds at the NIC's rate."""
    lines = []
    for job in scenario.jobs:
        lines += ["\n[[job]]", *job_lines(job, size_of)]
    for event in scenario.events:
        lines += ["\n[[event]]", *event]
    return lines
