"""Groups and DDP jobs that shrink and grow."""

from collections import defaultdict

from checks.faults import (
    BETWEEN_TWO,
    BLOCKING,
    death_of,
    down,
    host_of,
    late,
    longest_outage,
    network_faults,
    overlaps,
    paused,
    troubles,
)
from checks.groups import check_result, expected
from checks.record import PLAN, SLACK, failovers, grouped, is_stale, report, totals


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


def check():
    for key, record in grouped("elastic", "round").items():
        check_elastic(*key, record)
