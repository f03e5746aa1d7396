"""Checks a record of load.py against the promises. It exits 1 if one was broken. See README.md."""

import argparse
import bisect
import functools
import json
import sys
import zlib
from collections import Counter, defaultdict
from pathlib import Path

import workload

parser = argparse.ArgumentParser()
parser.add_argument("folder", type=Path)
parser.add_argument(
    "--plant",
    choices=[
        "loss",
        "repeat",
        "redelivery",
        "early-ack",
        "sum",
        "file",
        "content",
        "split",
        "effect",
        "order",
        "weights",
        "slice",
        "early-send",
        "needless",
        "silent",
    ],
)
parser.add_argument("--show", type=int, default=4, help="how many cases of each kind to print")
args = parser.parse_args()

SLACK = 0.3  # Allowed on top of each stated time, for the sampling of states and for a busy machine.
NEVER = float("inf")
STEPS = ("result", "weights", "got", "sum")  # The events that show a job at work.
OWN_CAUSES = (
    "catch up",
    "disk",
    "predecessor",
    "earlier process",
    "seek",
)  # Of stalls that the network has no part in.
PLAN = json.loads((args.folder / "plan.json").read_text())
SPECS = {spec["name"]: spec for spec in PLAN["streams"]}
events = sorted(
    (json.loads(line) for path in (args.folder / "record").glob("*.jsonl") for line in path.open()),
    key=lambda event: event["t"],
)
START, CALM, END = events[0]["t"], *(next(e["t"] for e in events if e["e"] == kind) for kind in ("calm", "end"))
events = [event for event in events if event["t"] <= END]
woken = {event["pid"]: event["t"] for event in events if event["e"] == "wake"}
failovers = {event["began"] for event in events if event["e"] == "failover"}
is_stale = lambda event: event["e"] not in ("failover", "wake") and event["t"] > woken.get(event.get("pid"), NEVER)
events = [
    event for event in events if not (is_stale(event) and event["e"] in ("state", "late", "started", "error", "crash"))
]
totals, broken, stuck = Counter(), defaultdict(list), set()


def report(what, event, detail=""):
    shown = {key: value for key, value in event.items() if key not in ("t", "e", "crcs")}
    broken[what].append(f"at {event['t'] - START:.3f} s: {detail} {shown}")


def plant(what):
    """Changes the record in memory as a faulty transport would have."""

    def middle(test):
        places = [index for index, event in enumerate(events) if test(event)]
        return places[len(places) // 2]

    is_durable = lambda e: "stream" in e and SPECS[e["stream"].split(".")[0]]["kind"] == "durable"
    if what in ("loss", "repeat"):
        index = middle(lambda e: e["e"] == "recv" and is_durable(e) and e["n"] > 1 and not e["end"])
        events[index : index + 1] = [events[index]] * (2 if what == "repeat" else 0)
    elif what in ("redelivery", "early-ack"):
        index = next(
            i for i, e in enumerate(events) if e["e"] == "acked" and is_durable(e) and e["role"] == "sender" and e["n"]
        )
        first = next(e for e in events if e["e"] == "recv" and e["stream"] == events[index]["stream"])
        again = {**first, "id": 0, "t": events[index]["t"] + 1e-6}
        events[index + 1 : index + 1] = (
            [{**again, "e": "open", "at": 0, "chain": None}, again] if what == "redelivery" else []
        )
        events[index]["n"] += 10**6 * (what == "early-ack")
    elif what == "sum":
        events[
            middle(
                lambda e: (
                    e["e"] == "result"
                    and "job" in e
                    and workload.call(e["job"], e["attempt"], e["step"], PLAN["jobs"][e["job"]])["kind"] == "all_reduce"
                )
            )
        ]["crcs"][0] ^= 1
    elif what == "content":
        events[middle(lambda e: e["e"] == "recv" and e["size"] > 16)]["crc"] ^= 1
    elif what == "split":
        index = middle(lambda e: e["e"] == "generation")
        events.insert(index, {**events[index], "pid": 0})
    elif what == "effect":
        events[middle(lambda e: e["e"] == "effect" and not e["took"])]["took"] = True
    elif what == "order":
        events[middle(lambda e: e["e"] == "generation" and len(e["previous"]) > 1)]["previous"].reverse()
    elif what in ("weights", "slice"):
        events[middle(lambda e: e["e"] == {"weights": "weights", "slice": "got"}[what])]["crc"] ^= 1
    elif what == "early-send":
        events[middle(lambda e: e["e"] == "sent")]["n"] += 1000
    elif what == "needless":
        next(e for e in reversed(events) if e["e"] == "success" and "job" in e).update(
            e="error", code="PeerSilentError", text=""
        )
    elif what == "silent":
        for event in events:
            if event["e"] == "state" and event["state"] == "stalled":
                event["state"] = "flowing"
    elif what == "file":
        for event in events:
            if event["e"] == "output" and event["good"] > 0:
                event["good"] -= 1


plant(args.plant)

# The faults, as intervals. An outer interval covers all the time at which one may have acted.
down, paused, late, disks, network, sick = (defaultdict(list) for _ in range(6))
host_of, suspensions = {}, []
for event in events:
    kind, node, time = event["e"], event.get("node"), event["t"]
    if kind == "start":
        host_of[node] = event["host"]
        if not down[node]:
            down[node].append([START, NEVER])
    if kind == "wake":  # Until the successor has attached, the old process may go on, and so leave the copy behind.
        disks[node].append({**event, "whole": True})
    if kind in ("acked", "committed") and event["role"] == "receiver" and is_stale(event):
        disks[node].append({**event, "whole": True})
    if kind in ("kill", "failover", "afresh") and down[node] and down[node][-1][1] != NEVER:
        down[node].append([event.get("began", time), NEVER])
        totals["faults: kill"] += kind == "kill" and not node.startswith(("send", "recv"))
    if kind == "started" or kind == "start" and node.startswith(("send", "recv")):
        down[node][-1][1] = min(down[node][-1][1], time)
    if kind == "pause":
        paused[node].append([time, NEVER])
        suspensions += [paused[node][-1]] * event.get("all", False)
    if kind == "resume":
        paused[node][-1][1] = time
    if kind == "late":
        late[node].append([event["since"], time])
    if kind == "disk":
        disks[node].append(event)
    if kind == "disk-mode":
        sick[node].append([time, NEVER, event["kind"]])
    if kind == "disk-well":
        sick[node][-1][1] = time
    if kind == "fault":
        network[event["id"]] = {**event, "repair_began": NEVER, "repaired": NEVER}
    if kind == "repair":
        network[event["id"]].update(repair_began=event["began"], repaired=time)
    if kind in ("pause", "rekey", "failover", "disk", "disk-mode", "fault"):
        totals[f"faults: {event.get('kind', kind)}{' ' + event['how'] if kind == 'disk' else ''}"] += 1
    if kind in ("crash", "exit") and event.get("status") != 0 and not (sick[node] and sick[node][-1][1] > time - 2):
        report("CRASH: a node ended by itself", event)

BETWEEN_TWO = ("cut", "oneway", "reject")
BLOCKING = ("cut", "oneway", "isolate", "reject", "unplug", "deaf", "mute")


def network_faults(hosts, kinds=None):
    """The loss of a first NIC cuts its host off from those that have no second one."""
    lone = not all(PLAN["two_nics"][host] for host in hosts)
    kind_of = lambda fault: "unplug" if fault["kind"] == "nic" and fault["rail"] == 0 and lone else fault["kind"]
    return [
        fault
        for fault in network.values()
        if len(set(hosts)) > 1
        and fault["a"] in hosts
        and (fault["b"] in hosts or fault["kind"] not in BETWEEN_TWO)
        and (not kinds or kind_of(fault) in kinds)
    ]


def sick_disks(nodes):
    return [[begin, end] for node in nodes for begin, end, kind in sick[node] if kind != "slow-disk"]


def troubles(nodes, kinds=None, without=None):
    hosts = [host_of[node] for node in nodes]
    return (
        [span for node in nodes for span in down[node] + paused[node] + late[node]]
        + sick_disks(nodes)
        + [[fault["began"], fault["repaired"]] for fault in network_faults(hosts, kinds) if fault is not without]
    )


def overlaps(spans, first, last):
    return any(begin <= last and first <= end for begin, end in spans)


def longest_outage(spans, first, last, gap=0.5):
    """The longest stretch within the limits that the spans cover, apart from gaps too short to recover in."""
    best, run_began, run_ends = 0, None, -NEVER
    is_suspension = lambda span: any(
        abs(span[0] - each[0]) < 0.4 and abs(span[1] - each[1]) < 0.4 for each in suspensions
    )
    for begin, end in sorted(tuple(span) for span in spans if not is_suspension(span)):
        if begin > last or end < first:
            continue
        run_began, run_ends = (max(begin, first), end) if begin > run_ends + gap else (run_began, max(run_ends, end))
        best = max(best, min(run_ends, last) - run_began)
    return best


def harmed(node, first, last, whole=False):
    return any(first <= event["t"] <= last and (event["whole"] or not whole) for event in disks[node])


def job_of(event):
    return next(event[key] for key in ("job", "elastic", "ring", "threaded") if key in event)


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


def gaps_between(spans):
    spans = sorted(spans)
    return list(zip([START] + [end for _, end in spans], [begin for begin, _ in spans] + [END], strict=False))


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
    sent, position, commit_called, end = {}, {}, 0, None
    safe = {"sender": [], "receiver": []}  # When each end reported how many messages as saved.
    for event in record:
        kind, time = event["e"], event["t"]
        if kind == "send":
            sent[event["n"]] = event["size"], event["crc"], event.get("end", False)
            end = event["n"] if event.get("end") else end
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
            for role in safe if is_first else []:
                for when, count in safe[role]:
                    forgot = harmed(nodes["receiver"], when - (role == "sender") * 60, time, whole=spec["saves"])
                    may_repeat = role == "receiver" or spec["kind"] == "seekable" or harmed(nodes["sender"], when, time)
                    if count >= event["n"] and not (forgot and may_repeat):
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
            excused = outage >= timeout - 1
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
        elif "state does not name" in event["text"] and harmed(nodes[other[role]], record[0]["t"], time):
            excused = True
        elif code == "FencedError" and any(
            end - begin > 0.8
            and begin < time
            and end > opened - 0.1
            and overlaps(down[nodes[other[role]]] + absent[other[role]], begin - 1, time)
            for begin, end in paused[nodes[role]]
        ):
            excused = True
            report("KNOWN: fenced with no successor, after a pause (S4)", event)
        elif "queued again enough" in event["text"] and all(harmed(node, START, time) for node in both):
            excused = True
            stuck.add(spec["name"])
            report("KNOWN: a sender cannot flush after both ends lost state (S6)", event)
        elif code in ("PeerRestartedError", "AbortedError") and spec["kind"] == "ephemeral":
            # A sender that has failed goes on saying so for a second, also to a receiver that opens meanwhile.
            excused = (
                outage > timeout - 1
                or "says: no receiver" in event["text"]
                or any(opened - timeout <= end <= time + 0.1 for _, end in openings[other[role]].values())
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


def may_replay(event):
    began = by_stream[event["stream"]][0]["t"]
    return spec_of(event["stream"])[0]["resumes"] != "state" or harmed(event["node"], began, event["t"])


by_stream = defaultdict(list)
for event in events:
    if "stream" in event:
        by_stream[event["stream"]].append(event)
for name, record in by_stream.items():
    (check_ephemeral if spec_of(name)[0]["kind"] == "ephemeral" else check_durable)(name, record)
    check_failures(name, record)
moving = {
    event["stream"].split(".")[0]
    for event in events
    if event["t"] > END - 6 and (event["e"] == "recv" or event["e"] == "send" and may_replay(event))
}
for name in SPECS.keys() - moving - stuck:
    report("HANG: a stream carries nothing long after the last fault (B2, S9)", {"t": END, **SPECS[name]})


def expected(job, attempt, step, size):
    """Each rank's outputs, by the definitions of the operations."""
    plan = workload.call(job, attempt, step, PLAN["jobs"][job], size)
    kind, root, ranks = plan["kind"], plan["root"], range(size)
    own = [workload.values(plan, job, attempt, step, rank) for rank in ranks]
    block = lambda source, target: workload.values(plan, job, attempt, step, source, target)
    reduced = functools.partial(workload.reduced, plan)
    outputs = {
        "barrier": lambda rank: [],
        "broadcast": lambda rank: [own[root]],
        "all_reduce": lambda rank: [reduced(own)],
        "reduce": lambda rank: [reduced(own) if rank == root else own[rank]],
        "reduce_scatter": lambda rank: [reduced([block(source, rank) for source in ranks])],
        "all_gather": lambda rank: own,
        "gather": lambda rank: own if rank == root else [],
        "scatter": lambda rank: [block(root, rank)],
        "all_to_all": lambda rank: [block(source, rank) for source in ranks],
        "shift": lambda rank: [own[(rank - root % (size - 1) - 1) % size]],
        "any_source": lambda rank: own[:root] + own[root + 1 :] if rank == root else [],
    }[kind]
    if kind in ("broadcast", "all_reduce", "all_gather"):
        return plan, [workload.checksums(plan, outputs(0))] * size
    return plan, [workload.checksums(plan, outputs(rank)) for rank in ranks]


def check_result(event, plan, answers):
    what = plan["kind"] + (f" by {plan['reduction']}" if plan["reduction"] else "")
    if event["crcs"] != answers[event["rank"]]:
        report(f"WRONG: the {event['e']} of {what} (G1, G3, G4, G6, M4)", event, str(plan))
    if "bits" in event and plan.setdefault("bits", event["bits"]) != event["bits"]:
        report("WRONG: all_reduce left different bits on two ranks (G4)", event, str(plan))


by_attempt = defaultdict(list)
for event in events:
    if "job" in event:
        by_attempt[event["job"], event["attempt"]].append(event)
for (name, attempt), record in by_attempt.items():
    job = PLAN["jobs"][name]
    size = len(job["hosts"])
    nodes = job["nodes"]
    called, answers, joined, ended = Counter(), {}, {}, {}
    for event in record:
        if event["e"] == "join":
            joined[event["rank"]] = event["t"]
        elif event["e"] == "call":
            called[event["step"]] += 1
        elif event["e"] == "result":
            step = event["step"]
            if step not in answers:
                answers[step] = expected(name, attempt, step, size)
            check_result(event, *answers[step])
            if answers[step][0]["kind"] == "barrier" and called[step] < size:
                report("WRONG: a barrier ended before all had called it (G3)", event)
            totals["collective results"] += 1
        elif event["e"] in ("error", "success"):
            ended[event["rank"]] = event
    totals["collectives"] += len(answers)
    totals["groups"] += 1
    began = record[0]["t"]
    kills = sorted(
        begin
        for rank in joined
        for begin, _ in down[nodes[rank]]
        if joined[rank] - 0.05 <= begin <= ended.get(rank, {"t": END})["t"] + 2
    )
    errors = [event for event in ended.values() if event["e"] == "error"]
    for event in errors:
        totals[f"group errors: {event['code']}"] += 1
    if errors:
        first = min(errors, key=lambda event: event["t"])
        outage = longest_outage(troubles(nodes, BLOCKING), began, first["t"], gap=1)
        if not (kills and kills[0] <= first["t"]) and outage < PLAN["silence"] - 1:
            report(
                f"FAILS: a group failed with {first['code']} and no fault that explains it (G7, G9)",
                first,
                f"outage {outage:.1f} s",
            )
    for rank, since in joined.items():
        last = ended.get(
            rank, {"t": min([begin for begin, _ in down[nodes[rank]] if begin > since - 0.05] + [END]), "rank": rank}
        )
        cause = min([event["t"] for event in errors] + kills + [NEVER])
        own_pauses = paused[nodes[rank]] + [[START, since]]
        waited = last["t"] - max([cause] + [end for begin, end in own_pauses if begin < last["t"]])
        if (
            waited > PLAN["silence"] + 1 + SLACK and not answers
        ):  # A rank that has never heard the others waits its timeout.
            totals["ranks left waiting to join"] += 1
            stuck.add(name)
        elif waited > PLAN["silence"] + 1 + SLACK:
            report(
                "LATE: a rank outlasted `silence` after a death or failure (G8, G9)",
                {**last, "job": name, "attempt": attempt},
                f"{waited:.1f} s",
            )
        others = [span for span in troubles(nodes) if span[0] not in kills]
        if kills and last.get("e") == "error" and not overlaps(others, began - 0.1, last["t"]):
            totals["deaths that were timed"] += 1
            if last["t"] - kills[0] > 2 + SLACK and answers:
                report("LATE: a death took over 2 s to show (G9)", last, f"{last['t'] - kills[0]:.1f} s")
working = {job_of(event) for event in events if event["e"] in STEPS and event["t"] > END - 6}
for name in PLAN["jobs"].keys() - stuck - working:
    report("HANG: a job does nothing long after the last fault", {"t": END, "job": name})


def death_of(event):
    """When the process that recorded this was killed."""
    return min([begin for begin, _ in down[event["node"]] if begin > event["t"] - 0.02] + [NEVER])


def check_elastic(name, round, record):
    job, silence = PLAN["jobs"][name], PLAN["silence"]
    nodes = job["nodes"]
    generations, latest, effects, succeeded, weights = defaultdict(dict), {}, defaultdict(dict), {}, {}
    errors, asked, answers, lineages, has_run = defaultdict(list), {}, {}, {}, set()
    kills = [begin for node in nodes for begin, _ in down[node][1:]]
    outs = [event["t"] for event in record if event["e"] == "out"]
    provoked = {event["generation"]: event for event in record if event["e"] == "provoke"}

    def own_troubles(node):
        faults = [
            each
            for each in network_faults(job["hosts"], BLOCKING)
            if host_of[node] == each["a"]
            or each["kind"] == "nic"
            or host_of[node] == each["b"]
            and each["kind"] in BETWEEN_TWO
        ]
        return paused[node] + late[node] + [[each["began"], each["repaired"]] for each in faults]

    for event in record:
        kind, number, pid = event["e"], event.get("generation"), event["pid"]
        if kind == "generation":
            members, previous = generations[number], event["previous"]
            first = next(iter(members.values()), event)
            if members.setdefault(event["rank"], event) is not event or event["size"] != first["size"]:
                report("WRONG: two lists for one generation (M1, M2)", event, str(first))
            elif pid in latest and lineages.setdefault((latest[pid]["generation"], number), previous) != previous:
                report("WRONG: ranks that made the same change differ in previous_ranks (M1)", event)
            survivors = [each for each in previous if each is not None]
            if previous[: len(survivors)] != sorted(set(survivors)):
                report("WRONG: survivors are out of order (M1)", event)
            last = latest.get(pid)
            if last and (
                last["generation"] >= number
                or last["generation"] == number - 1
                and previous[event["rank"]] != last["rank"]
            ):
                report("WRONG: a survivor's previous rank (M1)", event, str(last))
            states = {tuple(each["state"]) for each in members.values() if each.get("state")}
            if len(states) > 1:
                report("WRONG: survivors have applied different steps (M4, M5)", event, str(states))
            latest[pid] = event
            totals["generations"] += len(members) == 1
            totals["memberships"] += 1
        if kind in ("generation", "out") and pid in asked:
            since = asked.pop(pid)
            calm_since = max(
                [since["t"]] + [min(end, event["t"]) for begin, end in troubles(nodes, BLOCKING) if begin < event["t"]]
            )
            totals["changes that were timed"] += 1
            if event["t"] - calm_since > silence + 3:
                report(
                    "LATE: a change outlasted `silence` after the last fault (M3)",
                    event,
                    f"{event['t'] - since['t']:.1f} s after {since['e']}",
                )
        if kind == "provoke" and event["how"] == "leave":
            del latest[pid]
        if kind in ("error", "grow"):
            asked[pid] = event
        if kind == "error":
            errors[number].append(event)
            totals[f"elastic errors: {event['code']}"] += 1
        elif kind == "out":
            last = latest.pop(pid, None)
            totals[f"{'members' if event['was_member'] else 'applicants'} put out: {event['code']}"] += 1
            began = errors[last["generation"]][0]["t"] if last and errors[last["generation"]] else event["t"]
            own = own_troubles(event["node"])
            cause = provoked.get(last["generation"], {}) if last else {}
            is_meant = is_stale(event) or not last or cause.get("how") == "exclude" and cause["culprit"] == last["rank"]
            is_exclusion = "Excluded" in event["code"]
            outage = longest_outage(
                own if is_exclusion else troubles(nodes, BLOCKING), began - silence - 1, event["t"], gap=1
            )
            if event["was_member"] and outage < silence - 1 and not is_meant:
                report(
                    f"FAILS: a member was put out with {event['code']} and no fault that explains it (M2, M3)",
                    event,
                    f"outage {outage:.1f} s",
                )
        elif kind == "weights":
            has_run.add(number)
            totals["weights that were compared"] += 1
            if weights.setdefault((number, event["step"]), event["crc"]) != event["crc"]:
                report("WRONG: the ranks' weights differ (M5, P1)", event)
        elif kind in ("result", "effect"):
            key = number, event["step"], event["size"]
            if key not in answers:
                answers[key] = expected(name, (round, number), event["step"], event["size"])
            if answers[key][0]["kind"] == "shift" and kind == "effect":
                continue
            if event.get("took", True):
                check_result(event, *answers[key])
            if kind == "result":
                has_run.add(number)
                succeeded[key] = event
                totals["collective results"] += 1
            else:
                effects[key][event["took"]] = event
                totals[f"took_effect {event['took']}"] += 1
    for key, seen in effects.items():
        if len(seen) > 1 or False in seen and key in succeeded:
            report(
                "WRONG: ranks disagree on whether a collective took effect (M4)",
                seen[False],
                str(succeeded.get(key, seen.get(True))),
            )
    for number, failures in errors.items():
        if not failures or not generations[number]:
            continue
        first, members = failures[0], list(generations[number].values())
        began, death = members[0]["t"], min(map(death_of, members))
        is_whole = len(members) == first["size"]
        present = [each["node"] for each in members] if is_whole else nodes
        outage = longest_outage(troubles(present, BLOCKING), first["t"] - silence - 2, first["t"], gap=1)
        if (
            not (
                death <= first["t"]
                or not is_whole
                and any(began - silence - 3 < each <= first["t"] for each in kills + outs)
            )
            and outage < silence - 1
            and number not in provoked
        ):
            report(
                f"FAILS: a generation failed with {first['code']} and no fault that explains it (G9, I1)",
                first,
                f"outage {outage:.1f} s",
            )
        for event in failures:
            if event["code"] == "ExcludedError" and event["rank"] not in event["failed"]:
                report("BLAME: a rank got another's exclusion (M2)", event)
            if event["code"] == "PeerSilentError" and not event["failed"]:
                report("BLAME: failed_ranks is empty after a loss (G8)", event)
            is_healthy = lambda member: (
                death_of(member) > event["t"]
                and silence - 1 > longest_outage(own_troubles(member["node"]), began - silence, event["t"], gap=1)
            )
            blamed = filter(None, map(generations[number].get, event.get("failed", [])))
            if event["code"].startswith("Peer") and is_healthy(event) and any(map(is_healthy, blamed)):
                report("BLAME: failed_ranks names a healthy rank (G8)", event)
            others = [span for span in troubles(present, BLOCKING) if span[0] not in kills]
            is_claim = event["code"] == "PeerRestartedError" and death in failovers  # That process is only frozen.
            if (
                death < event["t"]
                and not is_claim
                and number in has_run
                and not overlaps(others, death - 1.5, event["t"])
            ):
                totals["deaths that were timed"] += 1
                if event["t"] - death > 2 + SLACK:
                    report("LATE: a death took over 2 s to show (G9, I3, M3)", event, f"{event['t'] - death:.1f} s")


def check_ring(name, attempt, record):
    size = len(PLAN["jobs"][name]["hosts"])
    nodes = [f"nccl-{name}-{rank}" for rank in range(size)]
    posted, got, ended, connected = Counter(), Counter(), {}, {}
    for event in record:
        kind, rank = event["e"], event["rank"]
        if kind == "post":
            posted[rank, event["channel"]] = event["n"] + 1
        elif kind == "sent" and event["n"] >= posted[(rank + 1) % size, event["channel"]]:
            report("LOSS: a send was done before its receive was posted (X6)", event)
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


def check_threads(event):
    nodes = PLAN["jobs"][event["threaded"]]["nodes"]
    size = len(nodes)
    if event["e"] in ("sum", "message"):
        sources = range(size) if event["e"] == "sum" else [(event["rank"] - 1) % size]
        totals["results of threads"] += 1
        if event["value"] != sum(event["step"] + source for source in sources):
            report(f"WRONG: a {event['e']} beside another thread's calls (G1, P1)", event)
    elif event["e"] == "error" and not overlaps(
        troubles(nodes, BLOCKING), event["t"] - PLAN["group_timeout"] - 1, event["t"]
    ):
        report("FAILS: a job with two threads failed with no fault that explains it (G1)", event)


for event in events:
    if "threaded" in event:
        check_threads(event)
by_round, by_ring = defaultdict(list), defaultdict(list)
for event in events:
    if "elastic" in event:
        by_round[event["elastic"], event["round"]].append(event)
    if "ring" in event:
        by_ring[event["ring"], event["attempt"]].append(event)
for key, record in by_round.items():
    check_elastic(*key, record)
for key, record in by_ring.items():
    check_ring(*key, record)

# A job whose hosts all have two NICs goes on when one fails, and so does any job on a path that only loses packets.
for name, job in PLAN["jobs"].items():
    nodes = job["nodes"]
    steps = [event for event in events if event["e"] in STEPS and job_of(event) == name]
    blocking = [[begin, end + PLAN["silence"] + 3] for begin, end in troubles(nodes, BLOCKING)]
    for before, after in zip(steps, steps[1:], strict=False):
        if after["t"] - before["t"] > 3 + 2 ** job["largest"] / 5e6 and not overlaps(blocking, before["t"], after["t"]):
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


by_file = defaultdict(list)
for event in events:
    if "transfer" in event:
        by_file[event["transfer"], event["round"]].append(event)
for (name, _), record in by_file.items():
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
for name in PLAN["transfers"].keys() - {
    event["transfer"] for event in events if event["e"] == "ended" and event["t"] > CALM and event["status"] == 0
}:
    report("HANG: a transfer does not end long after the last fault (F2)", {"t": END, "transfer": name})

print("; ".join(f"{name} {count:,}" for name, count in sorted(totals.items())))
(args.folder / "totals.json").write_text(json.dumps(totals)) if not args.plant else None
for what, cases in sorted(broken.items()):
    print(f"{len(cases)} x {what}", *cases[: args.show], sep="\n    ")
print(f"kinds of broken promise: {len(broken)}")
sys.exit(bool(broken))
