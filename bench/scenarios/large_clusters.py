"""The scenarios of `bench/scale`: clusters of hundreds or thousands of workers at 200 Gbit/s, on measured hosts."""

import random
import tomllib
from collections.abc import Callable
from functools import partial
from pathlib import Path

from drafts import listed, log_uniform, names, time

RATE = 200e9 / 8  # bytes a second
MTU = 9000
BUFFER = 200e-6
MIN_BUFFER_PACKETS = 70  # a scaled buffer is lengthened to hold these
RELAUNCHED_JOBS = 30


def fabric(duration: float, scale: int, links: list[str]) -> list[str]:
    buffer = max(BUFFER, MIN_BUFFER_PACKETS * MTU * scale / RATE)
    return [
        f"duration = {time(duration)}",
        f"scale = {scale}",
        "\n[fabric]",
        'nic = "200Gbit"',
        f"buffer = {time(buffer)}",
        f"mtu = {MTU}",
        'hosts = "measured"',
        "whole_batches = true",
        *links,
    ]


def leaf_spine(racks: int, spines: int) -> list[str]:
    return ['routing = "ecmp"', f'leaf_spine = {{ racks = {racks}, spines = {spines}, uplink = "200Gbit" }}']


def ring(name: str, racks: list[int], compute: float = 0.2, burst: float = 1.5e9) -> list[str]:
    return [
        "\n[[job]]",
        f'name = "{name}"',
        f"workers = {names([f'rack{rack}' for rack in racks])}",
        'pattern = "ring"',
        f"compute = {time(compute)}",
        f'burst = "{burst / 1e6:.0f}MB"',
        f"jitter = {time(compute / 100)}",
        f"skew = {time(compute / 200)}",
    ]


def faults(rng: random.Random, switch: str, jobs: list[str]) -> list[str]:
    """They fit a run of 13 s."""
    relaunched = names(sorted(rng.sample(jobs, RELAUNCHED_JOBS)))
    return [
        f'\n[[event]]\nat = "3.5s"\ndo = "kill"\nswitches = ["{switch}"]\nfor = "1.5s"',
        f'\n[[event]]\nat = "8s"\ndo = "kill"\njobs = {relaunched}\nfor = "1.5s"',
    ]


def mission(racks: int, spines: int, _: random.Random, scale: int) -> list[str]:
    """Twenty iterations of larchmont-ecmp. With any number of racks and spines, four jobs fill each uplink to 92%."""
    return [*fabric(5.4, scale, leaf_spine(racks, spines)), *ring("gpt", [*range(racks)]), f"count = {4 * spines}"]


def mesh(rng: random.Random, scale: int) -> list[str]:
    """The torus and the jobs of mesh-200. Its routes are fixed, so the jobs that cross the failed switch wait."""
    shipped = tomllib.loads((Path(__file__).resolve().parents[2] / "scenarios/mesh-200.toml").read_text())
    links = [f'{{ between = {names(link["between"])}, rate = "200Gbit" }}' for link in shipped["fabric"]["links"]]
    lines = fabric(13, scale, [f"links = {listed(links)}"])
    for job in shipped["job"]:
        lines += ["\n[[job]]", *(f"{key} = {value!r}" for key, value in job.items())]
    return lines + faults(rng, "s33", [job["name"] for job in shipped["job"]])


def heavy_tailed(pods: int, rng: random.Random, scale: int) -> list[str]:
    """Rings of 8 to 2,048 workers, with unlike periods, that fill a 4:1 spine to about 85%.

    A pod has 32 racks of 64 workers. Jobs take a pod's places in turn across its racks, so every flow crosses a spine.
    """
    pod_racks, pod_workers = 32, 2048
    places = [pod * pod_racks + place % pod_racks for pod in range(pods) for place in range(pod_workers)]
    lines = fabric(13, scale, leaf_spine(pods * pod_racks, 16))
    jobs: list[str] = []
    while places:
        size = min(8 * int(rng.paretovariate(0.7)), pods * pod_workers // 8)
        compute = log_uniform(rng, 0.15, 0.3)
        jobs.append(f"job{len(jobs)}")
        lines += ring(jobs[-1], places[:size], compute, compute * rng.uniform(0.24, 0.3) * RATE)
        del places[:size]
    return lines + faults(rng, "spine0", jobs)


CLUSTERS: dict[str, Callable[[random.Random, int], list[str]]] = {
    "mission-cut": partial(mission, 3, 4),
    "mission-wide-cut": partial(mission, 12, 4),
    "mission": partial(mission, 50, 15),
    "mesh": mesh,
    "heavy-tailed-cut": partial(heavy_tailed, 1),
    "heavy-tailed": partial(heavy_tailed, 8),
}


def scenario_text(cluster: str, seed: int, scale: int) -> str:
    return "\n".join([f"seed = {seed}", *CLUSTERS[cluster](random.Random(seed), scale), ""])
