"""Jobs of every kind must keep working wherever a path does."""

from checks.faults import BLOCKING, late, network_faults, overlaps, troubles
from checks.record import END, PLAN, STEPS, events, job_of, report, stuck, totals


def check():
    working = {job_of(event) for event in events if event["e"] in STEPS and event["t"] > END - 6}
    for name in PLAN["jobs"].keys() - stuck - working:
        report("HANG: a job does nothing long after the last fault", {"t": END, "job": name})
    # A job whose hosts all have two NICs goes on when one fails, and so does any job on a path that only loses packets.
    for name, job in PLAN["jobs"].items():
        nodes = job["nodes"]
        steps = [event for event in events if event["e"] in STEPS and job_of(event) == name]
        blocking = [[begin, end + PLAN["silence"] + 3] for begin, end in troubles(nodes, BLOCKING)]
        for before, after in zip(steps, steps[1:], strict=False):
            held_up = sum(max(0, min(end, after["t"]) - max(begin, before["t"])) for begin, end in late["load"])
            is_slow = after["t"] - before["t"] - held_up > 3 + 2 ** job["largest"] / 5e6
            if is_slow and not overlaps(blocking, before["t"], after["t"]):
                kinds = sorted(
                    {
                        each["kind"]
                        for each in network_faults(job["hosts"])
                        if each["began"] < after["t"] and each["repaired"] > before["t"]
                    }
                )
                report(
                    f"SLOW: a {job['kind']} job stood still on a working path {kinds} (I1, N2)",
                    after,
                    f"{after['t'] - before['t']:.1f} s",
                )
        totals["NIC faults that a job had to survive"] += sum(
            not overlaps(blocking, each["began"], each["began"] + 0.5) for each in network_faults(job["hosts"], ["nic"])
        )
