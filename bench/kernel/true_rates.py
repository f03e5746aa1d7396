#!/usr/bin/env python3
"""Plays jobs at true rates on the kernel fabric, with default settings, and prints one line for each run.

Name each run as CASE:GBITS or CASE:GBITS:POLICY, as in `lone:10 rings:25 rings:25:tcp-cubic`. The cases are:

lone, rings:  one or four rings of two ranks, with bursts of 60 ms and 300 us of buffer.
narrow:       three rings with bursts of 35 ms, on a link half as fast as their NICs, with 500 us and an MTU of 4,096.
pairs:        five jobs that send one way for 25 ms and declare no burst, with 200 us and an MTU of 1,500.
lanes:        two jobs that never pause, with one lane and four. Equal slowdowns under `fair` mean equal shares.
cubic, bbr:   two jobs in a class of their own, beside that TCP, which never pauses.
cubic-fifo, bbr-fifo:  the same without the class.
"""

import argparse
import csv
import json
import subprocess
import tempfile
from pathlib import Path
from statistics import mean

ROOT = Path(__file__).resolve().parents[2]


def scenario(case: str, gbits: float, seconds: float) -> str:
    def fabric(buffer_us: float = 300, mtu: int = 9000, nic: float = gbits, more: str = "") -> str:
        return f"""
            duration = "{seconds}s"
            [fabric]
            nic = "{nic}Gbit"
            links = [{{ between = ["left", "right"], rate = "{gbits}Gbit" }}]
            buffer = "{buffer_us * max(1, 10 / gbits)}us"
            mtu = {mtu}
            {more}"""

    def job(name: str, count: int, pattern: str, compute_ms: int, burst_ms: int, lanes: int = 4, more: str = "") -> str:
        return f"""
            [[job]]
            name = "{name}"
            count = {count}
            workers = ["left", "right"]
            pattern = "{pattern}"
            compute = "{compute_ms}ms"
            burst = "{gbits * burst_ms / 8}MB"
            jitter = "{compute_ms / 100}ms"
            lanes = {lanes if gbits <= 25 or lanes == 1 else 8}
            {more}"""

    cases = {
        "lone": fabric() + job("ring", 1, "ring", 200, 60),
        "rings": fabric() + job("ring", 4, "ring", 200, 60),
        "narrow": fabric(500, 4096, 2 * gbits) + job("ring", 3, "ring", 85, 35),
        "pairs": fabric(200, 1500) + job("pair", 5, "pairs", 120, 25, more='declare = "none"'),
        "lanes": fabric() + job("one", 1, "pairs", 1, 100, lanes=1) + job("four", 1, "pairs", 1, 100),
    }
    for tcp in ("cubic", "bbr"):
        neighbour = job("tcp", 1, "pairs", 1, 150, lanes=1, more=f'policy = "tcp-{tcp}"')
        marked = job("pair", 2, "pairs", 200, 60, more="dscp = 34\nown_class = true")
        cases[tcp] = fabric(more="class_weights = [1, 3]") + marked + neighbour
        cases[f"{tcp}-fifo"] = fabric() + job("pair", 2, "pairs", 200, 60) + neighbour
    if case not in cases:
        raise SystemExit(f"{case!r} is none of the cases {', '.join(cases)}")
    return cases[case]


def read_rows(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def describe(out: Path) -> str:
    figures = json.loads((out / "figures.json").read_text())
    if figures["record_faults"]:
        raise SystemExit(f"the record has faults: {figures['record_faults']}")
    kinds: dict[str, list[float]] = {}
    for name, slowdown in figures["whole_run_job_slowdowns"].items():
        # A job that has ended too few bursts has no figure.
        kinds.setdefault(name.rstrip("0123456789"), []).append(slowdown or float("inf"))
    slowdowns = " ".join(f"{kind} {mean(values):.3f}" for kind, values in kinds.items())
    shares = [float(row["over_equal_share"]) for row in read_rows(out / "bounds.csv") if "tcp" not in row["job"]]
    over = sum(share > 1.5 for share in shares)
    drops = sum(int(row["drops"]) for row in read_rows(out / "links.csv"))
    return f"{slowdowns}, steady {figures.get('slowdown')}, over {over}/{len(shares)}, drops {drops}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--program", type=Path, default=ROOT / "build/taketurns")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--links", choices=["tbf", "polled"])
    arguments = parser.parse_args()
    for run in arguments.runs:
        case, gbits, policy = f"{run}:taketurns".split(":")[:3]
        with tempfile.TemporaryDirectory() as folder:
            file, out = Path(folder, "case.toml"), Path(folder, "out")
            file.write_text(scenario(case, float(gbits), arguments.seconds))
            command = [arguments.program, "run", file, "--out", out, "--fabric", "kernel", "--ephemeral", "--untuned"]
            command += ["--policy", policy, "--seed", str(arguments.seed)]
            command += ["--links", arguments.links] if arguments.links else []
            result = subprocess.run(command, capture_output=True, text=True)
            if result.returncode != 0:
                raise SystemExit(result.stdout + result.stderr)
            print(run, describe(out), flush=True)


if __name__ == "__main__":
    main()
