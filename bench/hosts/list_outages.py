#!/usr/bin/env python3
"""Adds outages of whole machines to the scenario of a finished run, so that the audit excuses the bursts that they hit.

Each becomes a cut of the links that the machine served. The folders' scenario.toml files are changed in place.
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


def served_links(folder: Path) -> Iterator[str]:
    """As the fields of an event."""
    nics = []
    for job in tomllib.loads((folder / "scenario.toml").read_text())["job"]:
        names = [f"{job['name']}{number}" for number in range(job["count"])] if "count" in job else [job["name"]]
        nics += [[f"{name}/{rank}", switch] for name in names for rank, switch in enumerate(job["workers"])]
    for log in sorted((folder / "logs").glob("worker-*.csv")):
        yield f"link = {json.dumps(nics[int(log.stem.removeprefix('worker-'))])}"
    if (folder / "links.csv").exists():
        with (folder / "links.csv").open() as file:
            for name in sorted({row["name"] for row in csv.DictReader(file)} - {""}):
                yield f"link = {json.dumps(name.split('>'))}\none_way = true"


def list_outages(folders: list[Path], outages: list[Outage]) -> None:
    hosts = [json.loads((folder / "host.json").read_text()) for folder in folders]
    folder_of = {host["index"]: folder for host, folder in zip(hosts, folders, strict=True)}
    origin, slow = hosts[0]["unix_start"], hosts[0]["slow"]
    text = (folders[0] / "scenario.toml").read_text()
    for outage in outages:
        times = f'at = "{(outage.began - origin) / slow:.3f}s"\nfor = "{(outage.ended - outage.began) / slow:.3f}s"'
        text += "".join(f'\n[[event]]\ndo = "cut"\n{times}\n{link}\n' for link in served_links(folder_of[outage.host]))
    for folder in folders:
        (folder / "scenario.toml").write_text(text)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folders", type=Path, nargs="+", help="of all the hosts")
    parser.add_argument(
        "--outage",
        type=float,
        nargs=3,
        action="append",
        required=True,
        metavar=("HOST", "FROM", "TO"),
        help="a host's index, and two Unix times",
    )
    arguments = parser.parse_args()
    list_outages(arguments.folders, [Outage(int(host), began, ended) for host, began, ended in arguments.outage])


if __name__ == "__main__":
    main()
