#!/usr/bin/env -S python3 -B
"""O4: a path with a round trip of 10 ms loses 0.8% of all packets at random, whatever their DSCP. About one pair of
doctors in six says that marked packets are dropped, and advises `ack_dscp = 0`. Two lost marked packets beside no
plain one count as more than chance. CONTROL=1 loses nothing."""

from lib.rig import CONTROL, cannot, play
from lib.routed import ADDRESSES, delay_host_one, doctors, drop_toward_host_two, finding, make_hosts

BATCHES, PAIRS = 2, 16


def script():
    make_hosts("1gbit")
    delay_host_one(0.01)
    if not CONTROL:
        drop_toward_host_two("numgen random mod 1000 < 8")
    findings = []
    for _ in range(BATCHES):
        for listening, connecting in [doctors("--no-load", port=9000 + pair) for pair in range(PAIRS)]:
            listening.wait()
            connecting.wait()
            findings += [finding(connecting, host, "DSCP") or cannot(connecting.err) for host in ADDRESSES]
    wrong = [text for text in findings if "are dropped" in text]
    return len(wrong) > 1, f"{len(wrong)} of {len(findings)} findings blame the DSCP. {''.join(wrong[:1])}"


play(script, needs_root=True)
