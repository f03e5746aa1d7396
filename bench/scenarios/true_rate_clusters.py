"""Draws uneven clusters at 25 to 800 Gbit/s, with 2 to 5 MB of buffer on a trunk's port and measured hosts.

The seed fixes the NICs' rate and one trait, so any 42 seeds in a row pair every rate with every trait. Each other trait
is added by chance. No rate or size is scaled, so iterations are shortened instead until a run has few enough packets.
"""

import random
from dataclasses import dataclass, field
from enum import Enum
from itertools import pairwise, product

from drafts import Job, Link, Scenario, Topology, draw_workers, log_uniform, names, route, time, workload_lines


class Trait(Enum):
    RANKS = "ranks"  # Several ranks of one job cross a link together.
    ALL_TO_ALL = "all-to-all"
    TINY = "tiny"  # Bursts of under a megabyte run beside a wide job.
    DELAYS = "delays"  # Trunks differ in length.
    UNDECLARED = "undeclared"
    OVERLOAD = "overload"  # One pod holds most of the workers, and is asked for more than it can carry.
    FAILURES = "failures"  # They hit a link that is nearly full, and the jobs on it.


RATES_GBIT = (25, 50, 100, 200, 400, 800)
CHANCE_OF_OTHER_TRAIT = 0.2

MAX_CROSSINGS = 110e6  # of a link by a data packet. The simulator takes up to a core-minute for these.
ITERATIONS = 24  # of the slowest job if it were alone, and more under overload
MAX_PERIOD = 0.4
MIN_BURST = 0.0015  # Other than tiny ones, shorter bursts would show little but how a flow starts.
MAX_BURST_OVER_COMPUTE = 1.5

DELAY_US = 2
HOST_DELAY_US = 90  # A measured host holds up a packet for less than this, by the audit's reckoning.
BOUND_SLACK = 0.5  # in equal-share times


@dataclass
class Cluster:
    traits: list[Trait]
    nic_gbit: int
    mtu: int
    scenario: Scenario
    delays_us: dict[Link, int] = field(default_factory=dict)  # of the trunks that differ from DELAY_US

    @property
    def nic_bytes_per_s(self) -> float:
        return self.nic_gbit * 1e9 / 8

    def crossings_per_s(self) -> float:
        scenario = self.scenario
        nics = sum(
            job.count
            * scenario.duty(job)
            * (2 * sum(part for *_, part in job.flows()) + sum(job.use(scenario.topology).values()))
            for job in scenario.jobs
        )
        return nics * self.nic_bytes_per_s / self.mtu


def peak_load(scenario: Scenario) -> float:
    return max(scenario.loads().values())


def draw_topology(rng: random.Random, traits: list[Trait]) -> Topology:
    """Racks are listed pod by pod."""
    kinds = ["tree", "clos"]
    if Trait.OVERLOAD not in traits:
        kinds += ["leaf-spine", "leaf-spine", "leaf-spine", "chain"]
    kind = rng.choice(kinds)
    racks = tuple(f"rack{i}" for i in range(rng.choice([4, 6]) if kind in ("tree", "clos") else rng.randint(3, 6)))
    pods = range(len(racks) // 2)
    match kind:
        case "chain":
            return Topology(tuple(pairwise(racks)), racks)
        case "leaf-spine":
            return Topology(tuple(product(racks, [f"spine{i}" for i in range(rng.randint(2, 4))])), racks, ecmp=True)
        case _:
            planes = range(2 if kind == "clos" else 1)
            cables = [(rack, f"pod{i // 2}-{plane}") for i, rack in enumerate(racks) for plane in planes]
            cables += [(f"pod{pod}-{plane}", f"core{plane}") for pod, plane in product(pods, planes)]
            return Topology(tuple(cables), racks, ecmp=kind == "clos")


def draw_steps(rng: random.Random) -> list[tuple[float, float]]:
    """Only their proportions count, since fit_load() and fit_time() stretch them."""
    compute = log_uniform(rng, 1, 3)
    burst = compute * log_uniform(rng, 0.15, 0.5)
    return [(compute, burst)] if rng.random() < 0.85 else [(compute, burst), (compute / 2, burst * rng.uniform(0.5, 1))]


def draw_jobs(rng: random.Random, topology: Topology, traits: list[Trait]) -> list[Job]:
    racks = topology.racks
    heat = {rack: log_uniform(rng, 1, 4) for rack in racks}
    if Trait.OVERLOAD in traits:
        heat |= dict.fromkeys(racks[:2], 2.0 * len(racks))
    shapes = []
    for _ in range(rng.randint(3, 9)):
        pattern = rng.choices(["pairs", "ring", "incast"], [4, 5, 1])[0]
        size = 2 if pattern == "pairs" else rng.choice([3, 3, 4, 6])
        shapes.append((pattern, draw_workers(rng, heat, size), rng.choice([1, 1, 1, 2, 3])))
    if Trait.RANKS in traits or Trait.TINY in traits:
        (source, target), ranks = draw_workers(rng, heat, 2), rng.choice([4, 4, 8, 16])
        shapes.append(("pairs", [source] * ranks + [target] * ranks, rng.randint(1, 3)))
    if Trait.ALL_TO_ALL in traits:
        shapes.append(("all-to-all", sorted(draw_workers(rng, heat, rng.choice([6, 8, 12, 16]))), 1))
    # Some clusters run one model many times over, and others nothing twice.
    models = [draw_steps(rng) for _ in range(rng.choice([1, 3, 100]))]
    return [
        Job(f"{pattern}{index}", count, workers, pattern, rng.choice(models), jitter=0, skew=0)
        for index, (pattern, workers, count) in enumerate(shapes)
    ]


def stretch(job: Job, computes: float, bursts: float) -> None:
    job.steps = [(compute * computes, burst * bursts) for compute, burst in job.steps]


def fit_load(scenario: Scenario, wanted: float) -> bool:
    """Sizes the bursts so that the busiest link has this load. False if jobs would then do little but send."""
    for job in scenario.jobs:
        stretch(job, 1, 1 / scenario.solo_stretch(job))
    while abs((shortfall := wanted / peak_load(scenario)) - 1) > 0.005:
        for job in scenario.jobs:
            stretch(job, 1, shortfall)
            if job.steps[0][1] * scenario.solo_stretch(job) > MAX_BURST_OVER_COMPUTE * job.steps[0][0]:
                return False
    return True


def fit_time(cluster: Cluster) -> bool:
    """Shortens the iterations to fit the packets that a run may have. False if some burst is then too short."""
    scenario = cluster.scenario
    iterations = ITERATIONS * max(1, peak_load(scenario))
    period = min(MAX_PERIOD, MAX_CROSSINGS / cluster.crossings_per_s() / iterations)
    factor = period / max(scenario.solo_period(job) for job in scenario.jobs)
    for job in scenario.jobs:
        stretch(job, factor, factor)
    scenario.duration = period * iterations
    return all(burst * scenario.solo_stretch(job) >= MIN_BURST for job in scenario.jobs for _, burst in job.steps)


def add_delays(rng: random.Random, cluster: Cluster) -> None:
    """Half of the trunks get 1 to 12 km of fibre. No round trip then reaches a millisecond."""
    cables = cluster.scenario.topology.cables
    for near, far in rng.sample(cables, len(cables) // 2):
        cluster.delays_us[near, far] = cluster.delays_us[far, near] = round(log_uniform(rng, 5, 60))


def shortest_judgeable_burst(cluster: Cluster, source: str, target: str) -> float:
    """A burst that takes less at the NIC's rate could break its bound by the delay of its route and hosts alone."""
    scenario = cluster.scenario
    links = route(scenario.topology, source, target)
    slowest_us = max(cluster.delays_us.get(link, DELAY_US) for link in links)
    delay = (sum(links.values()) * slowest_us + 2 * DELAY_US + HOST_DELAY_US) / 1e6
    sharers = max(
        sum(job.count * job.use(scenario.topology)[link] for job in scenario.jobs) / scenario.rate(link)
        for link in links
    )
    return (delay - scenario.buffer) / (BOUND_SLACK * max(1, sharers))


def add_tiny_jobs(rng: random.Random, cluster: Cluster) -> None:
    """They take the route of the widest job of pairs."""
    jobs = cluster.scenario.jobs
    wide = max((job for job in jobs if job.pattern == "pairs"), key=lambda job: len(job.workers))
    source, target = wide.workers[0], wide.workers[-1]
    shortest = shortest_judgeable_burst(cluster, source, target)
    for index in range(rng.randint(1, 3)):
        compute = wide.steps[0][0] * log_uniform(rng, 0.1, 0.5)
        burst = max(shortest, log_uniform(rng, 16e3, 1e6) / cluster.nic_bytes_per_s)
        jobs.append(Job(f"tiny{index}", 1, [source, target], "pairs", [(compute, burst)], jitter=0, skew=0))


def add_failures(rng: random.Random, cluster: Cluster) -> None:
    """A job on the busiest link fails, and later the link itself."""
    scenario = cluster.scenario
    loads = scenario.loads()
    link = max(loads, key=lambda each: loads[each])
    job = rng.choice([job for job in scenario.jobs if link in job.use(scenario.topology)])
    of_job = [
        ['do = "kill"', f"jobs = {names(job.copies())}"],
        ['do = "kill"', f'workers = ["{job.copies()[0]}/{rng.randrange(len(job.workers))}"]'],
        ['do = "pause"', f"jobs = {names(job.copies())}"],
    ]
    of_link = [
        ['do = "cut"'],
        ['do = "degrade"', f'rate = "{scenario.rate(link) * cluster.nic_gbit / 2:g}Gbit"'],
        ['do = "degrade"', "loss = 0.002"],
    ]
    for part, lines in (0.3, rng.choice(of_job)), (0.55, [*rng.choice(of_link), f"link = {names([*link])}"]):
        at, length = (scenario.duration * each for each in (part + rng.uniform(0, 0.1), rng.uniform(0.04, 0.1)))
        scenario.events.append([f"at = {time(at)}", *lines, f"for = {time(length)}"])


def draw_load(rng: random.Random, traits: list[Trait]) -> float:
    if Trait.OVERLOAD in traits:
        return rng.uniform(1.1, 1.5)
    return rng.uniform(0.88 if Trait.FAILURES in traits else 0.6, 0.97)


def draw_cluster(rng: random.Random, nic_gbit: int, traits: list[Trait]) -> Cluster:
    while True:
        topology = draw_topology(rng, traits)
        trunk_gbit = rng.choice([rate for rate in RATES_GBIT if nic_gbit <= rate <= 4 * nic_gbit])
        buffer = rng.uniform(2e6, 5e6) * 8 / (trunk_gbit * 1e9)
        rates = dict.fromkeys(topology.cables, trunk_gbit / nic_gbit)
        scenario = Scenario(topology, draw_jobs(rng, topology, traits), buffer, rates)
        cluster = Cluster(traits, nic_gbit, rng.choice([1500, 4096, 9000]), scenario)
        if fit_load(scenario, draw_load(rng, traits)) and fit_time(cluster):
            break
    if Trait.FAILURES in traits:
        add_failures(rng, cluster)
    if Trait.UNDECLARED in traits:
        for job in rng.sample(scenario.jobs, rng.randint(1, len(scenario.jobs))):
            job.declares = False
    if Trait.DELAYS in traits:
        add_delays(rng, cluster)
    if Trait.TINY in traits:
        add_tiny_jobs(rng, cluster)
    is_staggered = rng.random() < 0.5
    for job in scenario.jobs:
        shortest = min(compute for compute, _ in job.steps)
        job.jitter = shortest * rng.choice([0.005, 0.01, 0.01, 0.03])
        job.skew = shortest * rng.choice([0, 0.002, 0.005])
        job.start = rng.uniform(0, scenario.solo_period(job)) if is_staggered else 0
    return cluster


def true_rate_cluster(seed: int) -> str:
    """The text of the scenario file for `seed`. Its first line describes it."""
    rng = random.Random(f"true rate {seed}")
    traits = [
        trait for at, trait in enumerate(Trait) if at == seed % len(Trait) or rng.random() < CHANCE_OF_OTHER_TRAIT
    ]
    cluster = draw_cluster(rng, RATES_GBIT[seed % len(RATES_GBIT)], traits)
    scenario = cluster.scenario
    delays = {link: f', delay = "{delay}us"' for link, delay in cluster.delays_us.items()}
    lines = [
        f"# {cluster.nic_gbit} Gbit/s, load {peak_load(scenario):.0%}: {', '.join(trait.value for trait in traits)}",
        f"seed = {seed}",
        f"duration = {time(scenario.duration)}",
        "\n[fabric]",
        f'nic = "{cluster.nic_gbit}Gbit"',
        f'buffer = "{scenario.buffer * 1e6:.0f}us"',
        f'delay = "{DELAY_US}us"',
        f"mtu = {cluster.mtu}",
        'hosts = "measured"',
        f'routing = "{"ecmp" if scenario.topology.ecmp else "fixed"}"',
        "links = [",
        *(
            f'  {{ between = {names([*cable])}, rate = "{nics * cluster.nic_gbit:.0f}Gbit"{delays.get(cable, "")} }},'
            for cable, nics in scenario.rates.items()
        ),
        "]",
        *workload_lines(scenario, lambda burst: f"{burst * cluster.nic_bytes_per_s / 1e3:.0f}KB"),
    ]
    return "\n".join(lines) + "\n"
