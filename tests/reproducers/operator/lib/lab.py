"""A small scenario, and ways to read the lab's output."""

import glob
import re

from lib.common import *


def scenario(seconds=20, burst="3MB", rate="200Mbit", more="", fabric=None, name="scenario.toml"):
    """Writes a file with two like jobs that share one link."""
    fabric = fabric or f'links = [{{ between = ["rack0", "rack1"], rate = "{rate}" }}]'
    write(
        name,
        f'''seed = 1
duration = "{seconds}s"
[fabric]
nic = "{rate}"
{fabric}
[[job]]
name = "gpt"
count = 2
workers = ["rack0", "rack1"]
pattern = "pairs"
compute = "200ms"
burst = "{burst}"
jitter = "2ms"
{more}
''',
    )
    return name


def event(do, at, length, **keys):
    return f'[[event]]\ndo = "{do}"\nat = "{at}s"\nfor = "{length}s"\n' + "".join(
        f"{k} = {v}\n" for k, v in keys.items()
    )


def sim(file, out, *options):
    process = taketurns("sim", file, "--out", out, *options)
    if process.code != 0:
        cannot(f"sim failed: {process.out} {process.err}")
    return process


def outcome(process, promise):
    """What a summary or a report's first column says of a promise: kept, BROKEN, untested, or None."""
    found = re.search(rf"^{promise}\. .*?(kept|BROKEN|untested)", process.out, re.M)
    return found and found[1]


def edit_logs(folder, change):
    """Replaces the rows of each log, as lists of fields, by what `change` returns."""
    for name in glob.glob(f"{folder}/logs/*.csv"):
        header, *rows = read(name).decode().splitlines()
        write(
            name,
            "\n".join([header, *(",".join(row) for row in change([row.split(",") for row in rows if row]))]) + "\n",
        )


def start_host(index, file, out=None):
    """Starts one of two hosts of a run."""
    write("hosts", "127.0.0.2\n127.0.0.3\n")
    return Process(
        [
            T,
            "run",
            file,
            "--hosts",
            "hosts",
            "--host-index",
            index,
            "--listen",
            f"127.0.0.{index + 2}",
            "--out",
            out or f"host{index}",
        ]
    )


def has_bursts(folder, count):
    return any(len(re.findall(b",(?:held|sent),", read(name))) >= count for name in glob.glob(f"{folder}/logs/*.csv"))
