#!/usr/bin/env -S python3 -B
"""Six hosts are at two sites, which alternate in the list, and have TAKETURNS_SITE as docs/sites.md asks. Taketurns
then reduces within each site and crosses once, while TCP's flat ring takes the tensor across five times. There is ONE
job, so nothing takes turns. CONTROL=1 leaves the variable unset."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.layouts import *
from lib.trials import *

hosts = racks(6, [1, 3, 5], "40mbit", "400mbit")
options = (
    *listed(6),
    "--jobs",
    "1",
    "--size",
    "400KB",
    "--compute",
    "200ms",
    "--connections",
    "1",
    "--tcp",
    "cubic",
    "--rounds",
    "4",
    "--duration",
    "40s",
    "--json",
)
all = [trial(host, *options, env={} if CONTROL else {"TAKETURNS_SITE": "ab"[n % 2]}) for n, host in enumerate(hosts)]
if any(code != 0 for code in codes_of(all, 80)):
    cannot(all[0].last_error)
said = json.loads(all[0].out)
own, tcp = (each["burst_alone"] for each in said["contenders"])
is_told = any("site" in note.lower() for note in said["notes"])
verdict(
    said["outcome"] == "taketurns" and not is_told,
    f"lone bursts: {own * 1e3:.0f} ms against TCP's {tcp * 1e3:.0f}. {said['verdict']} {said['notes']}",
)
