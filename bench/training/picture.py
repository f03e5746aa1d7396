"""Draws who has the link during the first seconds of each contender's median run. This makes docs/real-turns.svg:

real_jobs.py ddp --contenders taketurns gloo-cubic --trace FOLDER && picture.py FOLDER/ddp.jsonl
"""

import argparse
import json
import statistics
from bisect import bisect_left
from itertools import pairwise
from pathlib import Path
from typing import Any

from real_jobs import SKIPPED_STEPS, steps_of

TITLES = {"gloo-cubic": "Gloo with CUBIC", "taketurns": "Taketurns"}
COLOURS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7"]
WIDTH, HEIGHT, MARGIN, HEADING = 840, 70, 12, 26
COLUMNS = 560


def rates(run: Any, seconds: float) -> list[list[float]]:
    """What each job sends in each column of the picture."""
    times = [sample[0] - run["start"] for sample in run["traffic"]]
    edges = [
        run["traffic"][min(bisect_left(times, seconds * at / COLUMNS), len(times) - 1)] for at in range(COLUMNS + 1)
    ]
    return [
        [(after - before) / max(b[0] - a[0], 1e-9) for before, after in zip(a[1:], b[1:], strict=True)]
        for a, b in pairwise(edges)
    ]


def step_ms(run: Any, skipped: int = SKIPPED_STEPS) -> float:
    return 1e3 * statistics.fmean(map(statistics.fmean, steps_of(run, skipped)))


def panel(run: Any, seconds: float, top: int) -> str:
    columns = rates(run, seconds)
    link = statistics.quantiles([float(sum(each)) for each in columns], n=10)[7]
    parts = [f'<text x="{MARGIN}" y="{top + 18}">{TITLES[run["contender"]]}: {step_ms(run):.0f} ms a step</text>']
    for job in reversed(range(len(run["jobs"]))):  # Each area is drawn over those that are stacked on it.
        heights = [round(HEIGHT * sum(each[: job + 1]) / max(link, sum(each))) for each in columns]
        outline = "".join(f"V{-height}h1" for height in heights)
        place = f"translate({MARGIN} {top + HEADING + HEIGHT}) scale({WIDTH / COLUMNS} 1)"
        parts.append(f'<path transform="{place}" fill="{COLOURS[job]}" d="M0 0{outline}V0z"/>')
    return "\n".join(parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path)
    parser.add_argument("--seconds", type=float, default=5)
    options = parser.parse_args()
    runs = [json.loads(line) for line in options.trace.read_text().splitlines() if line.startswith("{")]
    bottom = len(TITLES) * (HEADING + HEIGHT)
    size = f"0 0 {WIDTH + 2 * MARGIN} {bottom + HEADING}"
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="{size}" font-family="sans-serif" font-size="13">')
    print('<rect width="100%" height="100%" fill="white"/>')
    for place, contender in enumerate(TITLES):
        own = sorted((run for run in runs if run["contender"] == contender), key=step_ms)
        if not own:
            parser.error(f"{options.trace} has no run of {contender}")
        print(panel(own[len(own) // 2], options.seconds, place * (HEADING + HEIGHT)))
    alone = statistics.fmean(step_ms(run, 1) for run in runs if run["contender"] == "alone")
    legend = f"Each colour is one job's part of the link. Alone, a step takes {alone:.0f} ms."
    print(f'<text x="{MARGIN + WIDTH}" y="18" text-anchor="end" fill="#555">{legend}</text>')
    for second in range(int(options.seconds - 0.1) + 1):
        print(f'<text x="{MARGIN + WIDTH * second / options.seconds:.0f}" y="{bottom + 16}">{second} s</text>')
    print("</svg>")


if __name__ == "__main__":
    main()
