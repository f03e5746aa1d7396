"""One rank, which keeps many collectives in flight and compares them with a model that runs one at a time.

An operand is either a slice of one arena, where ranks overlap their operands differently, or a buffer of its own. That
is compared and locked as soon as its operation is done, whether it succeeded or not. On SIGUSR1 the rank aborts its
group, and after any abort it goes on with another.
"""

import contextlib
import dataclasses
import itertools
import json
import os
import random
import signal
import sys
import threading
import time
import zlib
from collections.abc import Callable
from typing import Any

import content
import numpy as np
import taketurns
from guarded import Guarded
from rig import note

ARENA = 3 << 20  # In elements, as all sizes here are.
REDUCTIONS = {"sum": np.add, "bit_xor": np.bitwise_xor, "max": np.maximum}
KINDS = ["all_reduce"] * 3 + ["reduce", "broadcast", "reduce_scatter", "all_gather", "gather", "scatter", "all_to_all"]

plan: dict[str, Any] = json.loads(sys.argv[1])
rank, ranks = plan["rank"], len(plan["members"])
pool = np.frombuffer(content.pool(plan["seed"]), np.int32)


@dataclasses.dataclass
class Call:
    kind: str
    size: int
    start: Callable[[taketurns.Group], taketurns.Operation]
    buffers: list[Guarded]
    is_right: Callable[[], bool] = lambda: True
    same_everywhere: Callable[[], int] | None = None


class Round:
    """Every rank draws the same round, and models all the ranks."""

    def __init__(self, seed: str) -> None:
        self.draw = draw = random.Random(seed)
        count, self.largest = draw.choice([(12, ARENA // 2), (40, 300_000), (150, 20_000), (1300, 40)])
        self.span = min(ARENA, draw.choice([3, 12]) * self.largest)
        self.own_share = draw.choice([0.1, 0.5, 0.9])
        self.arenas = [self.numbers(self.span) for _ in range(ranks)]
        self.arena = self.arenas[rank].copy()
        self.calls = [self.draw_call(tag) for tag in range(count)]

    def numbers(self, size: int) -> Any:
        offset = self.draw.randrange(len(pool) - size)
        return pool[offset : offset + size].copy()

    def operands(self, sizes: list[int], buffers: list[Guarded], own_share: float) -> tuple[list[list[Any]], list[Any]]:
        """The models of each operand on every rank, and this rank's real ones. Those of one rank do not overlap."""
        models: list[list[Any]] = [[] for _ in sizes]
        real = []
        for each in range(ranks):
            offset = self.draw.randrange(self.span - sum(sizes) + 1)
            for model, size in zip(models, sizes, strict=True):
                own = self.draw.random() < own_share
                model.append(self.numbers(size) if own else self.arenas[each][offset : offset + size])
                if each == rank and own:
                    buffers.append(Guarded(4 * size))
                    real.append(np.frombuffer(buffers[-1].view(), np.int32))
                    real[-1][:] = model[-1]
                elif each == rank:
                    real.append(self.arena[offset : offset + size])
                offset += size
        return models, real

    def draw_call(self, tag: int) -> Call:
        draw = self.draw
        kind = draw.choice([*KINDS, "send", "floats", *["barrier"] * (draw.random() < 0.3)])
        most = self.largest // ranks
        block = max(1, draw.choice([int(most ** draw.random()), draw.randrange(most), min(most, 8192 // ranks + 1)]))
        whole, root, reduction = block * ranks, draw.randrange(ranks), draw.choice(list(REDUCTIONS))
        buffers: list[Guarded] = []
        if kind == "barrier":
            return Call(kind, 0, lambda group: group.barrier(wait=False), [])
        if kind == "floats":
            return self.average(whole)
        sizes = {"reduce_scatter": [whole, block], "scatter": [whole, block], "all_gather": [block, whole]}
        sizes |= {"gather": [block, whole], "all_to_all": [whole, whole], "send": [whole, whole]}
        models, real = self.operands(sizes.get(kind, [whole]), buffers, 1 if kind == "send" else self.own_share)
        inputs, outputs = models[0], models[-1]
        for output, result in zip(outputs, results(kind, inputs, root, reduction), strict=True):
            if result is not None:
                output[:] = result

        def start(group: taketurns.Group) -> Any:
            if kind == "send":
                sending = group.send(real[0], (rank + 1) % ranks, tag, wait=False)
                return Both(sending, group.receive(real[1], (rank - 1) % ranks, tag, wait=False))
            arguments = [*real, *[root] * (kind in ("reduce", "broadcast", "gather", "scatter"))]
            return getattr(group, kind)(*arguments, *[reduction] * ("reduce" in kind), wait=False)

        own = [(mine, model[rank]) for mine, model in zip(real, models, strict=True) if mine.base is not self.arena]
        return Call(kind, 4 * whole, start, buffers, lambda: all(np.array_equal(*pair) for pair in own))

    def average(self, size: int) -> Call:
        inputs = [self.numbers(size).astype(np.float32) / 2**31 for _ in range(ranks)]
        buffer = Guarded(4 * size)
        (data := np.frombuffer(buffer.view(), np.float32))[:] = inputs[rank]
        wanted = sum(inputs) / ranks
        return Call(
            "floats",
            4 * size,
            lambda group: group.all_reduce(data, "average", wait=False),
            [buffer],
            lambda: bool(np.abs(data - wanted).max() < 1e-5),
            lambda: zlib.crc32(data.data),
        )


class Both:
    def __init__(self, *operations: taketurns.Operation) -> None:
        self.operations = operations

    @property
    def done(self) -> bool:
        return all(operation.done for operation in self.operations)

    def wait(self) -> None:
        try:
            self.operations[0].wait()
        finally:
            self.operations[1].wait()


def results(kind: str, inputs: list[Any], root: int, reduction: str) -> list[Any]:
    """Each rank's output, or None where it stays as it is."""
    everyone = range(ranks)
    if "reduce" in kind:
        total = REDUCTIONS[reduction].reduce(inputs, dtype=np.int32)
        if kind == "reduce_scatter":
            return np.split(total, ranks)
        return [total if kind == "all_reduce" or each == root else None for each in everyone]
    if "gather" in kind:
        joined = np.concatenate(inputs)
        return [joined if kind == "all_gather" or each == root else None for each in everyone]
    if kind == "broadcast":
        return [inputs[root].copy()] * ranks
    if kind == "scatter":
        return np.split(inputs[root].copy(), ranks)
    if kind == "send":
        return [inputs[each - 1] for each in everyone]
    return [np.concatenate([np.split(part, ranks)[each] for part in inputs]) for each in everyone]


def play(group: taketurns.Group, seed: str, aborts: bool) -> None:
    played = Round(seed)
    started = []
    for call in played.calls:
        started.append((call, call.start(group)))
        if random.random() < 3 / len(played.calls):  # Ranks make their calls at different times.
            time.sleep(random.uniform(0, 0.01))
    if aborts:
        time.sleep(random.choice([0, 0.001, 0.01]) * random.random())
        group.abort("as planned")
    order = list(range(len(started)))
    if random.random() < 0.5:
        random.shuffle(order)
    failure, wrong, bits, size = None, [], {}, 0
    for index in order:
        call, operation = started[index]
        try:
            operation.wait()
            if call.kind == "barrier" and not all(each.done or c.kind == "send" for c, each in started[:index]):
                wrong.append(f"call {index}, a barrier, ended before an earlier collective")
            if not call.is_right():
                wrong.append(f"call {index}, {call.kind} of {call.size} bytes")
            if call.same_everywhere:
                bits[index] = call.same_everywhere()
            size += call.size
        except taketurns.Error as error:
            failure = failure or error
        for buffer in call.buffers:
            buffer.lock()
    if not failure and not np.array_equal(played.arena, played.arenas[rank]):
        wrong.append("the arena")
    note("result", rank=rank, step=seed, calls=len(order), size=size, right=not wrong, wrong=wrong[:5], bits=bits)
    locked[:] = [played]
    if failure:
        raise failure


locked: list[Round] = []  # The last round's buffers stay mapped, so that a late access cannot hit other memory.


def abort_on_a_signal(groups: list[taketurns.Group]) -> None:
    """A handler would run only after the wait that it is meant to end."""
    signals, announcements = os.pipe()
    os.set_blocking(announcements, False)
    signal.set_wakeup_fd(announcements)
    signal.signal(signal.SIGUSR1, lambda *_: None)

    def serve() -> None:
        while os.read(signals, 1):
            for group in groups:
                with contextlib.suppress(taketurns.CancelledError):  # It has failed and been closed just now.
                    group.abort("as planned")

    threading.Thread(target=serve, daemon=True).start()


def main() -> None:
    key = taketurns.Key.from_file(plan["key"])
    settings = {"mtu": plan["mtu"]} | plan["settings"][rank]
    endpoint = taketurns.GroupEndpoint(key, plan["listens"][rank], **settings)
    limits = {"timeout": plan["timeout"], "silence": plan["silence"]}
    joined: list[taketurns.Group] = []
    abort_on_a_signal(joined)
    for generation in itertools.count():
        with taketurns.Group(endpoint, rank, plan["members"], name=f"g{generation}", **limits) as group:
            try:
                group.barrier()
                joined.append(group)
                for step in itertools.count():
                    seed = f"{plan['seed']}/{plan['trial']}/{generation}/{step}"
                    aborter = random.Random(f"{seed}/abort").randrange(2 * ranks) if plan["aborts"] else None
                    play(group, seed, aborter == rank)
            except taketurns.Error as error:
                joined.clear()
                if "as planned" not in str(error):
                    note("failed", rank=rank, error=type(error).__name__, text=str(error))
                    return
                note("aborted")


main()
