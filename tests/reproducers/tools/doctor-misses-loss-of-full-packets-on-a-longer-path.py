#!/usr/bin/env -S python3 -B
"""O4: a path with a round trip of 4 ms loses 2% of its full packets, which is ten times the doctor's threshold, and the
doctor says `ok`. It sends one full packet in each round trip for 0.5 s, and overlooks up to three losses. CONTROL=1
adds no delay."""

from lib.rig import CONTROL, cannot, play, sh
from lib.routed import delay_host_one, doctors, finding, make_hosts


def script():
    make_hosts("1gbit")
    if not CONTROL:
        delay_host_one(0.004)
    sh("nft 'add table ip path; add chain ip path lossy { type filter hook forward priority 0; }'")
    sh("nft add rule ip path lossy oif to-two meta length gt 1000 numgen inc mod 50 == 0 drop")
    listening, connecting = doctors("--no-load")
    listening.wait()
    connecting.wait()
    loss = finding(connecting, "one", "loss")
    if not loss:
        cannot(f"the doctor said nothing of loss: {connecting.err}")
    return not loss.startswith("CHANGE"), loss


play(script, needs_root=True)
