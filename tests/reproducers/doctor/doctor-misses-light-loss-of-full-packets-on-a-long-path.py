#!/usr/bin/env -S python3 -B
"""O4: a path with a round trip of 10 ms loses 0.5% of its full packets, which is above the doctor's threshold of 0.2%,
and the doctor asks for no change. It confirms a loss with one full packet in each round trip for 2 s, and those are too
few to show it. CONTROL=1 adds no delay."""

from lib.rig import CONTROL, play
from lib.routed import delay_host_one, lose_full_packets, loss_from_host_one, make_hosts


def script():
    make_hosts("1gbit")
    if not CONTROL:
        delay_host_one(0.01)
    lose_full_packets(one_in=200)
    loss = loss_from_host_one()
    return not loss.startswith("CHANGE"), loss


play(script, needs_root=True)
