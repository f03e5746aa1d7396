"""Processes that hold many streams, and their replacement."""

import shutil
import signal
import time

from loads.cluster import add_node, address, after, dice, duration, is_round_over, pair, plan, record, rounds, set_round
from loads.options import args

replaced = []


def add():
    for index in range(args.streams):
        sender, receiver = pair() if not args.incast else (1 + index % (args.hosts - 1), 0)
        kind = ["durable", "ephemeral", "durable", "seekable"][index % 4]
        profile = dice.choice(args.profiles.split())
        plan["streams"].append(
            {
                "name": f"s{index}",
                "kind": kind,
                "sender": sender,
                "receiver": receiver,
                "profile": profile,
                "to": address(0 if args.one_host else receiver, 7000 + receiver, f"streams-{receiver}"),
                "saves": kind != "ephemeral" and dice.random() < 0.5,
                "resumes": dice.choice(["state", "state", "start", "checkpoint"]) if kind != "ephemeral" else "state",
                "accepts": kind != "ephemeral" and dice.random() < args.accepting,
                "flushes": dice.random() < 0.5,
                "urgent": profile == "tiny" and dice.random() < 0.5,
                "window": dice.choice([0, 4096, 1 << 20, 16 << 20]),
                "queue": dice.choice([None, 1 << 16, 8 << 20]),
                "rests": {"tiny": 0.02, "mixed": 0.08, "large": 0.6}[profile] * dice.choice([0.5, 1, 2]) * args.rests,
            }
        )
    for host in range(args.hosts if args.streams else 0):
        add_node(0 if args.one_host else host, "streams", host)
    for name in durable_names():
        set_round(name, 0)


def durable_names():
    return [spec["name"] for spec in plan["streams"] if spec["kind"] != "ephemeral"]


def advance(done):
    for name in durable_names():
        if is_round_over(name, ["sender", "receiver"], done, args.stream_timeout + 2):
            set_round(name, rounds[name] + 1)


def replace(victim):
    """Freezes a node, and starts a successor from a copy of its disk."""
    old, victim.process, began = victim.process, None, time.monotonic()
    old.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    replaced.append(old)
    victim.successors += 1
    shutil.copytree(victim.disk.rename(victim.disk.with_name(f"{victim.name}.{victim.successors}")), victim.disk)
    if args.named:
        victim.move()
    else:
        victim.env["PORT"] = "0"
    record("failover", node=victim.name, pid=old.pid, began=began)
    after(pause := duration(), lambda: (record("wake", node=victim.name, pid=old.pid), old.send_signal(signal.SIGCONT)))
    after(pause + args.stream_timeout + 2, lambda: (old.kill(), old.wait(), record("retire", node=victim.name)))


def fail_over(free):
    victims = [
        each
        for each in free
        if each.name.startswith("streams")
        and each.started < time.monotonic() - 3
        and (args.named or each.name not in {f"streams-{spec['receiver']}" for spec in plan["streams"]})
    ]
    # If both ends of a stream were replaced at once, the old pair could not know of the new one.
    return victims and all(each.poll() is not None for each in replaced) and replace(dice.choice(victims))
