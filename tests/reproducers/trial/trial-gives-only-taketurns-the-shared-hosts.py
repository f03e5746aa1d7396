#!/usr/bin/env -S python3 -B
"""Two hosts are each listed twice, as a,b,a,b. Taketurns sums within each host first, and TCP's ring crosses four
times. There is ONE job, so nothing takes turns. CONTROL=1 lists each host once."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.layouts import *
from lib.trials import *

hosts, count = racks(2, [], None, "40mbit"), 2 if CONTROL else 4
options = (
    "--hosts",
    ",".join(f"10.0.0.{n % 2 + 1}" for n in range(count)),
    "--jobs",
    "1",
    "--size",
    "300KB",
    "--compute",
    "150ms",
    "--connections",
    "1",
    "--tcp",
    "cubic",
    "--rounds",
    "4",
    "--duration",
    "24s",
    "--json",
)
all = [trial(hosts[n % 2], *options, "--rank", str(n)) for n in range(count)]
if any(code != 0 for code in codes_of(all)):
    verdict(False, all[0].last_error) if "twice" in all[0].last_error else cannot(all[0].last_error)
said = json.loads(all[0].out)
verdict(said["outcome"] == "taketurns", said["verdict"])
