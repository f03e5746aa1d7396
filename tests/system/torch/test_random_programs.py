"""Random programs whose ranks make the same sums in one order, whatever the timing, but each in its own way.

Gloo runs them all rightly. This backend may refuse one, but must never give a sum another's data.
"""

import contextlib
import os
import random
import threading
import time
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell

SUMS = 4
WAYS = ["plain", "blocking", "own future", "own future", "thread", "finished work", "nested", "attached by a thread"]


def source_of(ways, chance):
    """Each callback is attached at a random time before its sum is due."""
    steps = [[] for _ in ways]
    due = []
    for index, way in enumerate(ways):
        attach, run = f"later{index} = attach(ready[{index}], {index})", f"ready[{index}].set_result(None)"
        if way == "nested":
            attach = f"later{index} = nest(ready[{index}], {index})"
        elif way == "attached by a thread":
            attach = f"later{index} = on_a_thread(lambda: attach(ready[{index}], {index}))"
        elif way == "thread":
            run = f"on_a_thread(lambda: {run})"
        if way in ("plain", "blocking"):
            due.append([f"add({index}, async_op={way == 'plain'})"])
        elif way == "finished work":
            due.append([f"attach(finished, {index}).wait()"])
        else:
            earlier = steps[chance.randint(0, index)]
            earlier.insert(chance.randint(0, len(earlier)), attach)
            due.append([run, f"later{index}.wait()"])
    return "\n".join(line for attachments, call in zip(steps, due, strict=True) for line in attachments + call)


def on_a_thread(action):
    results = []
    (thread := threading.Thread(target=lambda: results.append(action()))).start()
    thread.join()
    return results[0]


def check_sums(group, tensors, program, context):
    """Runs the program, which makes its sums through the function that it is given. Returns whether all succeeded."""
    works, results = {}, {}
    size = dist.get_world_size()

    def add(index, async_op=True):
        works[index] = dist.all_reduce(tensors[index], group=group, async_op=async_op)

    with contextlib.suppress(RuntimeError):
        program(add)
    for index, work in works.items():
        with contextlib.suppress(RuntimeError):
            if work is not None:
                work.wait()
            results[index] = tensors[index].item()
    assert results == {index: (index + 1) * sum(100**rank for rank in range(size)) for index in results}, context
    return len(results) == len(tensors)


def fresh_job(count, seconds):
    group = dist.new_group(timeout=timedelta(seconds=seconds))
    return group, [torch.tensor([(index + 1) * 100 ** dist.get_rank()]) for index in range(count)]


def run_program(seed):
    rank, chance = dist.get_rank(), random.Random(seed)
    # Only ranks with as many callbacks can get far. Those that are alike differ only in their lines, and must succeed.
    ways, is_alike = chance.choices(WAYS, k=SUMS), chance.random() < 0.3
    for _ in range(1 if is_alike else rank + 1):
        source = source_of(chance.sample(ways, SUMS) if chance.random() < 0.7 else ways, chance)
    source = "\n" * (100 * rank) + source  # As in the branches of an `if`.
    group, tensors = fresh_job(SUMS, 60 if is_alike else 1)

    def program(add):
        (finished := dist.barrier(async_op=True).get_future()).wait()
        names = {"add": add, "finished": finished, "on_a_thread": on_a_thread}
        # All ranks share these helpers.
        exec("def attach(future, index): return future.then(lambda _: add(index))", names)
        exec("def nest(future, index): return future.then(lambda _: attach(finished, index).wait())", names)
        names["ready"] = [torch.futures.Future() for _ in range(SUMS)]
        try:
            exec(source, names)
        finally:
            for future in names["ready"]:
                if not future.done():
                    future.set_result(None)

    context = f"seed {seed}:\n{source.strip()}"
    assert check_sums(group, tensors, program, context) or not (is_alike or dist.get_backend() == "gloo"), context


def run_programs(backend, seeds):
    dist.init_process_group(backend, timeout=timedelta(seconds=120))
    for seed in seeds:
        run_program(seed)
    dist.barrier()
    if backend == "gloo":  # Its thread aborts the process if it frees a tensor while Python ends.
        dist.destroy_process_group()


@pytest.mark.parametrize(("backend", "size"), [("gloo", 2), ("taketurns", 2), ("taketurns", 3)])
def test_programs_with_one_order_give_right_sums_or_errors(backend, size):
    ranks.run(run_programs, size, backend, range(size * 1000, size * 1000 + int(os.environ.get("PROGRAMS", "60"))))


def branch_on_one_rank(way):
    """Rank 0's callbacks run depth first, which is not the order of attachment. Rank 1 makes its sums as they run."""
    dist.init_process_group("taketurns", timeout=timedelta(seconds=60))
    group, tensors = fresh_job(3, 3)

    def branch(add):
        root = dist.barrier(async_op=True).get_future()
        twig = root.then(lambda _: None)
        second = root.then(lambda _: None if way == "plain after" else add(2))
        first = twig.then(lambda _: (add(0), time.sleep(0.3), add(1)))
        tell("attached")
        second.wait()
        if way == "plain after":
            add(2)
        first.wait()

    def follow(add):
        hear("attached")
        (done := dist.barrier(async_op=True).get_future()).wait()
        for index in range(3):
            is_plain = way == "plain" or (way == "plain after" and index == 1)
            add(index) if is_plain else done.then(lambda _, index=index: add(index)).wait()

    check_sums(group, tensors, follow if dist.get_rank() else branch, way)
    dist.barrier()


@pytest.mark.parametrize("way", ["plain", "callbacks", "plain after"])
def test_callbacks_that_run_out_of_their_order_of_attachment_give_right_sums_or_errors(way):
    ranks.run(branch_on_one_rank, 2, way)


def mean_one_callback_for_different_sums():
    dist.init_process_group("taketurns", timeout=timedelta(seconds=60))
    rank, ready = dist.get_rank(), torch.futures.Future()

    def program(add):
        later = ready.then(lambda _: add(rank))
        if rank == 1:
            add(0)
        ready.set_result(None)
        later.wait()
        if rank == 0:
            add(1)

    check_sums(*fresh_job(2, 10), program, "one callback")


def test_one_callback_at_one_place_does_not_stand_for_different_sums():
    ranks.run(mean_one_callback_for_different_sums, 2)
