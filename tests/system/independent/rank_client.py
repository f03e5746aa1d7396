"""One rank, which runs seeded collectives until one fails, and reports whether each result was right."""

import itertools
import json
import os
import random
import sys
import zlib
from array import array
from typing import Any

import content
import taketurns
from interface import api
from rig import note

plan: dict[str, Any] = json.loads(sys.argv[1])
rank, ranks = plan["rank"], len(plan["members"])
pool = content.pool(plan["seed"]).translate(bytes(range(8)) * 32 if ranks > 8 else bytes(range(32)) * 8)  # No carries.


def total(parts: list[bytes]) -> bytes:
    return sum(int.from_bytes(part, "little") for part in parts).to_bytes(len(parts[0]), "little")


def repeat_a_sum(group: taketurns.Group, size: int) -> None:
    """Its bits depend on the order of the additions. The group measures its rate, and may change the plan for that."""
    terms = array("f", [random.Random(f"{rank} {index}").uniform(-1, 1) for index in range(100)]) * (size // 400)
    group.all_reduce(terms, "sum")
    note("bits", size=size, crc=zlib.crc32(terms))


def play(group: taketurns.Group, step: int) -> tuple[str, int, bool]:
    draw = random.Random(f"{plan['seed']}/{step + plan.get('first_step', 0)}")
    block = draw.choice([1, draw.randrange(1, 9000), draw.randrange(1, plan.get("largest", 2 << 20))])
    if plan.get("repeats") and draw.random() < 0.5:
        repeat_a_sum(group, draw.choice(plan["repeats"]))
    inputs = [pool[offset : offset + block * ranks] for offset in draw.sample(range(1 << 20), ranks)]
    my_blocks = [part[rank * block : (rank + 1) * block] for part in inputs]
    data = bytearray(inputs[rank])
    kinds = ["all_reduce", "all_reduce", "broadcast", "all_gather", "all_to_all", "reduce_scatter"]
    kind = draw.choice(kinds + ["send"] * 3 * plan.get("sends", False))
    if kind == "send":
        size = min(len(data), draw.choice([len(data), draw.randrange(1, 300_000)]))
        sending = group.send(inputs[rank][:size], (rank + 1) % ranks, step, wait=False)
        data = bytearray(size)
        group.receive(data, (rank - 1) % ranks, step)
        sending.wait()
        wanted = inputs[rank - 1][:size]
    elif kind == "all_reduce":
        group.all_reduce(data, "sum")
        wanted = total(inputs)
    elif kind == "broadcast":
        group.broadcast(data, step % ranks)
        wanted = inputs[step % ranks]
    elif kind == "all_gather":
        group.all_gather(inputs[rank][:block], data)
        wanted = b"".join(part[:block] for part in inputs)
    elif kind == "all_to_all":
        group.all_to_all(inputs[rank], data)
        wanted = b"".join(my_blocks)
    else:
        data = bytearray(block)
        group.reduce_scatter(inputs[rank], data, "sum")
        wanted = total(my_blocks)
    return kind, len(data), data == wanted


def main() -> None:
    key = api.Key.from_file(plan["key"])
    endpoint = api.GroupEndpoint(key, plan["listens"][rank], lanes=plan["lanes"], mtu=plan["mtu"])
    with api.Group(endpoint, rank, plan["members"], timeout=plan["timeout"], silence=plan["silence"]) as group:
        try:
            for step in itertools.count():
                kind, size, right = play(group, step)
                note("result", rank=rank, step=step, kind=kind, size=size, right=right)
                if step == 0 and plan.get("repeats"):
                    note("sites", warned=any("several sites" in event.message for event in endpoint.events()))
                if step + 1 == plan.get("steps"):
                    os._exit(0)  # With no goodbye.
        except taketurns.Error as error:
            note("failed", rank=rank, error=type(error).__name__, text=str(error))


main()
