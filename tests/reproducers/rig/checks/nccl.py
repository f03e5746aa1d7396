"""Rings that drive the NCCL plugin."""

import zlib
from collections import Counter, defaultdict

import workload
from checks.faults import BLOCKING, death_of, longest_outage, overlaps, troubles
from checks.record import END, NEVER, PLAN, SLACK, grouped, report, totals

MAX_HELD_BYTES, MAX_HELD_SLICES = 4 << 20, 1024  # What a connection takes before their receives are posted.


def check_ring(name, attempt, record):
    size = len(PLAN["jobs"][name]["hosts"])
    nodes = [f"nccl-{name}-{rank}" for rank in range(size)]
    posted, sent, got, ended, connected = Counter(), defaultdict(list), Counter(), {}, {}
    for event in record:
        kind, rank = event["e"], event["rank"]
        if kind == "post":
            posted[rank, event["channel"]] = event["n"] + 1
        elif kind == "sent":
            sizes = sent[rank, event["channel"]]
            sizes.append(event["size"])
            held = sizes[posted[(rank + 1) % size, event["channel"]] :]
            if sum(held) > MAX_HELD_BYTES or len(held) > MAX_HELD_SLICES:
                report("LOSS: more sends were done than their receiver can hold (X6)", event)
        elif kind == "got":
            data = workload.slice_of(name, attempt, (rank - 1) % size, event["channel"], got[rank, event["channel"]])
            if (event["size"], event["crc"]) != (len(data), zlib.crc32(data)):
                report("WRONG: a slice is not the one that was sent (B2, X1)", event)
            got[rank, event["channel"]] += 1
            totals["NCCL slices"] += 1
            totals["NCCL bytes"] += event["size"]
        elif kind == "connected":
            connected[rank] = event
        elif kind in ("error", "success", "gave-up"):
            ended[rank] = event
            totals[f"NCCL ranks that ended: {kind} {event.get('code', '')}".strip()] += 1
    death = min(death_of(event) for event in record if event["e"] == "join")
    failures = sorted((event for event in ended.values() if event["e"] != "success"), key=lambda event: event["t"])
    if failures and failures[0]["e"] == "error":
        outage = longest_outage(
            troubles(nodes, BLOCKING), failures[0]["t"] - PLAN["silence"] - 2, failures[0]["t"], gap=1
        )
        if death > failures[0]["t"] and outage < PLAN["silence"] - 1:
            report(
                "FAILS: a ring failed with no fault that explains it (X3, X6, I1)",
                failures[0],
                f"outage {outage:.1f} s",
            )
        others = [span for span in troubles(nodes, BLOCKING) if span[0] != death]
        if death < failures[0]["t"] and len(connected) == size and not overlaps(others, death - 1.5, failures[0]["t"]):
            totals["NCCL deaths that were timed"] += 1
            if failures[0]["t"] - death > 2 + SLACK:
                report(
                    "LATE: a death took over 2 s to show in a ring (X4, I3)",
                    failures[0],
                    f"{failures[0]['t'] - death:.1f} s",
                )
    for rank, event in connected.items():
        if rank not in ended and death_of(event) == NEVER and record[-1]["t"] < END - PLAN["silence"] - 4:
            report("HANG: a ring's rank neither ends nor fails (X4)", event)


def check():
    for key, record in grouped("ring", "attempt").items():
        check_ring(*key, record)
