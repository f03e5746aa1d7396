"""The rows of the scorecard. Each draws a case from a seed, and the same seed always draws the same case."""

import math
import tomllib
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

from runs import Run
from scaled_clusters import draw_scenario, has_wide_job, scaled_cluster
from variants import lasting, to_text

Table = dict[str, Any]
Case = tuple[str, list[str]]  # a scenario's text, and options for `taketurns sim`
Row = Callable[[Random, int], Case]

SCENARIOS = Path(__file__).resolve().parents[2] / "scenarios"
TRACES = Path(__file__).resolve().parents[1] / "noisy_path/traces"
NOISE: Table = {"timer_lateness": "30us", "delay_jitter": "10us", "clock_drift_ppm": 20}


def ms(time: float) -> str:
    return f"{time:.3f}ms"


def scenario(seconds: float, fabric: Table, jobs: list[Table], events: Sequence[Table] = ()) -> str:
    tables = [("", {"duration": f"{seconds}s"}), ("[fabric]", fabric)]
    tables += [("[[job]]", {"name": f"job{number}-", **job}) for number, job in enumerate(jobs)]
    tables += [("[[event]]", event) for event in events]
    return "".join(f"{head}\n" + to_text(table) for head, table in tables)


def one_link(
    rng: Random, mbit: int, faster_nics: Sequence[int] = (1,), link: Table | None = None, **more: Any
) -> Table:
    """Half of these have noisy hosts."""
    links = [{"between": ["a", "b"], "rate": f"{mbit}Mbit", **(link or {})}]
    return {"nic": f"{mbit * rng.choice(faster_nics)}Mbit", "links": links, **rng.choice([{}, NOISE]), **more}


def job(mbit: int, compute: float, solo: float, flows: int = 1, ends: Sequence[str] = ("a", "b"), **more: Any) -> Table:
    """Times are in milliseconds, and `solo` is that of all its flows together at `mbit`."""
    return {
        "workers": [ends[0]] * flows + [ends[1]] * flows,
        "pattern": "pairs",
        "compute": ms(compute),
        "burst": f"{round(solo * mbit * 125 / flows)}B",
        "jitter": ms(compute / 100),
        **more,
    }


def equal_jobs(rng: Random, mbit: int, counts: Sequence[int] = (2, 3, 4), **more: Any) -> Table:
    count, period = rng.choice(counts), rng.uniform(120, 300)
    solo = period * rng.uniform(0.6, 0.9) / max(count, 2)
    return job(mbit, period - solo, solo, count=count, **more)


def unlike_jobs(rng: Random, mbit: int, least: int = 2, most: int = 5) -> list[Table]:
    def one() -> Table:
        compute = 0 if rng.random() < 0.1 else rng.uniform(30, 300)
        return job(mbit, compute, math.exp(rng.uniform(math.log(10), math.log(200))), start=ms(rng.uniform(0, 300)))

    return [one() for _ in range(rng.randint(least, most))]


def perhaps_untuned(rng: Random) -> list[str]:
    return rng.choice([[], ["--untuned"]])


def in_turn(seconds: float, *names: str) -> Row:
    """Shipped scenarios, cut short."""
    return lambda rng, seed: (lasting((SCENARIOS / f"{names[seed % len(names)]}.toml").read_text(), seconds), [])


def generated(is_overloaded: bool, rng: Random, seed: int) -> Case:
    while True:
        number = rng.randrange(1000) + (1000 if seed >= 1000 else 0)
        if has_wide_job(number):  # It would be slow to play.
            continue
        drawn = draw_scenario(number)
        if (round(100 * max(drawn.loads().values())) > 105) == is_overloaded:
            return lasting(scaled_cluster(number), max(drawn.duration // 2, 6)), []


def chain(rng: Random, seed: int) -> Case:
    """One job crosses three links, and each link is overloaded by short routes."""
    names = ["a", "b", "c", "d"]
    links = [{"between": names[at : at + 2], "rate": "400Mbit"} for at in range(3)]
    jobs = [job(400, rng.uniform(50, 200), rng.uniform(30, 100), ends=("a", "d"))]
    for at in range(3):
        count = rng.randint(1, 3)
        jobs.append(job(400, rng.uniform(5, 50) * count, rng.uniform(30, 100), ends=names[at : at + 2], count=count))
    return scenario(6, {"nic": "400Mbit", "links": links, "buffer": rng.choice(["2ms", "5ms", "10ms"])}, jobs), []


def crowd(rng: Random, seed: int) -> Case:
    flows = (8, 16, 32, 64)[seed % 4]
    jobs = equal_jobs(rng, 1000, (2, 3), flows=flows)
    if rng.random() < 0.5:
        jobs.update(pattern="incast", workers=["b"] + ["a"] * flows)
    return scenario(6, one_link(rng, 1000), [jobs]), []


def unlike(rng: Random, seed: int) -> Case:
    mbit = rng.choice([100, 200])
    fabric = one_link(rng, mbit, (1, 1, 2, 10), buffer=rng.choice(["4ms", "10ms", "20ms"]))
    return scenario(20, fabric, unlike_jobs(rng, mbit)), perhaps_untuned(rng)


def greedy(rng: Random, seed: int) -> Case:
    """One neighbour sends short bursts without a pause, or declares a tenth of its size."""
    other = job(400, 0, rng.uniform(3, 20)) if seed % 2 else job(400, 20, 100, declare="500KB")
    jobs = [job(400, rng.uniform(50, 200), rng.uniform(20, 200)), other]
    return scenario(6, one_link(rng, 400, (1, 1, 4)), jobs), perhaps_untuned(rng)


def long_bursts(rng: Random, seed: int) -> Case:
    """Equal jobs whose bursts take 0.2 to 2 s, as those of large models do."""
    count, solo = rng.randint(2, 5), 200 * 10 ** rng.random()
    period = solo * count / rng.uniform(0.6, 0.9)
    jobs = [job(100, period - solo, solo, count=count)]
    return scenario(round(15 * period / 1000), one_link(rng, 100), jobs), perhaps_untuned(rng)


def long_trip(rng: Random, seed: int) -> Case:
    fabric = one_link(rng, 400, (1, 1, 4), delay=ms(rng.uniform(1, 8) / 6))
    return scenario(10, fabric, unlike_jobs(rng, 400) if seed % 2 else [equal_jobs(rng, 400)]), perhaps_untuned(rng)


def route_change(rng: Random, seed: int) -> Case:
    fabric = one_link(rng, 400)
    fabric["links"].append({"between": ["far", "a"], "rate": "1600Mbit"})
    jobs = [job(400, 100, 50, ends=("far", "b")), *unlike_jobs(rng, 400, 1, 3)]
    event = {"at": "1500ms", "do": "degrade", "link": ["far", "a"], "delay": ms(rng.uniform(0.3, 3))}
    return scenario(8, fabric, jobs, [event]), perhaps_untuned(rng)


def beside_tcp(buffer: str, rng: Random, seed: int) -> Case:
    fabric = one_link(rng, 400, (1, 1, 4), buffer=buffer, delay=rng.choice(["10us", "10us", "100us"]))
    pause = rng.choice([0, 0, rng.uniform(50, 500)])
    tcp = job(400, pause, 500, policy=("tcp-cubic", "tcp-reno")[seed % 2], start=ms(rng.choice([0, 700])))
    return scenario(8, fabric, [equal_jobs(rng, 400, (1, 1, 2, 4)), tcp]), perhaps_untuned(rng)


def policer(rng: Random, seed: int) -> Case:
    fabric = one_link(rng, 200, (2, 5), link={"policer": rng.choice(["1ms", "5ms", "20ms"])})
    return scenario(10, fabric, unlike_jobs(rng, 200, 2, 4) if seed % 2 else [equal_jobs(rng, 200)]), perhaps_untuned(
        rng
    )


def random_loss(rng: Random, seed: int) -> Case:
    event = {"at": "0s", "do": "degrade", "link": ["a", "b"], "loss": (0.001, 0.01, 0.05)[seed % 3]}
    return scenario(8, one_link(rng, 400, (1, 1, 4)), [equal_jobs(rng, 400)], [event]), perhaps_untuned(rng)


def busy_hosts(rng: Random, seed: int) -> Case:
    noise: Table = {
        "timer_lateness": "100us",
        "delay_jitter": "150us",
        **({"longest_absence": "2ms"} if seed % 2 else {}),
    }
    return scenario(8, one_link(rng, 1000, (1, 1, 4), **noise), [equal_jobs(rng, 1000)]), perhaps_untuned(rng)


def true_rate(buffer: str, rng: Random, seed: int) -> Case:
    """Unscaled rates and noisy hosts. Iterations are short, to save packets."""
    mbit, count = rng.choice([100_000, 200_000]), rng.choice([2, 3, 4])
    fabric = one_link(rng, mbit, buffer=buffer, mtu=9000, delay="2us", **NOISE)
    solo = 50 * rng.uniform(0.6, 0.9) / count
    jobs = job(mbit, 50 - solo, solo, flows=rng.choice([1, 1, 4]), count=count)
    return scenario(1.2, fabric, [jobs]), ["--untuned"] if seed % 3 == 0 else []


def true_rate_beside_tcp(rng: Random, seed: int) -> Case:
    fabric = one_link(rng, 25_000, buffer=rng.choice(["300us", "1ms", "4ms"]), mtu=9000, delay="5us", **NOISE)
    jobs = [job(25_000, 60, 20, count=rng.choice([1, 3])), job(25_000, 0, 500, policy="tcp-cubic")]
    return scenario(2, fabric, jobs), perhaps_untuned(rng)


def lossy_cable(rng: Random, seed: int) -> Case:
    """A fast job loses a few packets on its own cable, beside one that never pauses."""
    fabric = one_link(rng, 10_000, delay="5us", timer_lateness="40us")
    jobs = [job(10_000, 0, rng.uniform(30, 50)), job(10_000, rng.uniform(100, 200), rng.uniform(15, 25))]
    event = {"at": "0s", "do": "degrade", "link": ["b", "job1-/1"], "one_way": True, "loss": (0.002, 0.02)[seed % 2]}
    return scenario(4, fabric, jobs, [event]), perhaps_untuned(rng)


def measured_link(mbit: int, nic_mbit: int, buffer_us: int) -> Table:
    links = [{"between": ["a", "b"], "rate": f"{mbit}Mbit"}]
    fabric = {"nic": f"{nic_mbit}Mbit", "links": links, "buffer": f"{buffer_us}us"}
    return {**fabric, "mtu": 9000, "delay": "2us", "hosts": "measured"}


def fast_jobs(rng: Random, mbit: int, flows: int) -> Table:
    count = rng.choice([2, 3, 4])
    solo = 30 * rng.uniform(0.6, 0.9) / count
    return job(mbit, 30 - solo, solo, flows=flows, count=count)


def measured_rings(rng: Random, seed: int) -> Case:
    """Both directions are loaded, so acks queue behind data."""
    mbit = rng.choice([100_000, 200_000, 400_000])
    jobs = fast_jobs(rng, mbit, flows=1) | {"pattern": "ring"}
    return scenario(0.8, measured_link(mbit, mbit, rng.choice([100, 150, 250])), [jobs]), ["--untuned"]


def measured_ranks(rng: Random, seed: int) -> Case:
    """Each job has eight senders on the link, each with a quarter of its rate."""
    fabric = measured_link(400_000, 100_000, rng.choice([100, 200, 300]))
    return scenario(1, fabric, [fast_jobs(rng, 400_000, flows=8)]), ["--untuned"]


def wide_rings(spines: int, rng: Random, seed: int) -> Case:
    """Rings with a worker in each rack, which fill the spines' links by turns."""
    racks, count = rng.choice([8, 12, 16]) // min(spines, 2), rng.choice([3, 4]) * spines
    solo = 26 * rng.uniform(0.7, 0.92) * spines / count
    fabric = {"nic": "100Gbit", "buffer": "400us", "mtu": 9000, "hosts": "measured", "whole_batches": True}
    fabric |= {"routing": "ecmp", "leaf_spine": {"racks": racks, "spines": spines, "uplink": "100Gbit"}}
    workers = [f"rack{rack}" for rack in range(racks)]
    jobs = job(100_000, 26 - solo, solo, count=count, workers=workers, pattern="ring", skew="0.1ms")
    return scenario(0.35, fabric, [jobs]), ["--untuned"]


def machines(rng: Random, mbit: int, trip: float, buffer: float, trace: str, stretch: Sequence[float] = (1,)) -> Table:
    """One link between virtual machines, which replay a measured delay. Times are in milliseconds."""
    step, *delays = map(int, (TRACES / f"{trace}.txt").read_text().split())
    return {
        "nic": f"{mbit * rng.choice([4, 20])}Mbit",
        "links": [{"between": ["a", "b"], "rate": f"{mbit}Mbit", "delay": ms(trip / 2)}],
        "buffer": ms(buffer),
        "mtu": rng.choice([1500, 9000]),
        "delay": "2us",
        "send_buffer": "8MiB",
        "timer_lateness": "30us",
        "delay_trace": {"step": f"{step}us", "delays_us": delays, "stretch": [*stretch]},
    }


def rings(rng: Random, mbit: int, solo: float, count: int, **more: Any) -> Table:
    """Equal jobs that load their link both ways, and leave it some room."""
    return job(mbit, solo * (max(count, 2) / rng.uniform(0.65, 0.85) - 1), solo, count=count, pattern="ring", **more)


def noisy(
    traces: Sequence[str],
    rng: Random,
    seed: int,
    counts: Sequence[int] = (2, 3, 4),
    buffers: Sequence[float] = (20, 30, 50),
    stretch: Sequence[float] = (1,),
) -> Case:
    mbit, trip = rng.choice([200, 300, 500, 1000]), rng.choice([0.1, 0.5, 1.5, 2])
    fabric = machines(rng, mbit, trip, rng.choice(buffers), traces[seed % len(traces)], stretch)
    return scenario(10, fabric, [rings(rng, mbit, rng.uniform(50, 120), rng.choice(counts))]), ["--untuned"]


def capped_machines(rng: Random, seed: int) -> Case:
    """The jobs share four machines, each of which is capped both ways."""
    mbit, hosts = rng.choice([200, 300]), ["a", "b", "c", "d"]
    fabric = machines(rng, mbit, 0.75, rng.choice([30, 50]), "usual", [1, 3, 1, 0.5])
    fabric["links"] = [fabric["links"][0] | {"between": [host, "core"]} for host in hosts]
    return scenario(12, fabric, [rings(rng, mbit, rng.uniform(80, 120), 3, workers=hosts)]), ["--untuned"]


def noisy_unlike_jobs(rng: Random, seed: int) -> Case:
    fabric = machines(rng, 300, rng.uniform(0.3, 2), rng.choice([20, 50]), ("usual", "calm")[seed % 2])
    return scenario(15, fabric, unlike_jobs(rng, 300)), ["--untuned"]


def noisy_beside_tcp(rng: Random, seed: int) -> Case:
    fabric = machines(rng, 200, 1.5, rng.choice([20, 50]), "usual")
    tcp = job(200, 0, 800, pattern="ring", policy="tcp-cubic", start=ms(rng.choice([0, 2000])))
    return scenario(14, fabric, [job(200, 300, 60, count=rng.choice([1, 2]), pattern="ring"), tcp]), ["--untuned"]


def far(shortest: float, longest: float, rng: Random, seed: int) -> Case:
    """A burst lasts 15 to 40 round trips, and every third case has a lone job."""
    trip, count = rng.uniform(shortest, longest), rng.choice([2, 3]) if seed % 3 else 1
    solo = max(trip * rng.uniform(15, 40), 100)
    fabric = machines(rng, 100, trip, rng.choice([20, 50]), ("usual", "calm")[seed % 2])
    return scenario(round(solo * max(count, 2) / 40), fabric, [rings(rng, 100, solo, count)]), ["--untuned"]


def unlike_trips(mbit: int, buffer: str, longest: float, rng: Random, seed: int) -> Case:
    """Three jobs come to one link over round trips that differ a hundredfold. In even seeds they overload it."""
    fabric = one_link(rng, mbit, (4,), buffer=buffer, mtu=9000, delay="2us", send_buffer="8MiB")
    for name, trip in ("c", longest / 5), ("d", longest):
        fabric["links"].append({"between": [name, "a"], "rate": f"{4 * mbit}Mbit", "delay": ms(trip / 2)})
    solo = 60 if mbit < 10_000 else 20
    jobs = [job(mbit, solo * (1.7, 3.2)[seed % 2] * rng.uniform(0.95, 1.05), solo, ends=(end, "b")) for end in "acd"]
    return scenario(solo / 10, fabric, jobs), ["--untuned"]


def after_tcp(rng: Random, seed: int) -> Case:
    """An overload, which CUBIC leaves early."""
    jobs = [job(400, 200, 60, count=rng.randint(5, 8)), job(400, 0, 400, policy="tcp-cubic", stop="2s")]
    return scenario(12, one_link(rng, 400, (1, 4)), jobs), ["--untuned"]


def in_own_class(row: Row, rng: Random, seed: int) -> Case:
    """The jobs without a policy of their own get a round-robin class with 75% of a contested link."""
    text, options = row(rng, seed)
    case = tomllib.loads(text)
    case["fabric"]["class_weights"] = [1, 3]
    case["job"] = [each if "policy" in each else each | {"dscp": 34} for each in case["job"]]
    return to_text(case), options


def in_own_queues(row: Row, rng: Random, seed: int) -> Case:
    """Each job has a round-robin class of its own, as behind a shaper with a queue for each host."""
    text, options = row(rng, seed)
    case = tomllib.loads(text)
    case["fabric"]["class_weights"] = [1] * 8
    jobs = [each | {"name": f"{each['name']}{copy}"} for each in case["job"] for copy in range(each.pop("count", 1))]
    case["job"] = [each | {"dscp": 8 * number} for number, each in enumerate(jobs)]
    return to_text(case), options


def untuned_file(file: Path, rng: Random, seed: int) -> Case:
    return file.read_text(), ["--untuned"]


ROWS: dict[str, Row] = {
    "equal": in_turn(8, "four-jobs", "tight-gap", "three-bottlenecks", "mixed-nics"),
    "shallow-buffer": in_turn(0.6, "shallow-buffer"),
    "mice": in_turn(10, "mice-and-elephants"),
    "rack-ecmp": in_turn(6, "rack-ecmp"),
    "mixed-cluster": in_turn(6, "mixed-cluster"),
    "mesh-200": in_turn(4, "mesh-200"),
    "generated": partial(generated, False),
    "overloaded": partial(generated, True),
    "chain": chain,
    "crowd": crowd,
    "unlike": unlike,
    "greedy": greedy,
    "long-bursts": long_bursts,
    "long-trip": long_trip,
    "route-change": route_change,
    "tcp-1ms": partial(beside_tcp, "1ms"),
    "tcp-4ms": partial(beside_tcp, "4ms"),
    "tcp-16ms": partial(beside_tcp, "16ms"),
    "policer": policer,
    "random-loss": random_loss,
    "busy-hosts": busy_hosts,
    "true-80us": partial(true_rate, "80us"),
    "true-200us": partial(true_rate, "200us"),
    "true-1ms": partial(true_rate, "1ms"),
    "true-tcp": true_rate_beside_tcp,
    "lossy-cable": lossy_cable,
    "measured-rings": measured_rings,
    "measured-ranks": measured_ranks,
    "wide-rings": partial(wide_rings, 1),
    "wide-ecmp": partial(wide_rings, 3),
    "vm-lone": partial(noisy, ["usual", "stolen"], counts=[1]),
    "vm-usual": partial(noisy, ["usual", "calm"]),
    "vm-stolen": partial(noisy, ["stolen"]),
    "vm-unlike-noise": partial(noisy, ["stolen"], counts=[3], stretch=[1, 1, 0.25, 0.25, 0, 0]),
    "vm-shallow": partial(noisy, ["usual"], buffers=[2, 4]),
    "vm-caps": capped_machines,
    "vm-unlike-jobs": noisy_unlike_jobs,
    "far-20ms": partial(far, 5, 20),
    "far-80ms": partial(far, 40, 80),
    "trips-1g": partial(unlike_trips, 1000, "10ms", 5),
    "trips-25g": partial(unlike_trips, 25_000, "1ms", 0.5),
    "tcp-vm": noisy_beside_tcp,
    "tcp-gone": after_tcp,
    "queues-vm": partial(in_own_queues, partial(noisy, ["usual", "calm"])),
    "queues-long": partial(in_own_queues, long_bursts),
    "queues-unlike": partial(in_own_queues, unlike),
    "queues-tcp": partial(in_own_queues, partial(beside_tcp, "4ms")),
    "class-tcp": partial(in_own_class, partial(beside_tcp, "4ms")),
    "class-true-tcp": partial(in_own_class, true_rate_beside_tcp),
}
# These take up to a minute each, so they are played only on request.
SLOW_ROWS: dict[str, Row] = {
    f"suite-{file.stem}": partial(untuned_file, file) for file in sorted(SCENARIOS.glob("true-rate/*.toml"))
}


def draw_case(row: str, seed: int) -> Run:
    text, options = (ROWS | SLOW_ROWS)[row](Random(f"{row} {seed}"), seed)
    return Run(row, text, seed=seed, other_options=tuple(options))
