"""Turns the traffic of jobs that ran alone into a scenario, and asks `taketurns central` what a scheduler would reach.

A scenario's job waits for each of its bursts. So this overstates the loss of a job that computes while it sends.
"""

import json
import subprocess
from itertools import pairwise
from pathlib import Path

Samples = list[tuple[float, int]]  # A time, and the bytes that a link has carried by then.

SHORTEST_PAUSE_S = 0.004
LEAST_BURST_BYTES = 30_000


def typical_step(samples: Samples, ends: list[float], bytes_per_s: float) -> list[tuple[float, int]]:
    """Each pause and the burst after it, in the step of median length."""
    steps = sorted(pairwise(ends), key=lambda step: step[1] - step[0])
    start, end = steps[len(steps) // 2]
    pauses: list[float] = []
    bursts: list[int] = []
    last = start
    for (before, earlier), (time, count) in pairwise(samples):
        if not start < time <= end or count - earlier < LEAST_BURST_BYTES:
            continue
        if not bursts or before - last > SHORTEST_PAUSE_S:
            pauses.append(max(before - last, SHORTEST_PAUSE_S))
            bursts.append(0)
        bursts[-1] += count - earlier
        last = time
    stretch = (end - start - sum(bursts) / bytes_per_s) / sum(pauses)
    return [(pause * stretch, burst) for pause, burst in zip(pauses, bursts, strict=True)]


def slowdown(program: Path, jobs: list[tuple[Samples, list[float]]], gbit: float, scenario: Path) -> float:
    seconds = min(ends[-1] - ends[0] for _, ends in jobs)
    lines = [f'duration = "{seconds:.0f}s"', "[fabric]", f'nic = "{gbit}Gbit"']
    lines += [f'links = [{{ between = ["left", "right"], rate = "{gbit}Gbit" }}]']
    for number, (samples, ends) in enumerate(jobs):
        step = typical_step(samples, ends, gbit * 1e9 / 8)
        lines += ["[[job]]", f'name = "job{number}"', 'workers = ["left", "right"]', 'pattern = "ring"']
        lines += [f"compute = {json.dumps([f'{pause * 1e3:.2f}ms' for pause, _ in step])}"]
        lines += [f"burst = {json.dumps([f'{burst}B' for _, burst in step])}"]
    scenario.write_text("\n".join(lines) + "\n")
    return float(json.loads(subprocess.check_output([program, "central", "--json", scenario]))["whole_run_slowdown"])
