#!/usr/bin/env -S python3 -B
"""Twenty doctors call one listener through a relay that loses its answers. One Hello gets through first, and the rest
0.6 s later. The listener answers nearly 200 within a second. CONTROL=1 has one caller."""

import select
import socket
import time

from lib.rig import CONTROL, PROGRAM, Process, cannot, play

LISTENER, RELAY = ("127.0.0.1", 9000), ("127.0.0.1", 9001)
SECOND = 0.9  # Less than a whole one, so that a late relay cannot make the count too high.


def doctor(end, address):
    return Process(PROGRAM, "doctor", end, "{}:{}".format(*address), "--key", "key", "--timeout", "5s")


def script():
    front, back = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    front.bind(RELAY)
    doctor("--listen", LISTENER)
    time.sleep(0.5)
    for _ in range(1 if CONTROL else 20):
        doctor("--to", RELAY)
    answers, began, deadline = [], None, time.monotonic() + 3
    while time.monotonic() < deadline:
        for end in select.select([front, back], [], [], 0.1)[0]:
            packet, now = end.recv(2000), time.monotonic()
            if end is back:
                answers.append(now)
            elif began is None or now > began + 0.6:
                began = began or now
                back.sendto(packet, LISTENER)
    if not answers:
        cannot("the listener answered nobody")
    most = max(sum(first <= other < first + SECOND for other in answers) for first in answers)
    return most > 100, f"most Hellos answered within {SECOND} s: {most}"


play(script)
