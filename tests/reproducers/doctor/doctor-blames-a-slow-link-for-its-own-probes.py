#!/usr/bin/env -S python3 -B
"""O4: on an idle path of 512 Kbit/s that loses nothing of its own, the doctor's probes alone fill the queue, even with
`--no-load`. It then asks for a change because probes were lost "without any load", and because of jitter.
survey_paths() sends them at a fixed pace of over 1 Mbit/s. CONTROL=1 makes the path 10 Mbit/s."""

import re

from lib.rig import CONTROL, cannot, play, sh
from lib.routed import ADDRESSES, doctors, finding, make_hosts


def script():
    make_hosts("10mbit")
    for name in ADDRESSES:
        sh(f"tc qdisc replace dev to-{name} root tbf rate {'10mbit' if CONTROL else '512kbit'} burst 4kb latency 100ms")
    _, connecting = doctors("--no-load")
    if connecting.wait(70) not in (0, 2):
        cannot(connecting.err)
    findings = [finding(connecting, "one", topic).partition(" -> ")[0] for topic in ("loss", "delay")]
    has_jitter = re.search(r"varies by [\d.]+m?s", findings[1])
    return findings[0].startswith("CHANGE") or bool(has_jitter), " ".join(findings)


play(script)
