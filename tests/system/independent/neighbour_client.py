"""A rank that computes and all-reduces by turns, times each burst, and goes on through changes of its group."""

import contextlib
import json
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np
import taketurns
from rig import note, wait_for

plan: dict[str, Any] = json.loads(sys.argv[1])
members, options = plan["members"], {"silence": 2, "timeout": 60}


def train(group: taketurns.Group) -> None:
    gradients = np.empty(plan["bytes"] // 4, np.int32)
    while True:
        time.sleep(plan["compute"])
        gradients[0], gradients[1:] = group.newcomers_waiting, 1
        began = time.monotonic()
        try:
            group.all_reduce(gradients)
        except taketurns.Error:
            with group:
                group = group.shrink()
            continue
        right = bool((gradients[1:] == group.size).all())
        note("burst", job=plan["job"], seat=plan["seat"], size=group.size, began=began, right=right)
        if gradients[0]:
            with group:
                group = group.grow()


def main() -> None:
    endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file(plan["key"]), members[plan["seat"]], **plan["settings"])
    group = None
    if plan["is_founder"]:
        group = taketurns.Group(endpoint, plan["seat"], members, **options)
        group.barrier()
        note("ready")
        wait_for(Path(plan["go"]).exists, 60)
    while True:
        with contextlib.suppress(taketurns.ExcludedError, taketurns.NoQuorumError):
            train(group or taketurns.Group.join(endpoint, members[-1], **options))
        group = None


main()
