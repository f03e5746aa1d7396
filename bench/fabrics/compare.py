#!/usr/bin/env python3
"""Plays scenarios on real processes, one run at a time, and prints Markdown tables. It needs an idle machine.

agreement:  the simulator beside the software and kernel fabrics.
tcp:        time lost to contention on the kernel fabric, by the transport and by the kernel's TCPs.
"""

import argparse
import csv
import json
import re
import shlex
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
CONTENDERS = ["taketurns", *(f"tcp-{name}:{count}" for name in ("cubic", "reno", "bbr") for count in (1, 8))]
SECONDS_ALONE = 5


@dataclass
class Run:
    figures: dict[str, Any]
    bursts: list[dict[str, str]]
    host: dict[str, Any]

    def machine(self) -> str:
        if not self.host:
            return ""
        return f"{self.host['machine_busy']:.0%} busy" + ("" if self.host["trusted"] else ", not trusted")


def play(options: argparse.Namespace, scenario: str, fabric: str, *more: str) -> Run:
    with tempfile.TemporaryDirectory() as folder:
        file, out = Path(folder, "case.toml"), Path(folder, "out")
        file.write_text(scenario)
        mode = ["sim"] if fabric == "sim" else ["run", "--fabric", fabric, "--slow", options.slow]
        command = [options.program, *mode, file, "--out", out, "--seed", options.seed, *more]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            raise SystemExit(f"{shlex.join(map(str, command))} failed:\n{result.stdout}{result.stderr}")
        if options.judge:
            verdict = subprocess.run([*shlex.split(options.judge), file, out], stdout=subprocess.PIPE, text=True).stdout
        else:
            verdict = (out / "figures.json").read_text()
        figures = json.loads(verdict)
        if figures["record_faults"]:
            raise SystemExit(f"the record cannot be true: {figures['record_faults'][:3]}")
        if "slowdown" not in figures:
            raise SystemExit("the run has too few iterations after its last event: raise --duration")
        host = {} if fabric == "sim" else json.loads((out / "host.json").read_text())
        return Run(figures, list(csv.DictReader((out / "bursts.csv").read_text().splitlines())), host)


def lasting(scenario: str, seconds: float | None) -> str:
    return re.sub(r"(?m)^duration = .*$", f'duration = "{seconds}s"', scenario) if seconds else scenario


def outages(scenario: str) -> Iterator[tuple[float, float]]:
    """Its events must give their times in seconds."""
    for event in tomllib.loads(scenario).get("event", []):
        start = float(event["at"].removesuffix("s"))
        yield start, start + float(event.get("for", "inf").removesuffix("s"))


def during_outages(run: Run, scenario: str) -> str:
    """The slowdown of the iterations that each outage overlaps, and the longest of them all."""
    slowdowns, longest = [], 0.0
    for start, end in outages(scenario):
        hit = [row for row in run.bursts if float(row["compute_start"]) < end and float(row["burst_end"]) > start]
        if times := [float(row["burst_end"]) - float(row["compute_start"]) for row in hit]:
            slowdowns.append(f"{fmean(times) / fmean(float(row['alone']) for row in hit):.3f}")
            longest = max(longest, *times)
    return f"{', '.join(slowdowns)}; {longest * 1000:.0f} ms" if slowdowns else ""


def row(*cells: object) -> str:
    return "| " + " | ".join(map(str, cells)) + " |"


def heading(*cells: str) -> str:
    return row(*cells) + "\n" + row(*["---"] * len(cells))


def compare_fabrics(options: argparse.Namespace) -> Iterator[str]:
    yield heading("scenario", "fabric", "slowdown", "over sim", "in outages", "over equal share, replay", "machine")
    for path in options.scenarios:
        scenario = lasting(path.read_text(), options.duration)
        simulated = play(options, scenario, "sim", "--policy", options.policy)
        for fabric in ["sim", *options.fabrics]:
            run = simulated if fabric == "sim" else play(options, scenario, fabric, "--policy", options.policy)
            slowdown = run.figures["slowdown"]
            excess = "" if fabric == "sim" else f"{slowdown - simulated.figures['slowdown']:+.3f}"
            late = f"{run.figures['over_equal_share_bound']}, {run.figures['over_replay_bound']}"
            yield row(path.stem, fabric, f"{slowdown:.3f}", excess, during_outages(run, scenario), late, run.machine())


def compare_tcps(options: argparse.Namespace) -> Iterator[str]:
    yield heading("policy", "connections", "alone", "together", "time lost", "machine")
    scenario = lasting(options.scenario.read_text(), options.duration)
    first_job = re.sub(r"(?m)^count = .*$", "", "[[job]]".join(scenario.split("[[job]]")[:2]))
    for contender in options.contenders:
        policy, _, connections = contender.partition(":")
        choice = ["--policy", policy, *(["--paths", connections] if connections else [])]
        runs = [play(options, text, "kernel", *choice) for text in (lasting(first_job, SECONDS_ALONE), scenario)]
        alone, together = (run.figures["slowdown_from_iteration_5"] for run in runs)
        yield row(policy, connections, f"{alone:.3f}", f"{together:.3f}", f"{together - alone:.3f}", runs[1].machine())


def main() -> None:
    shipped = [ROOT / "scenarios" / f"{name}.toml" for name in ("rack-ecmp", "spine-failures")]
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--program", type=Path, default=ROOT / "build" / "taketurns")
    common.add_argument("--seed", default="1")
    common.add_argument("--slow", default="2")
    common.add_argument("--duration", type=float, help="in seconds, in place of the scenario's")
    common.add_argument("--judge", help="a command that takes the scenario and a run's folder, and prints its figures")
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    tables = parser.add_subparsers(required=True)
    agreement = tables.add_parser("agreement", parents=[common])
    agreement.add_argument("--scenarios", type=Path, nargs="+", default=shipped)
    agreement.add_argument("--fabrics", nargs="+", default=["software", "kernel"])
    agreement.add_argument("--policy", default="taketurns")
    agreement.set_defaults(table=compare_fabrics)
    tcp = tables.add_parser("tcp", parents=[common])
    tcp.add_argument("--scenario", type=Path, default=shipped[0])
    tcp.add_argument("--contenders", nargs="+", default=CONTENDERS, metavar="POLICY[:CONNECTIONS]")
    tcp.set_defaults(table=compare_tcps)
    options = parser.parse_args()
    for line in options.table(options):
        print(line, flush=True)


if __name__ == "__main__":
    main()
