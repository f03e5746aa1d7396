#!/usr/bin/env -S python3 -B
"""O4: a path with a round trip of 4 ms loses 2% of its full packets, which is ten times the doctor's threshold, and the
doctor says `ok`. It sends one full packet in each round trip for 0.5 s, and overlooks up to three losses. CONTROL=1
adds no delay."""

from lib.rig import CONTROL, play
from lib.routed import delay_host_one, lose_full_packets, loss_from_host_one, make_hosts


def script():
    make_hosts("1gbit")
    if not CONTROL:
        delay_host_one(0.004)
    lose_full_packets(one_in=50)
    loss = loss_from_host_one()
    return not loss.startswith("CHANGE"), loss


play(script, needs_root=True)
