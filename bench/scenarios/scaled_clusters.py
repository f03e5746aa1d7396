"""Draws uneven scenarios that are scaled down, with deep buffers and ideal hosts.

Of every three seeds, two give small fabrics of many shapes with fixed routes, and one gives a Clos fabric of two or
three tiers with ECMP. One in three of those holds a job of hundreds of workers.
"""

import math
import random
from itertools import pairwise, product

from drafts import Job, Scenario, Topology, draw_workers, log_uniform, names, time, workload_lines

NIC_GBIT = 200
NIC_BYTES_PER_S = NIC_GBIT * 1e9 / 8
PACKET_BYTES = 1400

# A scenario is scaled so that it is quick to simulate, yet not so coarse that packets decide the outcome.
MAX_PACKETS = 2_000_000
MAX_PACKETS_WITH_WIDE_JOB = 6_000_000
MIN_PACKETS_PER_FLOW = 24
MIN_PACKETS_PER_BUFFER = 48
CALM_ITERATIONS = 45  # of the slowest job if it were alone, after the last change

WIDE_JOB_WORKERS = [128, 192, 256, 384]
MIN_CLOS_LOAD = 0.55  # Many uplinks and few jobs would leave nothing to take turns on.


def draw_topology(rng: random.Random) -> Topology:
    kind = rng.choice(["dumbbell", "chain", "loop", "leaf-spine", "leaf-spine", "tree", "torus"])
    size = {"dumbbell": 2, "torus": 9}.get(kind) or rng.randint(4, 8)
    racks = [f"rack{i}" for i in range(size)]
    match kind:
        case "dumbbell" | "chain":
            cables = list(pairwise(racks))
        case "loop":
            cables = list(pairwise([*racks, racks[0]]))
        case "leaf-spine":
            spines = rng.randint(1, 2)
            cables = [(rack, f"spine{spine}") for rack in racks for spine in range(spines)]
        case "tree":
            cables = [(rack, f"pod{i % 2}") for i, rack in enumerate(racks)] + [("pod0", "core"), ("pod1", "core")]
        case _:
            cables = [(racks[i], racks[j]) for i in range(9) for j in ((i + 3) % 9, i // 3 * 3 + (i + 1) % 3)]
    return Topology(tuple(cables), tuple(racks))


def draw_clos(rng: random.Random) -> Topology:
    """Racks under spines, or pods of those whose spines each lead to their own plane of core switches."""
    if rng.random() < 0.6:
        racks = [f"rack{i}" for i in range(rng.randint(4, 16))]
        cables = list(product(racks, [f"spine{i}" for i in range(rng.choice([2, 3, 4, 4, 6, 8]))]))
    else:
        pods, spines, cores = rng.randint(2, 4), rng.randint(2, 4), rng.randint(1, 3)
        racks = [f"rack{i}" for i in range(pods * rng.randint(2, 4))]
        cables = [(rack, f"spine{i * pods // len(racks)}-{j}") for i, rack in enumerate(racks) for j in range(spines)]
        cables += [(f"spine{i}-{j}", f"core{j}-{k}") for i, j, k in product(range(pods), range(spines), range(cores))]
    return Topology(tuple(cables), tuple(racks), ecmp=True)


def draw_steps(rng: random.Random) -> list[tuple[float, float]]:
    compute = log_uniform(rng, 0.05, 0.4)
    burst = compute * min(1.2, 0.07 * rng.paretovariate(0.8))
    if rng.random() < 0.8:
        return [(compute, burst)]
    return [(compute * rng.uniform(0.2, 1), burst * log_uniform(rng, 0.4, 1.5)) for _ in range(rng.randint(2, 4))]


def draw_jobs(rng: random.Random, topology: Topology) -> list[Job]:
    unevenness = rng.choice([0, 0.7, 1.5])
    racks = rng.sample(topology.racks, len(topology.racks))
    heat = {rack: (rank + 1) ** -unevenness for rank, rack in enumerate(racks)}
    # Some clusters run one model many times over, and others nothing twice.
    models = [draw_steps(rng) for _ in range(rng.choice([1, 2, 4, 100, 100]))]
    jobs = []
    for index in range(rng.randint(2, 4 + 2 * len(racks))):
        pattern = rng.choices(["pairs", "ring", "all-to-all", "incast"], [5, 4, 1, 1])[0]
        size = rng.choice({"pairs": [2, 2, 2, 4], "ring": [2, 3, 4, 4, 6, 8]}.get(pattern, [3, 4]))
        steps = rng.choice(models)
        shortest = min(compute for compute, _ in steps)
        jitter = shortest * rng.choices([0, 0.01, 0.05], [1, 7, 2])[0]
        skew = shortest * rng.choices([0, 0.005, 0.08], [4, 5, 1])[0]
        count = rng.choices([1, 2, 3, 4], [12, 3, 2, 1])[0]
        jobs.append(Job(f"job{index}", count, draw_workers(rng, heat, size), pattern, steps, jitter, skew))
    if rng.random() < 0.2:
        jobs.append(Job("restless", 1, draw_workers(rng, heat, 2), "pairs", [(0, log_uniform(rng, 0.02, 0.3))], 0, 0))
    return jobs


def draw_wide_job(rng: random.Random, topology: Topology, size: int) -> Job:
    """A job that a scheduler has packed into racks in runs of neighbouring ranks."""
    run = rng.choice([4, 8, 16, 32])
    racks = rng.sample(topology.racks, len(topology.racks))
    workers = [racks[rank // run % len(racks)] for rank in range(size)]
    steps = draw_steps(rng)
    shortest = min(compute for compute, _ in steps)
    return Job("wide", 1, workers, "ring", steps, jitter=0.01 * shortest, skew=0.005 * shortest)


def fit_rates(rng: random.Random, scenario: Scenario) -> None:
    """Gives the cables the rates that bring the busiest link closest to a drawn load."""
    wanted = rng.uniform(0.55, 1.1) if rng.random() < 0.8 else rng.uniform(1.1, 2)
    uneven = rng.random() < 0.3
    shape = {cable: rng.choice([1, 1, 2]) if uneven else 1 for cable in scenario.topology.cables}

    def miss(nics: float) -> float:
        scenario.rates = {cable: nics * factor for cable, factor in shape.items()}
        return abs(math.log(max(scenario.loads().values()) / wanted))

    miss(min([0.5, 1, 1.5, 2, 3, 4, 6, 8], key=miss))


def draw_churn(rng: random.Random, scenario: Scenario) -> float:
    """Staggers, stops, kills and pauses some jobs. Returns the time of the last change."""
    if rng.random() < 0.5:
        for job in scenario.jobs:
            job.start = rng.uniform(0, 0.5)
    if rng.random() < 0.6:
        return 0.5
    for job in rng.sample(scenario.jobs, min(3, len(scenario.jobs) - 1)):
        at = rng.uniform(1, 3)
        match action := rng.choice(["start", "stop", "kill", "pause"]):
            case "start":
                job.start = at
            case "stop":
                job.stop = at
            case _:
                lines = [f"at = {time(at)}", f'do = "{action}"', f"jobs = {names(job.copies())}"]
                scenario.events.append([*lines, f"for = {time(rng.uniform(0.2, 1))}"])
    return 4


def fit_scale(scenario: Scenario, max_packets: int) -> bool:
    """Chooses the scale. False if none makes the scenario both small enough and fine enough."""
    senders = sum(job.count * scenario.duty(job) * sum(part for *_, part in job.flows()) for job in scenario.jobs)
    packets_per_s = NIC_BYTES_PER_S / PACKET_BYTES
    shortest_flow = min(burst * job.flows()[0][2] for job in scenario.jobs for _, burst in job.steps)
    shortest_buffer = scenario.buffer * min(1, *scenario.rates.values())
    coarsest = packets_per_s * min(shortest_flow / MIN_PACKETS_PER_FLOW, shortest_buffer / MIN_PACKETS_PER_BUFFER)
    scenario.scale = max(200, math.ceil(senders * scenario.duration * packets_per_s / max_packets))
    return scenario.scale <= coarsest


def has_wide_job(seed: int) -> bool:
    return seed % 9 == 8


def draw_scenario(seed: int) -> Scenario:
    rng = random.Random(seed)
    topology = draw_clos(rng) if seed % 3 == 2 else draw_topology(rng)
    wide_job_size = rng.choice(WIDE_JOB_WORKERS) if has_wide_job(seed) else 0
    # A wide job needs a coarse scale, at which a shallow buffer would hold too few packets.
    buffer = rng.choice([0.01, 0.01, 0.02] if wide_job_size else [0.002, 0.005, 0.01, 0.01, 0.01, 0.02])
    while True:
        scenario = Scenario(topology, draw_jobs(rng, topology), buffer)
        if wide_job_size:
            scenario.jobs.append(draw_wide_job(rng, topology, wide_job_size))
        fit_rates(rng, scenario)
        if topology.ecmp and max(scenario.loads().values()) < MIN_CLOS_LOAD:
            continue
        calm_from = draw_churn(rng, scenario)
        slowest = max(scenario.solo_period(job) for job in scenario.jobs)
        scenario.duration = math.ceil(calm_from + CALM_ITERATIONS * slowest * max(1, *scenario.loads().values()))
        if fit_scale(scenario, MAX_PACKETS_WITH_WIDE_JOB if wide_job_size else MAX_PACKETS):
            return scenario


def scaled_cluster(seed: int) -> str:
    """The text of the scenario file for `seed`."""
    scenario = draw_scenario(seed)
    lines = [
        f"# Generated from seed {seed}. The busiest link is asked for about {max(scenario.loads().values()):.0%}.",
        f"seed = {seed}",
        f'duration = "{scenario.duration}s"',
        f"scale = {scenario.scale}",
        "\n[fabric]",
        f'nic = "{NIC_GBIT}Gbit"',
        f"buffer = {time(scenario.buffer)}",
        f'routing = "{"ecmp" if scenario.topology.ecmp else "fixed"}"',
        "links = [",
        *(f'  {{ between = {names([*c])}, rate = "{r * NIC_GBIT:.0f}Gbit" }},' for c, r in scenario.rates.items()),
        "]",
    ]
    lines += workload_lines(scenario, lambda burst: f"{burst * NIC_BYTES_PER_S / 1e6:.0f}MB")
    return "\n".join(lines) + "\n"
