#!/usr/bin/env python3
"""Adds outages of whole machines to the scenario of a finished run, so that the audit excuses the bursts that they hit.

A partition becomes a cut of the links that the machine served, and a crash also a kill of its workers. The folders'
scenario.toml files are changed in place. HOST is an index, and FROM and TO are Unix times.
"""

import argparse
import csv
import json
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple


class Outage(NamedTuple):
    host: int
    began: float  # This and `ended` are Unix times.
    ended: float
    is_crash: bool


def events_for(folder: Path, is_crash: bool) -> Iterator[str]:
    """Yields the events that describe one host's outage, without their times."""
    nics = []
    for job in tomllib.loads((folder / "scenario.toml").read_text())["job"]:
        names = [f"{job['name']}{number}" for number in range(job["count"])] if "count" in job else [job["name"]]
        nics += [[f"{name}/{rank}", switch] for name in names for rank, switch in enumerate(job["workers"])]
    for log in sorted((folder / "logs").glob("worker-*.csv")):
        nic = nics[int(log.stem.removeprefix("worker-"))]
        yield f'do = "kill"\nworkers = {json.dumps(nic[:1])}' if is_crash else f'do = "cut"\nlink = {json.dumps(nic)}'
    if (folder / "links.csv").exists():
        with (folder / "links.csv").open() as file:
            for name in sorted({row["name"] for row in csv.DictReader(file)} - {""}):
                yield f'do = "cut"\nlink = {json.dumps(name.split(">"))}\none_way = true'


def list_outages(folders: list[Path], outages: list[Outage]) -> None:
    hosts = [json.loads((folder / "host.json").read_text()) for folder in folders]
    folder_of = {host["index"]: folder for host, folder in zip(hosts, folders, strict=True)}
    origin, slow = hosts[0]["unix_start"], hosts[0]["slow"]
    text = (folders[0] / "scenario.toml").read_text()
    for outage in outages:
        times = f'at = "{(outage.began - origin) / slow:.3f}s"\nfor = "{(outage.ended - outage.began) / slow:.3f}s"'
        for event in events_for(folder_of[outage.host], outage.is_crash):
            text += f"\n[[event]]\n{times}\n{event}\n"
    for folder in folders:
        (folder / "scenario.toml").write_text(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folders", type=Path, nargs="+", help="of all the hosts")
    for option in ("--crash", "--partition"):
        parser.add_argument(option, type=float, nargs=3, action="append", default=[], metavar=("HOST", "FROM", "TO"))
    arguments = parser.parse_args()
    outages = [Outage(int(host), began, ended, True) for host, began, ended in arguments.crash]
    outages += [Outage(int(host), began, ended, False) for host, began, ended in arguments.partition]
    list_outages(arguments.folders, outages)


if __name__ == "__main__":
    main()
