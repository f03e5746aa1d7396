#!/usr/bin/env python3
"""Scores control laws in the simulator, with one row for each regime in which a law must work.

Each seed draws one case for each row. A cell gives the slowdown, the part of bursts over the bound, the worst burst in
equal-share times (the bound is 1.5), and the part of packets that queues dropped. Beside TCP it ends with TCP's own
slowdown. The slowdown is the mean over jobs and then over cases, and leaves out the first third of each run.

With --gate, the first law must be no worse than the second in any row. It exits with 1 if it is.
"""

import argparse
import math
import sys
from concurrent.futures import ThreadPoolExecutor
from statistics import fmean, geometric_mean

from scorecard_rows import ROWS, SLOW_ROWS, draw_case
from trials import Outcome, make_parser, play, run_command

CELL_HEADER = "slowdown   over worst    loss  TCP"
SLOWDOWN_MARGIN = 0.03


def parse_rows(text: str) -> list[str]:
    known, beginnings = [*ROWS, *SLOW_ROWS], tuple(word.strip() for word in text.split(","))
    for beginning in beginnings:
        if not beginning or not any(row.startswith(beginning) for row in known):
            raise argparse.ArgumentTypeError(
                f"{beginning!r} does not begin a row's name; the rows are {', '.join(known)}"
            )
    return [row for row in known if row.startswith(beginnings)]


def cell(outcomes: list[Outcome]) -> str:
    over = sum(each.over for each in outcomes)
    part_over = f"{over / sum(each.bursts for each in outcomes):.2%}" if over else "-"
    guests = [each.guest_slowdown for each in outcomes if each.guest_slowdown]
    return (
        f"{fmean(each.slowdown for each in outcomes):8.3f} {part_over:>6} {max(each.worst for each in outcomes):5.2f} "
        f"{fmean(each.loss for each in outcomes):7.2%} {f'{fmean(guests):.1f}' if guests else '':>4}"
    )


def regressions(new: list[Outcome], old: list[Outcome]) -> list[str]:
    """More late bursts count if their part is higher by two standard errors."""
    slower = fmean(each.slowdown for each in new) - fmean(each.slowdown for each in old)
    late, old_late = (sum(each.over for each in some) for some in (new, old))
    bursts, old_bursts = (max(sum(each.bursts for each in some), 1) for some in (new, old))
    part = (late + old_late) / (bursts + old_bursts)
    error = math.sqrt(part * (1 - part) * (1 / bursts + 1 / old_bursts))
    found = [f"slower by {slower:.3f}"] if slower > SLOWDOWN_MARGIN else []
    if late / bursts - old_late / old_bursts > 2 * error:
        found.append(f"{late} late against {old_late}")
    return found


def print_line(name: str, bursts: int | str, cells: list[str]) -> None:
    print(
        " | ".join([f"{name:28} {bursts:>7}", *(text.ljust(len(CELL_HEADER)) for text in cells)]).rstrip(), flush=True
    )


def score(arguments: argparse.Namespace, pool: ThreadPoolExecutor) -> None:
    laws, seeds = arguments.laws, arguments.seeds
    cases = {(row, seed): draw_case(row, seed) for row in arguments.rows for seed in seeds}
    if arguments.show:
        for case in cases.values():
            print(f"# {case.name}: sim {' '.join(case.options())}\n{case.text}")
        return
    if arguments.gate and len(laws) < 2:
        raise RuntimeError("--gate needs two laws")
    plays = {(law, *key): pool.submit(play, arguments, law, case) for key, case in cases.items() for law in laws}
    print_line("", "", [law.name for law in laws])
    print_line("row", "bursts", [CELL_HEADER] * len(laws))
    failed = []
    for row in arguments.rows:
        for name, some in [*((f"  {seed}", [seed]) for seed in seeds if arguments.each), (row, seeds)]:
            outcomes = [[plays[law, row, seed].result() for seed in some] for law in laws]
            found = regressions(*outcomes[:2]) if arguments.gate and name == row else []
            cells = [*map(cell, outcomes), *([", ".join(found)] if found else [])]
            print_line(name, sum(each.bursts for each in outcomes[0]), cells)
            failed += [row] if found else []
    if arguments.gate:
        means = (geometric_mean(plays[law, *key].result().slowdown for key in cases) for law in laws)
        print_line("geometric mean", "", [f"{mean:8.3f}" for mean in means])
        print(f"Worse than {laws[1].name} in {len(failed)} of {len(arguments.rows)} rows:", ",".join(failed) or "-")
        sys.exit(1 if failed else 0)


if __name__ == "__main__":
    parser = make_parser(__doc__, ["taketurns", "fair"])
    parser.add_argument(
        "--rows",
        type=parse_rows,
        default=[*ROWS],
        help=f"beginnings of names, with commas between: {', '.join(ROWS)}, or suite for scenarios/true-rate",
    )
    parser.add_argument("--gate", action="store_true", help="judge the first law against the second")
    parser.add_argument("--each", action="store_true", help="print a line for each case too")
    parser.add_argument("--show", action="store_true", help="print the cases' scenarios, and play nothing")
    run_command(parser, score)
