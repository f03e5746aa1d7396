#!/usr/bin/env -S python3 -B
"""F2, N8: a name's addresses are tried in turn. This one has both kinds, and `recv` listens only on the IPv6 one. With
`--interface`, `send` binds an IPv4 address, and fails with `peer_silent`. CONTROL=1 names no interface."""

from pathlib import Path

from lib.rig import CONTROL, PROGRAM, Process, play, sh, taketurns

SHARED = ["--key", "key", "--timeout", "4s"]


def script():
    Path("data").write_bytes(b"data")
    Path("hosts").write_text("127.0.0.1 both\n::1 both\n")
    sh("mount --bind hosts /etc/hosts")
    Process(PROGRAM, "recv", "--listen", "[::1]:9000", *SHARED, "--state", "there", "--out", "copy")
    interface = [] if CONTROL else ["--interface", "lo"]
    sender = taketurns("send", "--to", "both:9000", *SHARED, *interface, "--state", "here", "data")
    return sender.wait() != 0, sender.err or "the file was delivered"


play(script)
