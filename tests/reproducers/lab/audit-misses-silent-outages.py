#!/usr/bin/env -S python3 -B
"""Each run has an outage of 4 s that leaves every stream no path. Its logs are then edited to what a transport that
hides the outage would write, and the audit should call promise 2 broken. CONTROL=1 tries only a plain cut, which it
does catch."""

from lib.two_jobs import *

LINK = ["rack0", "rack1"]
never_stalls = lambda rows: [row for row in rows if "stalled" not in row[2]]


def flows_again(rows):
    again = [
        ["6500000000", row[1], row[2].replace("stalled", "flowing"), *row[3:]] for row in rows if "stalled" in row[2]
    ]
    return sorted(rows + again, key=lambda row: int(row[0]))


cases = {"a cut": (event("cut", 5, 4, link=LINK), None, never_stalls)}
if not CONTROL:
    cases |= {
        "a one-way cut": (event("cut", 5, 4, link=LINK, one_way="true"), None, never_stalls),
        "a loss of 100%": (event("degrade", 5, 4, link=LINK, loss=1.0), None, never_stalls),
        "both spines killed": (
            event("kill", 5, 4, switches=["spine0"]) + event("kill", 5, 4, switches=["spine1"]),
            'leaf_spine = { racks = 2, spines = 2, uplink = "100Mbit" }\nrouting = "ecmp"',
            never_stalls,
        ),
        "flowing again 1.5 s into a cut": (event("cut", 5, 4, link=LINK), None, flows_again),
    }
missed = []
for name, (events, fabric, change) in cases.items():
    sim(scenario(12, more=events, fabric=fabric), "out")
    edit_logs("out", change)
    if outcome(taketurns("audit", "out"), 2) != "BROKEN":
        missed.append(name)
verdict(missed, f"hidden outages that the audit passes: {len(missed)} of {len(cases)} {missed}")
