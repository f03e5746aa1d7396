"""A rank of a group that runs every collective, and may shrink and grow."""

import os
import random
import threading
import time
import zlib

import numpy as np
import taketurns as tt
import workload
from nodes.common import ADDRESS, KEY, NODE, PLAN, Membership, attempts, record, watch


def start_call(group, plan, names, step):
    """Returns the operations of one step, and a function that gives its outputs."""
    rank, size, kind, root = group.rank, group.size, plan["kind"], plan["root"]
    own = workload.values(plan, *names, rank)
    blocks = lambda: [workload.values(plan, *names, rank, peer) for peer in range(size)]
    empty = lambda count: [np.full(plan["count"], 77, own.dtype) for _ in range(count)]
    typed = {"dtype": "bfloat16"} if plan["type"] == "bfloat16" else {}
    if kind == "barrier":
        return [group.barrier(wait=False)], lambda: []
    if kind == "broadcast":
        return [group.broadcast(own, root, wait=False)], lambda: [own]
    if kind == "all_reduce":
        return [group.all_reduce(own, plan["reduction"], wait=False, **typed)], lambda: [own]
    if kind == "reduce":
        return [group.reduce(own, root, plan["reduction"], wait=False, **typed)], lambda: [own]
    if kind in ("reduce_scatter", "scatter", "shift"):
        out = empty(1)
        if kind == "reduce_scatter":
            return [group.reduce_scatter(blocks(), out[0], plan["reduction"], wait=False, **typed)], lambda: out
        if kind == "scatter":
            return [group.scatter(blocks() if rank == root else None, out[0], root, wait=False)], lambda: out
        distance = root % (size - 1) + 1
        return [
            group.send(own, (rank + distance) % size, 0, wait=False),
            group.receive(out[0], (rank - distance) % size, 0, wait=False),
        ], lambda: out
    out = empty(size if kind in ("all_gather", "all_to_all") or rank == root else 0)
    if kind == "all_gather":
        return [group.all_gather(own, out, wait=False)], lambda: out
    if kind == "gather":
        return [group.gather(own, out or None, root, wait=False)], lambda: out
    if kind == "all_to_all":
        return [group.all_to_all(blocks(), out, wait=False)], lambda: out
    if rank != root:
        return [group.send(own, root, step + 1, wait=False)], lambda: []
    receives = [group.receive(block, None, step + 1, wait=False) for block in out[1:]]
    return receives, lambda: [out[1 + index] for index in np.argsort([receive.source for receive in receives])]


def start_step(group, plan, names, step):
    """Returns the step, its operations, and a function that gives what is recorded of its outputs."""
    operations, outputs = start_call(group, plan, names, step)

    def summary():
        found = {"crcs": workload.checksums(plan, outputs())}
        if (plan["kind"], plan["reduction"]) == ("all_reduce", "average"):
            found["bits"] = zlib.crc32(outputs()[0])
        return found

    return step, operations, summary


def group_endpoint(job, rank):
    listen = f"0.0.0.0:{job['members'][rank].split(':')[-1]}" if "," in job["members"][rank] else job["members"][rank]
    if ADDRESS:
        listen = f"{ADDRESS}:{listen.split(':')[-1]}"
    endpoint = tt.GroupEndpoint(KEY, listen, shards=job["shards"][rank], **job["settings"])
    threading.Thread(target=watch, args=(endpoint.events,), daemon=True).start()
    record("started")
    return endpoint


def run_generation(group, job, membership):
    """Runs collectives until the group changes. Returns the next one, or None if this rank leaves."""
    name, era = membership.name, (membership.round, group.generation)
    note = lambda event, **fields: membership.note(event, generation=era[1], rank=rank, size=size, **fields)
    rank, size, step, following = group.rank, group.size, 0, None
    note("generation", previous=group.previous_ranks, collectives=group.previous_collectives)
    last_step, how, culprit = workload.provocation(name, era, job, size)
    while following is None:
        pending = []
        while True:
            plan = workload.call(name, era, step, job, size)
            note("call", step=step)
            pending.append(start_step(group, plan, (name, era, step), step))
            step += 1
            if plan["waits"]:
                break
        waiting = np.array([group.newcomers_waiting], np.int64)
        count = group.all_reduce(waiting, wait=False)
        if step > last_step and how != "exclude" and rank == culprit:
            time.sleep(random.choice([0, 0.001, 0.01, 0.1]) * random.random())
            note("provoke", how=how, culprit=culprit)
            if how == "leave":
                return None
            group.abort("for the test")
        try:
            for done, operations, summary in pending:
                for operation in operations:
                    operation.wait()
                note("result", step=done, **summary())
            count.wait()
        except tt.Error as error:
            note("error", code=type(error).__name__, text=str(error), failed=error.failed_ranks)
            following = group.shrink()
            break
        if step > last_step and how == "exclude":
            note("provoke", how=how, culprit=culprit)
            following = group.shrink([culprit] * (rank != culprit))
        elif waiting[0]:
            note("grow", newcomers=int(waiting[0]))
            following = group.grow(1, patience=0.5)
        time.sleep(random.expovariate(1 / 0.01))
    for done, operations, summary in pending:
        if len(operations) == 1:
            note("effect", step=done, took=operations[0].took_effect, **summary())
    return following


def run_member(name, rank):
    job = PLAN["jobs"][name]
    membership, endpoint = Membership(name, rank), group_endpoint(job, rank)
    start_subgroups(endpoint, name)
    options = {"name": f"{name}.{membership.round}", "timeout": PLAN["group_timeout"], "silence": PLAN["silence"]}
    group = tt.Group(endpoint, rank, job["members"], **options) if membership.is_founder else None
    while True:
        try:
            if group is None:
                membership.note("apply")
                group = tt.Group.join(endpoint, job["members"][:rank] + job["members"][rank + 1 :], **options)
                membership.set(True)
            while group is not None:
                with group:
                    group = run_generation(group, job, membership)
        except tt.Error as error:
            membership.note("out", code=type(error).__name__, text=str(error), was_member=group is not None)
        membership.set(False)
        group = None
        time.sleep(0.3)


def run_rank(name, rank):
    """Each subgroup has a thread of its own, on the job's endpoint."""
    endpoint = group_endpoint(PLAN["jobs"][name], rank)
    start_subgroups(endpoint, name)
    run_groups(endpoint, name, rank)


def start_subgroups(endpoint, name):
    for other, job in PLAN["jobs"].items():
        if other != name and NODE in job["nodes"]:
            threading.Thread(target=run_groups, args=(endpoint, other, job["nodes"].index(NODE)), daemon=True).start()


def run_groups(endpoint, name, rank):
    job = PLAN["jobs"][name]
    for attempt in attempts(name, rank):
        note = lambda event, **fields: record(event, job=name, attempt=attempt, rank=rank, **fields)
        note("join")
        identity = {"name": name, "generation": attempt} if PLAN["one_name"] else {"name": f"{name}.{attempt}"}
        with tt.Group(
            endpoint, rank, job["members"], **identity, timeout=PLAN["group_timeout"], silence=PLAN["silence"]
        ) as group:
            try:
                pending, steps = (
                    [],
                    random.Random(repr((name, attempt))).randrange(1, 12 if PLAN["quick_exit"] else 150),
                )
                for step in range(steps):
                    plan = workload.call(name, attempt, step, job)
                    note("call", step=step)
                    pending.append(start_step(group, plan, (name, attempt, step), step))
                    if plan["waits"] or step == steps - 1:
                        random.shuffle(pending)
                        for done, operations, summary in pending:
                            for operation in operations:
                                operation.wait()
                            note("result", step=done, **summary())
                        pending = []
                        time.sleep(random.expovariate(1 / 0.03) * (step < steps - 1))
                note("success")
                if PLAN["quick_exit"] and random.random() < 0.7:
                    os._exit(0)
            except tt.Error as error:
                note("error", code=type(error).__name__, text=str(error))
        note("left")
