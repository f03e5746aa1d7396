"""Shrinking and growing."""

import os
import random
import runpy
import signal
import subprocess
import sys
import threading
from datetime import timedelta
from pathlib import Path

import pytest
import ranks
import torch
import torch.distributed as dist
from taketurns_torch import Options, elastic

EXAMPLE = Path(__file__).parents[3] / "examples" / "ddp" / "elastic.py"


def needs(name):
    return pytest.mark.skipif(not hasattr(dist, name), reason=f"this PyTorch has no {name}")


def first_ranks(group=None):
    """What each member's rank was at the launch."""
    found = [None] * dist.get_world_size(group)
    dist.all_gather_object(found, int(os.environ["RANK"]), group=group)
    return found


def lose_the_first_two():
    dist.init_process_group("taketurns")
    dist.new_group()
    if dist.get_rank() == 0:
        os.kill(os.getpid(), signal.SIGKILL)
    with pytest.raises(RuntimeError, match="rank 0"):
        dist.all_reduce(torch.ones(4, 4).t())
    if dist.get_rank() == 1:
        os.kill(os.getpid(), signal.SIGKILL)
    assert dist.shrink_group([0], shrink_flags=dist.distributed_c10d.SHRINK_ABORT) is dist.group.WORLD
    assert elastic.generation() == elastic.Generation(1, [2, 3], False)
    assert first_ranks() == [2, 3]
    value = torch.tensor(dist.get_rank())
    dist.broadcast(value, src=1)
    assert value == 1


@needs("shrink_group")
def test_shrink_group_outlives_the_store_and_a_second_death():
    ranks.run(lose_the_first_two, 4, ends_badly=(0, 1))


def outlast_the_majority():
    dist.init_process_group("taketurns", pg_options=Options(silence="2s", anchor=2))
    dist.new_group([0, 1])  # It inherits no anchor.
    dist.barrier()
    if dist.get_rank() < 2:
        os.kill(os.getpid(), signal.SIGSTOP)
    with pytest.raises(ValueError, match="the anchor cannot be excluded"):
        elastic.shrink([2])
    elastic.shrink([0, 1])
    assert first_ranks() == [2]


def test_an_anchor_goes_on_without_the_majority():
    ranks.run(outlast_the_majority, 3, ends_badly=(0, 1))


def leave_and_return():
    dist.init_process_group("taketurns")
    rank, subgroup = dist.get_rank(), dist.new_group([0, 1, 2])
    store = dist.TCPStore("127.0.0.1", int(os.environ["MASTER_PORT"]))
    address = [elastic.address()]
    dist.broadcast_object_list(address, src=2)
    with pytest.raises(ValueError, match="excluded rank"):
        elastic.shrink([3])
    if rank == 1:
        with pytest.raises(RuntimeError, match="rank 1 has been excluded"):
            elastic.shrink()
        dist.destroy_process_group()
        with pytest.raises(ValueError, match="is not what"):
            elastic.join("127.0.0.1:1")
        elastic.join(address[0], store=store)
    else:
        subgroup = elastic.shrink([1], subgroup)
        assert first_ranks(subgroup) == dist.get_process_group_ranks(subgroup) == [0, 2]
        elastic.shrink([1])
        assert elastic.generation().last_call_took_effect
        elastic.grow()
    assert elastic.generation().previous_ranks == [0, 1, None]
    assert first_ranks() == first_ranks(dist.new_group()) == [0, 2, 1]
    dist.destroy_process_group()


def test_a_healthy_rank_is_excluded_and_joins_again():
    ranks.run(leave_and_return, 3)


def join_with_a_prefixed_store():
    rank = int(os.environ["RANK"])
    store = dist.PrefixStore("job", dist.TCPStore("127.0.0.1", int(os.environ["MASTER_PORT"]), is_master=rank == 0))
    if rank == 0:
        dist.init_process_group("taketurns", store=store, rank=0, world_size=1)
        store.set("address", elastic.address())
        elastic.grow()
    else:
        elastic.join(store.get("address").decode(), store=store)
    dist.barrier(dist.new_group(timeout=timedelta(seconds=60)))


def test_a_newcomer_may_pass_the_jobs_prefixed_store():
    ranks.run(join_with_a_prefixed_store, 2)


def shrink_a_grid():
    dist.init_process_group("taketurns")
    groups = [dist.new_subgroups_by_enumeration(lines)[0] for lines in ([[0, 2], [1, 3]], [[0, 1], [2, 3]])]

    def step():
        for group in groups:
            dist.all_reduce(torch.ones(4), group=group)

    step()
    dist.barrier()
    if dist.get_rank() == 3:
        os.kill(os.getpid(), signal.SIGKILL)
    signal.alarm(60)
    with pytest.raises(RuntimeError, match="rank 3"):
        step()
    elastic.shrink()
    assert first_ranks() == [0, 1, 2]


def test_shrinking_releases_a_rank_that_waits_in_a_subgroup_without_the_dead_one():
    ranks.run(shrink_a_grid, 4, ends_badly=(3,))


def abort_sums_of_a_view():
    dist.init_process_group("taketurns")
    chance, steps, redeemed = random.Random(0), 0, torch.tensor(0)
    while redeemed < 3:
        aborter, timer = chance.randrange(3), threading.Timer(chance.uniform(0, 0.02), dist.group.WORLD.abort)
        dist.barrier()
        while True:
            view = (torch.arange(12).view(3, 4) + steps).t()
            expected = 3 * view
            try:
                dist.all_reduce(view)
            except RuntimeError:
                break
            steps += 1
            if aborter == dist.get_rank() and timer.ident is None:
                timer.start()
        if timer.ident is not None:
            timer.join()
        elastic.shrink()
        took_effect = elastic.generation().last_call_took_effect
        assert not took_effect or torch.equal(view, expected)
        steps += took_effect
        sums = torch.tensor([steps, took_effect])
        dist.all_reduce(sums)
        assert sums[0] == 3 * steps
        redeemed += sums[1]


def test_a_failed_sum_that_took_effect_is_written_back_to_a_view():
    ranks.run(abort_sums_of_a_view, 3)


def lose_the_weights():
    dist.init_process_group("taketurns")
    trainer = runpy.run_path(str(EXAMPLE))["Trainer"](has_state=dist.get_rank() == 0)
    dist.barrier()
    if dist.get_rank() == 0:
        os.kill(os.getpid(), signal.SIGKILL)
    with pytest.raises(SystemExit, match="checkpoint"):
        trainer.train(steps=1, ranks=1)


def test_the_example_stops_if_only_a_newcomer_is_left():
    ranks.run(lose_the_weights, 2, ends_badly=(0,))


def test_the_example_loses_a_rank_and_ends_with_equal_weights():
    lines = subprocess.check_output([sys.executable, EXAMPLE], text=True, timeout=ranks.PATIENCE).splitlines()
    assert sum(line.startswith("shrank to 2 ranks") for line in lines) == 2
    assert sum(line.startswith("grew to 3 ranks") for line in lines) == 2
    assert lines[-1].startswith("weights")
    assert lines.count(lines[-1]) == 3
