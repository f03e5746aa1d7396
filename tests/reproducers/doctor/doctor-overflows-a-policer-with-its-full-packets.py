#!/usr/bin/env -S python3 -B
"""O4: a path with a round trip of 4 ms has a token bucket with hardly any queue, and loses nothing below its rate. The
doctor keeps more and more full packets on their way, since no queue warns it, and reports the drops as loss "without
any load". CONTROL=1 gives the bucket a queue."""

from lib.rig import CONTROL, play, sh
from lib.routed import delay_host_one, loss_from_host_one, make_hosts


def script():
    make_hosts("1gbit")
    delay_host_one(0.004)
    for rate in ("10mbit", "15mbit", "20mbit", "25mbit", "30mbit"):
        sh(f"tc qdisc change dev to-two root tbf rate {rate} burst 32kb limit {100_000 if CONTROL else 2000}")
        loss = loss_from_host_one()
        if loss.startswith("CHANGE"):
            return True, f"at {rate}: {loss}"
    return False, loss


play(script, needs_root=True)
