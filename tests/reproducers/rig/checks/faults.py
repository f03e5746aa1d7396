"""The faults, as intervals. An outer interval covers all the time at which one may have acted."""

from collections import defaultdict

from checks.record import END, NEVER, PLAN, START, events, is_stale, report, totals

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
    if kind == "retire":  # A replaced process may have kept its streams until now.
        late[node].append([time, time + 1.5])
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
    if kind in ("crash", "exit") and event.get("status") != 0:
        report("CRASH: a node ended by itself", event)
    if kind == "unopened" and not (sick[node] and sick[node][-1][1] > time - 2):
        report("FAILS: a healthy state folder cannot be opened (S4)", event)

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


def gaps_between(spans):
    spans = sorted(spans)
    return list(zip([START] + [end for _, end in spans], [begin for begin, _ in spans] + [END], strict=False))


def death_of(event):
    """When the process that recorded this was killed."""
    return min([begin for begin, _ in down[event["node"]] if begin > event["t"] - 0.02] + [NEVER])
