"""Groups that do not change: results, errors and how soon a death shows."""

import functools
from collections import Counter

import workload
from checks.faults import BLOCKING, down, longest_outage, overlaps, paused, troubles
from checks.record import END, NEVER, PLAN, SLACK, START, events, grouped, report, stuck, totals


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


def check_attempt(name, attempt, record):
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
        is_unheard = not answers and waited < PLAN["group_timeout"] + 1 + SLACK
        if waited > PLAN["silence"] + 1 + SLACK and is_unheard:  # A rank that has heard nobody waits its timeout.
            totals["ranks left waiting to join"] += 1
            stuck.update([name] * (last["t"] > END - 8))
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


def check():
    for key, record in grouped("job", "attempt").items():
        check_attempt(*key, record)
    for event in events:
        if "threaded" in event:
            check_threads(event)
