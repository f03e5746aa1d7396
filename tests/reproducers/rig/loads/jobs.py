"""The ranks of groups, PyTorch jobs and NCCL rings."""

import signal
import time

from loads.cluster import (
    add_node,
    address,
    after,
    dice,
    hold,
    is_round_over,
    nodes,
    plan,
    public,
    record,
    rounds,
    set_round,
    settings,
)
from loads.options import args

SIZES = {"rank": [2, 3, 4, 5, 6, 8], "member": [3, 4, 5, 6, 7], "torch": [3, 4], "nccl": [2, 3, 4], "threads": [2, 3]}
duplicated = set()


def add():
    for index, kind in enumerate(
        ["rank"] * args.jobs
        + ["member"] * args.elastic
        + ["torch"] * args.torch
        + ["nccl"] * args.nccl
        + ["threads"] * args.threads
    ):
        size = args.group_size or dice.choice(SIZES[kind])
        places = [dice.choice(public) for _ in range(size)]
        if placements := args.placements.split():
            places = [int(host, 36) for host in placements[index % len(placements)]]
        names, rates = [f"{kind}-j{index}-{rank}" for rank in range(len(places))], args.nic_rates.split()
        job = plan["jobs"][f"j{index}"] = {
            "kind": kind,
            "hosts": places,
            "nodes": names,
            "members": [address(place, 8000 + 50 * index + rank, names[rank]) for rank, place in enumerate(places)],
            "settings": settings() | {"nic_bits_per_second": float(rates[index % len(rates)]) * 1e9},
            "shards": [int(dice.choice(args.shards.split())) for _ in places],
            "any_source": kind == "rank",
            "largest": args.largest,
            "calls": args.calls.split(),
            "churn": args.churn,
        }
        for rank, host in enumerate(places):
            add_node(host, kind, f"j{index}", rank)
        for number in range(args.subgroups if kind in ("rank", "member") else 0):
            ranks = dice.sample(range(len(places)), dice.randint(2, max(2, len(places) - 1)))
            own = {key: [job[key][rank] for rank in ranks] for key in ("hosts", "nodes", "members")}
            plan["jobs"][f"j{index}s{number}"] = job | own | {"kind": "rank", "is_subgroup": True}
    for name in plan["jobs"]:
        set_round(name, 0)


def advance(done):
    for name, job in plan["jobs"].items():
        ranks = range(len(job["hosts"]))
        if job["kind"] in ("member", "torch"):
            # Such a job starts afresh only once no live process is a member.
            members = [nodes[each].process for each in job["nodes"]]
            began = all(f"{name}.{rounds[name]}.began{rank}" in done for rank in ranks)
            if began and name not in duplicated and not any(each and f"member.{each.pid}" in done for each in members):
                set_round(name, rounds[name] + 1)
        elif is_round_over(name, ranks, done):
            set_round(name, rounds[name] + 1)


def duplicate(name):
    """A founder freezes, and is started again elsewhere. The others go on and end, and only then does it wake."""
    members = [nodes[each] for each in plan["jobs"][name]["nodes"]]
    victim = dice.choice(members)

    def replace():
        if any(each.busy or not each.process for each in members):
            return duplicated.remove(name)
        old, began = victim.process, time.monotonic()
        old.send_signal(signal.SIGSTOP)
        record("failover", kind="duplicate", node=victim.name, pid=old.pid, began=began)
        victim.move()
        victim.env["CLAIMS"] = "1"
        victim.start()
        del victim.env["CLAIMS"]
        after(4, lambda: end(old))

    def end(old):
        for each in members:
            each.kill()
        hold(members, args.silence + 2, lambda _: None)
        after(0.5, lambda: (record("wake", node=victim.name, pid=old.pid), old.send_signal(signal.SIGCONT)))
        after(args.silence + 2, lambda: (old.kill(), old.wait(), duplicated.remove(name)))

    duplicated.add(name)
    set_round(name, rounds[name] + 1)  # Only the first generation has a list that a second process can be given.
    after(3, replace)
