#!/usr/bin/env -S python3 -B
"""With a link that loses 30% for a while, `sim --payload` gives another record than `sim`. CONTROL=1 leaves the link
sound."""

from lib.two_jobs import *

file = scenario(8, "1MB", more="" if CONTROL else event("degrade", 2, 3, link=["rack0", "rack1"], loss=0.3))
differing = 0
for seed in range(8):
    sim(file, "plain", "--seed", seed)
    sim(file, "payload", "--seed", seed, "--payload")
    differing += not same("plain/bursts.csv", "payload/bursts.csv")
verdict(differing, f"seeds of 8 whose record differs with --payload: {differing}")
