"""Streams: order, contents, acknowledgements, errors and stalls."""

import bisect
from collections import Counter, defaultdict

import workload
from checks.faults import (
    BLOCKING,
    disks,
    down,
    gaps_between,
    harmed,
    host_of,
    late,
    longest_outage,
    network_faults,
    overlaps,
    paused,
    sick_disks,
    troubles,
)
from checks.record import END, PLAN, SLACK, SPECS, events, grouped, is_stale, report, stuck, totals, woken

LEASE = 3
OWN_CAUSES = (
    "catch up",
    "disk",
    "predecessor",
    "earlier process",
    "seek",
)  # Of stalls that the network has no part in.


def spec_of(name):
    spec = SPECS[name.split(".")[0]]
    return spec, {role: f"streams-{spec[role]}" for role in ("sender", "receiver")}


def openings_of(record, nodes):
    """For each role, when each opening began and ended. A kill ends one."""
    found = {"sender": {}, "receiver": {}}
    for event in record:
        if event["e"] == "open":
            killed = min((begin for begin, _ in down[nodes[event["role"]]] if begin > event["t"] - 0.05), default=END)
            found[event["role"]][event["id"]] = [event["t"], killed]
        elif event["e"] in ("error", "close") and event["id"] in found[event["role"]]:
            span = found[event["role"]][event["id"]]
            span[1] = min(span[1], event["t"])
    return found


def check_order(event, position):
    number, size = position[event["id"]]
    if event["n"] != number + 1 and not (event["end"] and event["n"] == number):
        report(
            f"{'LOSS: a message was skipped' if event['n'] > number else 'REPEAT: a message came twice'} (B1, S1)",
            event,
        )
    elif size is not None and event["bytes"] != size + event["size"]:
        report("WRONG: a cursor miscounts bytes", event)
    position[event["id"]] = event["n"], event["bytes"]
    totals["stream messages"] += 1
    totals["stream bytes"] += event["size"]


def check_durable(name, record):
    spec, nodes = spec_of(name)
    sent, position, first_handed, commit_called = {}, {}, {}, 0
    safe = {"sender": [], "receiver": []}  # When each end reported how many messages as saved.
    for event in record:
        kind, time = event["e"], event["t"]
        if kind == "send":
            sent[event["n"]] = event["size"], event["crc"], event.get("end", False)
        elif kind == "commit":
            commit_called = max(commit_called, event["n"])
        elif kind == "open" and event["role"] == "receiver":
            position[event["id"]] = event["at"], None
            totals["durable reopenings"] += event["at"] > 0
            if event["chain"] is not None:
                commit_called, chain = max(commit_called, event["at"]), 0
                for number in range(1, event["at"] + 1):
                    size, crc, is_end = sent.get(number, (0, 0, False))
                    chain = chain if is_end else workload.chained(chain, size, crc)
                if chain != event["chain"]:
                    report("WRONG: saved effects are not each message once (S3)", event)
            elif event["at"] > commit_called:
                report("LOSS: a receiver resumes after its last commit (B1)", event)
        elif kind == "recv":
            is_first = position[event["id"]][1] is None and not (
                event["end"] and event["n"] == position[event["id"]][0]
            )
            check_order(event, position)
            commit_called = max(commit_called, event["n"] * spec["saves"])  # Reopening at a saved cursor commits it.
            if sent.get(event["n"]) != (event["size"], event["crc"], event["end"]):
                report("WRONG: a message is not the one that was sent (B1)", event)
            if is_stale(event) and any(
                when < event["called"] and count >= event["n"] for when, count in safe["sender"]
            ):
                report("REPEAT: a replaced receiver was handed an acknowledged message (B1, S15)", event)
            totals["messages handed to replaced receivers"] += is_stale(event)
            since = first_handed.setdefault(event["n"], time)
            forgot = harmed(nodes["receiver"], since, time, whole=spec["saves"])
            for role in safe if is_first else []:
                for when, count in safe[role]:
                    may_repeat = role == "receiver" or spec["kind"] == "seekable" or harmed(nodes["sender"], when, time)
                    is_recent = role == "sender" or harmed(nodes["receiver"], when, time, whole=spec["saves"])
                    if count >= event["n"] and not (forgot and is_recent and may_repeat):
                        report(
                            "REPEAT: a delivered message was handed over again (B1, S2)", event, f"{role} had {count}"
                        )
                        break
        elif kind in ("acked", "committed"):
            if event["n"] > commit_called:
                report("LOSS: acknowledged before it was committed (B1, S11)", event)
            safe[event["role"]].append((time, event["n"]))
            totals["acknowledgements"] += kind == "acked"
            totals["durable streams finished"] += event.get("by") == "finish"
        elif kind == "seek":
            totals["seeks"] += 1


def check_succession(name, record):
    """Both senders have the same messages, so this looks for one that only the replaced process had sent."""
    served, senders = {}, defaultdict(list)
    for event in record:
        if event["e"] == "state" and (event["role"], event["state"]) == ("sender", "flowing"):
            served.setdefault(event["pid"], event["t"])
        elif event["e"] == "send":
            # The process ids of a run only grow.
            replaced = min((when for pid, when in served.items() if pid > event["pid"]), default=None)
            senders[event["n"]].append(replaced if is_stale(event) else None)
            totals["messages sent by replaced senders"] += is_stale(event)
        elif event["e"] == "recv" and not is_stale(event) and senders[event["n"]] and all(senders[event["n"]]):
            report("WRONG: a replaced sender delivered after its successor was served (S15)", event)


def check_ephemeral(name, record):
    sent, position, origin_of, taken_by, commit_called = {}, {}, {}, {}, Counter()
    for event in record:
        kind, own = event["e"], event.get("id")
        if kind == "send":
            sent[own, event["n"]] = event["size"], event["crc"], event.get("end", False)
        elif kind == "open":
            position[own] = 0, 0
        elif kind == "recv":
            check_order(event, position)
            origin = origin_of.setdefault(own, event["origin"])
            if sent.get((origin, event["n"])) != (event["size"], event["crc"], event["end"]):
                report("WRONG: a message is not the one that was sent (B2, S4)", event)
            if taken_by.setdefault(origin, own) != own:
                report("REPEAT: two receivers were handed one sender's messages (S4)", event)
        elif kind == "commit":
            commit_called[origin_of[own]] = event["n"]
        elif kind == "acked" and event["role"] == "sender":
            if event["n"] > commit_called[own]:
                report("LOSS: acknowledged before it was committed (B1, S11)", event)
            totals["acknowledgements"] += 1
            totals["ephemeral streams finished"] += event.get("by") == "finish"


def check_failures(name, record):
    spec, nodes = spec_of(name)
    both, timeout = list(nodes.values()), PLAN["stream_timeout"]
    openings = openings_of(record, nodes)
    absent = {role: gaps_between(spans.values()) for role, spans in openings.items()}
    other = {"sender": "receiver", "receiver": "sender"}
    for event in record:
        if event["e"] != "error":
            continue
        code, time, role = event["code"], event["t"], event["role"]
        opened = openings[role].get(event["id"], [time])[0]
        totals[f"stream errors: {code}"] += 1
        outage = longest_outage(troubles(both, BLOCKING) + absent[other[role]], opened, time)
        if code == "PeerSilentError":
            # A sender stays with a replaced receiver that wakes before its lease has run out.
            rivals = [
                [each["began"], woken.get(each["pid"], END) + timeout + 2]
                for each in events
                if role == "receiver" and each["e"] == "failover" and each["node"] == nodes[role]
                if woken.get(each["pid"], END) < each["began"] + LEASE
            ]
            with_rivals = longest_outage(troubles(both, BLOCKING) + absent[other[role]] + rivals, opened, time)
            excused = with_rivals >= timeout - 1
            if excused and outage < timeout - 1:
                report("KNOWN: a successor heard no sender, since its predecessor woke within its lease (S15)", event)
            leases = [
                [each["t"], min([end for _, end in down[each["node"]] if end > each["t"]] + [END]) + 3.5]
                for node in both
                for each in disks[node]
            ]
            if (
                not excused
                and longest_outage(troubles(both, BLOCKING) + absent[other[role]] + leases, opened, time) >= timeout - 1
            ):
                excused = True
                report("FAILS: the wait for a lease counted as silence (S4, S10)", event, f"outage {outage:.1f} s")
            awake = (
                time - opened - sum(max(0, min(end, time) - max(begin, opened)) for begin, end in paused[nodes[role]])
            )
            if awake < timeout - 1:
                report("EARLY: a stream failed before its timeout (S10)", event)
        elif code == "StorageError":
            excused = overlaps(sick_disks(both), time - timeout - 1, time)
        elif code == "HistoryLostError":
            excused = harmed(nodes["receiver"], record[0]["t"], time, whole=spec["saves"]) and spec["kind"] == "durable"
        elif "queued again enough" in event["text"] and all(harmed(node, record[0]["t"], time) for node in both):
            excused = True
            stuck.update([spec["name"]] * (time > END - timeout - 6))
            report("KNOWN: a sender cannot flush after both ends lost state (S6)", event)
        elif code in ("PeerRestartedError", "AbortedError") and spec["kind"] == "ephemeral":
            # A sender that has failed goes on saying so for a second, also to a receiver that opens meanwhile.
            excused = outage > timeout - 1 or any(
                opened - timeout <= end <= time + 0.1 for _, end in openings[other[role]].values()
            )
        else:
            excused = False
        if not excused:
            report(f"FAILS: {code} with no fault that explains it", event, f"outage {outage:.1f} s")

    for role, node in nodes.items():
        states = [event for event in record if event["e"] == "state" and event["role"] == role]
        times = [event["t"] for event in states]
        state_at = lambda time: states[index - 1] if (index := bisect.bisect(times, time)) else {"state": None}
        unseen = down[node] + paused[node] + late[node] + absent[role]
        # Packets that were held up for seconds rightly count as signs of life.
        echoes = [
            [fault["began"], fault["repaired"] + 15]
            for fault in network_faults([host_of[each] for each in both], ["unruly"])
        ]
        everything = lambda without=None, kinds=None: (
            troubles(both, kinds, without) + absent["sender"] + absent["receiver"]
        )
        blocks = [
            (fault["t"], fault["repair_began"], fault["kind"])
            for fault in network_faults([host_of[each] for each in both], BLOCKING)
            if fault["kind"] != "nic"  # A host with one NIC may still have a route to its peer's second.
        ]
        blocks += [
            (begin, end, "pause or kill") for begin, end in paused[nodes[other[role]]] + down[nodes[other[role]]][1:]
        ]
        for begin, end, kind in blocks:
            due = begin + 1 + SLACK
            if end > due and not overlaps(
                unseen + echoes + [[time, time] for time in woken.values()], begin - 0.1, due
            ):
                totals["stalls that were due"] += 1
                if state_at(due)["state"] == "flowing":
                    report(f"SILENT: flowing over 1 s into an outage ({kind}) (S8)", {**state_at(due), "t": due})
        for fault in network_faults([host_of[each] for each in both], BLOCKING):
            due = (
                fault["repaired"] + 0.25 + SLACK + (fault["kind"] in ("unplug", "nic"))
            )  # ARP is retried once a second.
            if state_at(fault["repair_began"])["state"] == "stalled" and not overlaps(
                everything(fault), fault["began"], due
            ):
                totals["repairs that were timed"] += 1
                if state_at(due)["state"] == "stalled" and not any(
                    word in state_at(due)["cause"] for word in OWN_CAUSES
                ):
                    report("SLOW: stalled over 250 ms after a repair (S9)", {**state_at(due), "t": due}, fault["kind"])
        for event in states:
            if event["state"] == "stalled" and not any(word in event["cause"] for word in OWN_CAUSES):
                searches = [
                    [fault["began"], fault["began"] + 1]
                    for fault in network_faults([host_of[each] for each in both], ["mtu"])
                ]
                if not overlaps(everything(kinds=BLOCKING) + searches, event["t"] - 1.5, event["t"]):
                    kinds = sorted(
                        {
                            fault["kind"]
                            for fault in network_faults([host_of[each] for each in both])
                            if fault["began"] <= event["t"] <= fault["repaired"] + 1
                        }
                    )
                    report(f"FALSE STALL: stalled with a live peer and a working path {kinds} (S8, N2)", event)


def may_replay(event, by_stream):
    began = by_stream[event["stream"],][0]["t"]
    return spec_of(event["stream"])[0]["resumes"] != "state" or harmed(event["node"], began, event["t"])


def check():
    by_stream = grouped("stream")
    for (name,), record in by_stream.items():
        (check_ephemeral if spec_of(name)[0]["kind"] == "ephemeral" else check_durable)(name, record)
        check_failures(name, record)
        if spec_of(name)[0]["kind"] != "ephemeral":
            check_succession(name, record)
    moving = {
        event["stream"].split(".")[0]
        for event in events
        if event["t"] > END - 6 and (event["e"] == "recv" or event["e"] == "send" and may_replay(event, by_stream))
    }
    for name in SPECS.keys() - moving - stuck:
        report("HANG: a stream carries nothing long after the last fault (B2, S9)", {"t": END, **SPECS[name]})
