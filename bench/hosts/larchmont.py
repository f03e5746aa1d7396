#!/usr/bin/env python3
"""Prints larchmont or larchmont-ecmp with another size or length, and optionally with faults."""

import argparse
import json
import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# In scenario seconds. The last two are for whoever runs the hosts.
RELAUNCH_AT, DEAD_SPINE_AT, CRASH_AT, PARTITION_AT = 4.0, 8.0, 11.5, 16.0
OUTAGE = 1.5  # A stall must show within 1.25 s.


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--scenario", choices=["larchmont", "larchmont-ecmp"], default="larchmont")
    parser.add_argument("--racks", type=int, default=50, help="each ring has a worker in every rack")
    parser.add_argument("--duration", type=float, default=25, help="scenario seconds; --faults needs 22")
    parser.add_argument("--faults", action="store_true", help="relaunch 30 jobs and, under ECMP, kill a spine")


def scenario_text(arguments: argparse.Namespace) -> str:
    def kill(at: float, kind: str, names: list[str]) -> str:
        return f'\n[[event]]\nat = "{at}s"\ndo = "kill"\n{kind} = {json.dumps(names)}\nfor = "{OUTAGE}s"\n'

    text = (ROOT / f"scenarios/{arguments.scenario}.toml").read_text()
    racks = json.dumps([f"rack{number}" for number in range(arguments.racks)])
    text = re.sub(r"racks = \d+", f"racks = {arguments.racks}", text)
    text = re.sub(r"workers = \[.*\]", f"workers = {racks}", text)
    text = re.sub(r'duration = ".*"', f'duration = "{arguments.duration}s"', text)
    if arguments.faults:
        text += kill(RELAUNCH_AT, "jobs", [f"gpt{number}" for number in range(30)])
    if arguments.faults and arguments.scenario == "larchmont-ecmp":
        text += kill(DEAD_SPINE_AT, "switches", ["spine1"])
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_options(parser)
    print(scenario_text(parser.parse_args()), end="")


if __name__ == "__main__":
    main()
