"""Transfers by `send` and `recv`."""

from checks.faults import BLOCKING, harmed, overlaps, paused, sick_disks, troubles
from checks.record import CALM, END, PLAN, events, grouped, report, totals


def check_rerun(nodes, record):
    totals[f"reruns: {record[0]['how']}"] += 1
    for event in record:
        if event["e"] != "rerun-ended":
            continue
        if event["status"] == 0 and not event["same"]:
            report(f"LOSS: a rerun of {event['node'][:4]} exits 0, but the output is not the source (F4, F7)", event)
        is_troubled = overlaps(troubles(nodes, BLOCKING), record[0]["t"], event["t"])
        if event["status"] != 0 and event["how"] == "plain" and not is_troubled:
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
                and not (event["node"] == nodes[0] and lost_output(record[0]["t"], time))
            ):
                report("LOSS: exit 0 without the whole file (F4)", event, output)
            totals["files"] += event["node"] == nodes[0]
            totals["file bytes"] += size * (event["node"] == nodes[0])
        elif event["e"] == "ended" and event["status"] != 1:
            report("CRASH: send or recv", event)
        elif event["e"] == "line" and event["text"].startswith("taketurns: ") and "warning" not in event["text"]:
            code = event["text"].split(": ")[1]
            totals[f"transfer errors: {code}"] += 1
            if code == "fenced" and overlaps(paused[event["node"]], time - PLAN["stream_timeout"], time):
                report("KNOWN: a transfer was fenced with no successor (F2)", event)
            elif code in ("storage", "aborted") and overlaps(
                sick_disks(nodes), time - PLAN["stream_timeout"] - 1, time
            ):
                pass
            elif code != "peer_silent":
                report(f"FAILS: a transfer failed with {code} (F2, F6)", event)


def check():
    for (name, _), record in grouped("transfer", "round").items():
        check_file(name, record)
    for name in PLAN["transfers"].keys() - {
        event["transfer"] for event in events if event["e"] == "ended" and event["t"] > CALM and event["status"] == 0
    }:
        report("HANG: a transfer does not end long after the last fault (F2)", {"t": END, "transfer": name})
