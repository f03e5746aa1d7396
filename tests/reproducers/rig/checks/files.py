"""Transfers by `send` and `recv`."""

import functools

from checks.faults import BLOCKING, harmed, longest_outage, overlaps, sick_disks, troubles
from checks.record import CALM, END, PLAN, events, grouped, report, totals


@functools.cache
def starts_of(node):
    return [event["t"] for event in events if event["e"] == "start" and event["node"] == node]


def started(node, time):
    return max(each for each in starts_of(node) if each <= time)


def absences(nodes):
    """From each exit to the next start."""
    return [
        [event["t"], min([each for each in starts_of(event["node"]) if each > event["t"]] + [END])]
        for event in events
        if event["e"] in ("ended", "rerun-ended") and event["node"] in nodes
    ]


def check_rerun(nodes, record):
    totals[f"reruns: {record[0]['how']}"] += 1
    for event in record:
        if event["e"] != "rerun-ended":
            continue
        if event["status"] == 0 and not event["same"]:
            report(f"LOSS: a rerun of {event['node'][:4]} exits 0, but the output is not the source (F4, F7)", event)
        is_troubled = overlaps(troubles(nodes, BLOCKING), record[0]["t"], event["t"])
        if event["status"] != 0 and event["how"] != "changed" and not is_troubled:
            report("FAILS: a finished transfer cannot be run again (F4, F9)", event)


def check_file(name, record):
    nodes, size, acked = [f"send-{name}", f"recv-{name}"], record[0]["size"], []
    lost_output = lambda first, last: harmed(nodes[1], first, last, whole=True)
    for index, event in enumerate(record):
        time = event["t"]
        if event["e"] == "rerun":
            check_rerun(nodes, record[index:])
            break
        if event["e"] == "line" and event["text"].startswith("acked "):
            acked.append((time, int(event["text"].split()[1])))
        elif event["e"] == "output":
            # A sender may print an acknowledgement that was on its way when the output was harmed.
            if any(
                when < event["began"] and count > event["good"] and not lost_output(when - 15, time)
                for when, count in acked
            ):
                report("LOSS: the output lacks acknowledged bytes (F3)", event)
        elif event["e"] == "ended" and event["status"] == 0:
            output = next((later for later in record[index:] if later["e"] == "output"), None)
            if (
                output
                and (output["good"], output["size"]) != (size, size)
                and not (event["node"] == nodes[0] and lost_output(started(nodes[0], time), output["t"]))
            ):
                report("LOSS: exit 0 without the whole file (F4)", event, output)
            totals["files"] += event["node"] == nodes[0]
            totals["file bytes"] += size * (event["node"] == nodes[0])
        elif event["e"] == "ended" and event["status"] != 1:
            report("CRASH: send or recv", event)
        elif event["e"] == "line" and event["text"].startswith("taketurns: ") and "warning" not in event["text"]:
            code = event["text"].split(": ")[1]
            totals[f"transfer errors: {code}"] += 1
            since, timeout = started(event["node"], time), PLAN["stream_timeout"]
            if code == "peer_silent":
                excused = longest_outage(troubles(nodes, BLOCKING) + absences(nodes), since, time, gap=1) >= timeout - 1
            else:
                excused = code in ("storage", "aborted") and overlaps(sick_disks(nodes), since - 1, time)
            if not excused:
                report(f"FAILS: a transfer failed with {code} and no fault that explains it (F2, F6)", event)


def gains_ground(record):
    """A transfer that only acknowledges the same bytes again, in one run after another, does not."""
    lines = [each for each in record if each["e"] == "line" and each["t"] > CALM and each["text"].startswith("acked ")]
    furthest = max(lines, key=lambda each: int(each["text"].split()[1]), default=None)
    return furthest is not None and furthest["t"] > END - 3


def check():
    moving = {each["transfer"] for each in events if each["e"] == "ended" and each["t"] > CALM and each["status"] == 0}
    for (name, _), record in grouped("transfer", "round").items():
        check_file(name, record)
        moving.update([name] * gains_ground(record))
    for name in PLAN["transfers"].keys() - moving:
        report("HANG: a transfer stands still long after the last fault (F2)", {"t": END, "transfer": name})
