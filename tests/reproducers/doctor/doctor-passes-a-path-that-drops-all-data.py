#!/usr/bin/env -S python3 -B
"""A router drops every packet with the DSCP that jobs will give their data, so no job could move a byte. The doctors
are told that DSCP. They find no loss, call the DSCP fine, and ask for no change to the network, with or without a load.
CONTROL=1 gives the acks that DSCP instead, and the doctors then ask for a change."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.hosts import *
from lib.operator_rig import *

make_routed_hosts()
router_rule("ip dscp 34 drop")
mark = ["--ack-dscp", "34"] if CONTROL else ["--dscp", "34"]
missed = []
for options in (mark, [*mark, "--no-load"] + ([] if CONTROL else ["--own-class"])):
    doctor = doctors(*options)
    network = doctor.out.partition(f"From {ADDRESSES['one']}")[2].partition("\n\n")[0]
    if doctor.code != 1 and not re.search(r"CHANGE +(?!delay)", network):
        missed.append(f"{' '.join(options)}: loss {finding(doctor, 'loss')[0]}, DSCP {finding(doctor, 'DSCP')[0]}")
verdict(missed, f"runs that asked for no change to the network: {missed}")
