"""A member that runs seeded collectives, shrinks when they fail, grows when asked, and joins again when it is out.

The rig gives it an order by making the file PROCESS.ORDER. They are abort, leave, hang, exclude, wait and go.
"""

import json
import math
import os
import random
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
import taketurns
from generation_record import factor, show_progress
from rig import note, wait_for

if "TAKETURNS_LIBRARY" in os.environ:
    from c_changing_group import Group
    from c_interface import GroupEndpoint, Key
else:
    from taketurns import Group, GroupEndpoint, Key

NAMES = ["all_reduce"] * 3 + ["reduce", "broadcast", "all_gather", "gather", "scatter", "reduce_scatter", "all_to_all"]
NAMES += ["barrier"]
MOVES = {"broadcast", "all_gather", "gather", "scatter", "all_to_all"}

plan: dict[str, Any] = json.loads(sys.argv[1])
folder, process, anchor = Path(plan["folder"]), plan["process"], plan["anchor"]
ramp = np.arange(1, plan["elements"] + 1, dtype=np.uint64)


def place(group: Group) -> dict[str, int]:
    return {"generation": group.generation, "rank": group.rank, "size": group.size}


def is_ordered(order: str) -> bool:
    if found := (file := folder / f"{process}.{order}").exists():
        file.unlink()
    return found


class Call:
    def __init__(self, group: Group, index: int, name: str | None = None) -> None:
        draw = random.Random(f"{plan['seed']} {group.generation} {index}")
        name, root = name or draw.choice(NAMES), draw.randrange(group.size)
        self.pattern = ramp[: int(len(ramp) ** draw.choice([1, draw.random()]))]
        factors = [factor(group.generation, index, group.rank, part) for part in range(group.size)]
        inputs = np.outer(np.array(factors, np.uint64), self.pattern)
        outputs = np.zeros_like(inputs)
        is_root = root == group.rank
        self.waiting = np.array([group.newcomers_waiting], np.uint64)
        method, arguments, self.results = {
            "all_reduce": (group.all_reduce, [inputs[0]], inputs[:1]),
            "reduce": (group.reduce, [inputs[0], root], inputs[:1] if is_root else []),
            "broadcast": (group.broadcast, [inputs[0], root], inputs[:1]),
            "all_gather": (group.all_gather, [inputs[0], outputs], outputs),
            "gather": (group.gather, [inputs[0], outputs, root], outputs if is_root else []),
            "scatter": (group.scatter, [inputs, outputs[0], root], outputs[:1]),
            "reduce_scatter": (group.reduce_scatter, [inputs, outputs[0]], outputs[:1]),
            "all_to_all": (group.all_to_all, [inputs, outputs], outputs),
            "barrier": (group.barrier, [], []),
            "count newcomers": (group.all_reduce, [self.waiting], []),
        }[name]
        self.facts = {"name": name, "index": index, "root": root, "elements": len(self.pattern), **place(group)}
        self.error: str | None = None
        if name in MOVES and "TAKETURNS_LIBRARY" not in os.environ:  # C states no type.
            arguments = [each.data.cast("c") if isinstance(each, np.ndarray) else each for each in arguments]
        self.operation = method(*arguments, wait=False)

    def wait(self) -> bool:
        try:
            self.operation.wait()
        except taketurns.Error as error:
            self.error = repr(error)
        self.note(None if self.error else True)
        return not self.error

    def note(self, took_effect: bool | None) -> None:
        result = [int(each[0]) if (each == self.pattern * each[0]).all() else None for each in self.results]
        note("call", took_effect=took_effect, result=result, error=self.error, **self.facts)


def next_generation(group: Group) -> Group | None:
    index, following = 0, None
    while following is None:
        if is_ordered("hang"):
            time.sleep(2 * plan["options"]["timeout"] + 1)
        calls = [Call(group, index + offset) for offset in range(plan["depth"])]
        calls.append(Call(group, index + len(calls), "count newcomers"))
        index += len(calls)
        if is_ordered("leave"):
            group.close()
            return None
        excluded = [(group.rank + 1) % group.size or int(anchor == 0)] * is_ordered("exclude")
        if excluded or is_ordered("abort"):
            group.abort("it was told to")
        if False in [call.wait() for call in calls]:
            if is_ordered("wait"):
                wait_for(lambda: is_ordered("go"), math.inf)
            following = group.shrink(excluded)
            break
        show_progress(folder, process, place(group))
        if newcomers := int(calls[-1].waiting[0]):
            (folder / "growing").touch()
            following = group.grow(min(newcomers, 8), patience=0.2)
        time.sleep(0.002)
    for call in calls:
        call.note(call.operation.took_effect)
    return following


def take_part(group: Group | None) -> None:
    last = None
    while group is not None:
        change = {"previous_ranks": group.previous_ranks, "previous_collectives": group.previous_collectives}
        note("generation", last=last, process=process, anchor=anchor, **change, **place(group))
        last = group.generation
        with group:
            group = next_generation(group)


def main() -> None:
    founders, options = plan["founders"], plan["options"]
    endpoint = GroupEndpoint(Key.from_file(plan["key"]), plan["address"], lanes=plan["lanes"], mtu=1500)
    group = Group(endpoint, process, founders, anchor=anchor, **options) if process < len(founders) else None
    while True:
        try:
            take_part(group or Group.join(endpoint, plan["others"], **options))
        except taketurns.Error as error:
            note("out", process=process, anchor=anchor, error=type(error).__name__, text=str(error))
        group = None
        time.sleep(0.3)


main()
