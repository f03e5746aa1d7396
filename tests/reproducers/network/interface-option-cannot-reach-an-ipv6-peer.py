#!/usr/bin/env -S python3 -B
"""F2, O1: `send` and `doctor` are given an IPv6 peer and the interface that leads to it, which also has an IPv4
address. They bind that address, and never reach the peer. CONTROL=1 leaves out --interface."""

import os
from pathlib import Path

from lib.rig import CONTROL, PROGRAM, Process, play, sh, taketurns, until

PEER = "[fd00::2]:9000"
SHARED = ["--key", "key", "--timeout", "4s"]
TO = ["--to", PEER, *SHARED, *([] if CONTROL else ["--interface", "near"])]


def script():
    holder = Process("unshare", "-n", "sleep", "100").child.pid
    until(lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"), "a host was made")
    there = f"nsenter -t {holder} -n"
    sh(f"ip link add near type veth peer name far netns {holder} && ip link set near up && {there} ip link set far up")
    sh(f"ip addr add fd00::1/64 dev near nodad && {there} ip addr add fd00::2/64 dev far nodad")
    sh("ip addr add 10.0.0.1/24 dev near")
    Path("data").write_bytes(os.urandom(100_000))
    receiver = Process(*there.split(), PROGRAM, "recv", "--listen", PEER, *SHARED, "--state", "there", "--out", "copy")
    sender = taketurns("send", *TO, "--state", "here", "data")
    receiver.wait()
    Process(*there.split(), PROGRAM, "doctor", "--listen", PEER, *SHARED, "--no-load")
    doctor = taketurns("doctor", *TO)
    failures = [end.err for end in (sender, doctor) if end.wait() not in (0, 2)]
    return bool(failures), " ".join(failures) or "both reached the peer"


play(script)
