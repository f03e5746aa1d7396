"""Promises 3 and 4, for equal jobs on one link. Times at which a job's own process ran late get no verdict."""

import statistics

from checks.faults import late, overlaps, troubles
from checks.record import END, PLAN, events, grouped, report, totals

PAYLOAD = 0.93  # At least this part of a packet.
SETTLED, MEASURED = 50, 20  # Iterations.
JITTER = 0.05  # A node does not notice a shorter delay of its own.
RECOVERY = 1.3  # After a fault on a job's own path, for ARP and the first probe.


def check_bound(nodes, bursts, shared):
    own = [[begin, end + RECOVERY] for begin, end in troubles(nodes) if end - begin > 0.3] + troubles(nodes)
    for event in bursts:
        if event["n"] == 0 or overlaps(own, event["began"], event["t"]):  # The first includes the handshake.
            totals["bursts during their own faults"] += 1
            continue
        totals["bursts that were timed"] += 1
        if (length := event["t"] - event["began"]) > 1.5 * shared + PLAN["bursts"]["buffer"] + JITTER:
            report("LATE: a burst missed the bound (B3, B7)", event, f"{length / shared:.2f} times its share")


def check_turns(by_job, shared):
    """Only a miss in a quiet run is a verdict, since a late process can make an iteration longer."""
    aligned = next(event for event in events if event["e"] == "align")
    starts = [[each["began"] for each in bursts if each["began"] >= aligned["moment"]] for bursts in by_job.values()]
    if min(map(len, starts)) <= SETTLED + MEASURED or max(each[0] for each in starts) > aligned["moment"] + JITTER:
        totals["runs too short or unsteady to judge turns"] += 1
        return
    mean = statistics.mean((each[SETTLED + MEASURED] - each[SETTLED]) / MEASURED for each in starts)
    fair = PLAN["bursts"]["compute"] + shared
    totals["iteration time in % of fair sharing's"] = round(100 * mean / fair)
    if mean <= 0.99 * fair:
        return
    if overlaps([span for spans in late.values() for span in spans], aligned["moment"], END):
        totals["runs too short or unsteady to judge turns"] += 1
    else:
        report("SLOW: iterations are no shorter than under fair sharing (B4)", aligned, f"{mean / fair:.3f} of that")


def check():
    if not (spec := PLAN.get("bursts")):
        return
    shared, by_job = spec["jobs"] * spec["burst"] / (spec["rate"] * PAYLOAD), grouped("source")
    for job in range(spec["jobs"]):
        check_bound([f"source-{job}", f"sink-{job}"], by_job[job,], shared)
        if not any(event["t"] > END - 6 for event in by_job[job,]):
            report("HANG: a job sends no burst long after the last fault (B3)", {"t": END, "source": job})
    check_turns(by_job, shared)
