#!/usr/bin/env -S python3 -B
"""Settings that are out of range exit 1, as a failed measurement does. CONTROL=1 gives values that are not numbers."""

from lib.rig import CONTROL, play, taketurns


def script():
    codes = {}
    for option, value in {"--ack-dscp": "99", "--mtu": "5B", "--queue-budget": "0s"}.items():
        setting = [option, "x" if CONTROL else value]
        codes[option] = taketurns("doctor", "--listen", "127.0.0.1:9000", "--key", "key", *setting).wait()
    return min(codes.values()) < 100, f"exit codes: {codes}"


play(script)
