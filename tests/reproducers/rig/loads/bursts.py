"""Equal jobs that compute and then send, through one slow link that carries nothing else."""

import json
import time

import fabric

from loads.cluster import add_node, folder, hosts, plan, record
from loads.options import args

# The link is slow, so that a busy machine delays a burst by little beside its own length.
LINK = {"rate": 5e6, "buffer": 0.02, "burst": 250_000}  # In bytes and seconds.
IDLE = 0.2  # The part of the link's time that is left if the jobs take turns.


def add():
    if not args.bursts:
        return
    alone = LINK["burst"] / LINK["rate"]
    compute = alone * args.bursts / (1 - IDLE) - alone
    plan["bursts"] = LINK | {"jobs": args.bursts, "compute": compute, "to": hosts[0].address, "policy": args.policy}
    shaper = f"tbf rate {LINK['rate'] * 8:.0f}bit burst 8k latency {LINK['buffer']}s"
    fabric.sh(f"tc qdisc replace dev {hosts[0].port(0)} root {shaper}")
    for job in range(args.bursts):
        add_node(0, "sink", job)
        add_node(1 + job % (args.hosts - 1), "source", job)


def align():
    """Makes all jobs begin a burst at one moment. Equal shares would keep them together from then on."""
    if args.bursts:
        moment = time.monotonic() + max(args.stream_timeout, 3) + 2
        (folder / "rounds" / ".moment").write_text(json.dumps(moment))
        (folder / "rounds" / ".moment").rename(folder / "rounds" / "moment")
        record("align", moment=moment)
