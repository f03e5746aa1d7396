"""Reconfiguring, as a coordinator such as torchft does it."""

import gc
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import pytest
import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from test_elastic import first_ranks, needs
from torch._C._distributed_c10d import ErrorType


def reconfigure():
    dist.init_process_group("taketurns", enable_reconfigure=True)
    rank, store = dist.get_rank(), dist.distributed_c10d._get_default_store()
    backend = dist.group.WORLD._get_backend(torch.device("cpu"))
    with pytest.raises(RuntimeError, match="reconfigure"):
        dist.barrier()
    store.set(f"handle {rank}", dist._get_reconfigure_handle())
    handles = [store.get(f"handle {each}").decode() for each in range(3)]
    with pytest.raises(RuntimeError, match="own handle"):
        dist._reconfigure(1, [handles[rank - 1]])
    if rank < 2:
        dist._reconfigure(7, set(handles[:2]), timeout=timedelta(seconds=60)).wait()
        assert sorted(first_ranks()) == [0, 1]
        if rank == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        with pytest.raises(RuntimeError, match="is dead"):
            dist.barrier()
        assert backend.get_error() == ErrorType.COMM_ERROR
    for uuid in (3, -1, 2):
        dist._reconfigure(uuid, [handles[2], handles[0]]).wait()
        assert first_ranks() == [2, 0]
        assert backend.get_error() == ErrorType.SUCCESS
        ranks.tell(f"{rank} has checked {uuid}")  # The other's next step ends this group.
        ranks.hear(f"{2 - rank} has checked {uuid}")
    dist.destroy_process_group()


@needs("_reconfigure")
def test_reconfiguring_replaces_a_dead_rank():
    ranks.run(reconfigure, 3, ends_badly=(1,))


def start_reconfigurable(size):
    dist.init_process_group("taketurns", enable_reconfigure=True)
    rank, store = dist.get_rank(), dist.distributed_c10d._get_default_store()
    store.set(f"handle {rank}", dist._get_reconfigure_handle())
    handles = [store.get(f"handle {each}").decode() for each in range(size)]

    def goes_on(uuid, members):
        dist._reconfigure(uuid, [handles[each] for each in members], timeout=timedelta(seconds=60)).wait()
        return first_ranks() == members

    return rank, store, goes_on


def reconfigure_without_frozen_ranks():
    """Rank 0 goes on, and takes in a spare, while the majority is frozen. That wakes, and calls in its old group."""
    rank, store, goes_on = start_reconfigurable(4)
    assert rank == 3 or goes_on(1, [1, 2, 0])
    store.set(f"process {rank}", str(os.getpid()))
    if rank in (1, 2):
        ranks.hear("gone on")
        with pytest.raises(RuntimeError):
            dist.all_reduce(torch.full([1], 100.0))
    else:
        frozen = [int(store.get(f"process {each}")) for each in (1, 2) if rank == 0]
        for process in frozen:
            os.kill(process, signal.SIGSTOP)
        assert rank == 3 or goes_on(2, [0])
        assert goes_on(3, [3, 0])
        for process in frozen:
            os.kill(process, signal.SIGCONT)
        ranks.tell("gone on")
        for _ in range(20):
            dist.all_reduce(total := torch.ones(1))
            assert total == 2
    assert goes_on(4, [3, 2, 1, 0])


@needs("_reconfigure")
def test_reconfiguring_obeys_the_coordinator_and_shuts_the_old_group_out():
    ranks.run(reconfigure_without_frozen_ranks, 4)


def reconfigure_unlike(uuid, members):
    """Rank 1 is in, or asks for, another configuration than rank 0, in which it sums."""
    rank, store, goes_on = start_reconfigurable(2)
    handles = [store.get(f"handle {each}").decode() for each in range(2)]
    assert goes_on(1, [0, 1])
    total = torch.ones(1)
    if rank == 0:
        ranks.hear("configured")
        assert goes_on(5, [0])
    ranks.tell("configured")
    with pytest.raises(RuntimeError):
        if rank == 0:
            dist._reconfigure(uuid, handles, timeout=timedelta(seconds=2)).wait()
        elif members:
            dist._reconfigure(2, [handles[each] for each in members], timeout=timedelta(seconds=2)).wait()
        dist.all_reduce(total)
    assert total == 1
    ranks.tell(f"refused {rank}")
    ranks.hear(f"refused {1 - rank}")
    assert goes_on(9, [0, 1])


@needs("_reconfigure")
@pytest.mark.parametrize("uuid, members", [(2, None), (1, None), (3, [0, 1]), (2, [1, 0])])
def test_a_rank_of_another_configuration_feeds_no_sum(uuid, members):
    ranks.run(reconfigure_unlike, 2, uuid, members)


def return_after_a_merge():
    """Three ranks leave two out, and join three spares. Only one of the two comes back."""
    rank, _, goes_on = start_reconfigurable(8)
    job, spares = [0, 1, 2, 3, 4], [5, 6, 7]
    assert goes_on(1, spares if rank in spares else job)
    merged = spares + job[:3]
    if rank in merged:
        assert goes_on(2, merged)
        ranks.tell("gone on")
    ranks.hear("gone on")
    assert rank == 4 or goes_on(3, [*merged, 3])


@needs("_reconfigure")
def test_a_rank_may_come_back_after_the_others_have_joined_spares():
    ranks.run(return_after_a_merge, 8)


def use_groups_beside_the_default_one(has_a_store):
    dist.init_process_group("gloo")
    rank, store, timeout = dist.get_rank(), dist.distributed_c10d._get_default_store(), timedelta(seconds=60)
    for number in range(3):
        if has_a_store:  # torchft makes it on a thread.
            arguments = {"store": dist.PrefixStore(str(number), store), "rank": 1 - rank, "size": 2}
            group = ThreadPoolExecutor().submit(taketurns_torch.process_group, timeout, **arguments).result()
        else:
            group, handles = taketurns_torch.process_group(timeout), [None, None]
            dist.all_gather_object(handles, group.get_reconfigure_handle())
            dist._reconfigure(number + 1, handles[::-1], group=group).wait()
        assert (group.rank(), group.size()) == (1 - rank, 2)
        group.allreduce([total := torch.full([100_000], rank + 1.0)]).wait()
        assert total.eq(3).all() and taketurns_torch.statistics(group)["flows"]
        dist.barrier()
        group.abort()
        del group
        gc.collect()
        while subprocess.getoutput("ss -uap").count(f"pid={os.getpid()},"):  # The endpoint goes with its group.
            time.sleep(0.1)
    dist.destroy_process_group()


@pytest.mark.parametrize("has_a_store", [True, pytest.param(False, marks=needs("_reconfigure"))])
def test_a_coordinator_can_make_and_drop_groups_beside_the_default_one(has_a_store):
    ranks.run(use_groups_beside_the_default_one, 2, has_a_store)


@needs("_reconfigure")
@pytest.mark.parametrize("name", ["coordinator-cannot-reconfigure-a-survivor", "replica-does-not-return-under-torchft"])
def test_replicas_at_two_sites_outlive_each_other(name):
    """These reproducers need a later PyTorch than the others."""
    variables = {"TORCH_PYTHON": sys.executable, "TAKETURNS": str(Path(sys.executable).with_name("taketurns"))}
    subprocess.run(Path(__file__).parents[2] / f"reproducers/torch/{name}.sh", env=variables | os.environ, check=True)


def reconfigure_in_halves():
    rank, _, goes_on = start_reconfigurable(4)
    dist.barrier(dist.new_group())
    assert goes_on(1, [0, 1, 2, 3])
    assert goes_on(2, [0, 1] if rank < 2 else [2, 3])
    assert goes_on(3, [0, 1, 2, 3])


@needs("_reconfigure")
def test_a_coordinator_may_part_a_group_and_the_halves_stay_apart():
    ranks.run(reconfigure_in_halves, 4)


def reconfigure_beside_a_side_that_went_on():
    """Rank 2 has been left out. It lists a spare, and then members too, while those sum without it."""
    rank, store, goes_on = start_reconfigurable(4)
    handles = [store.get(f"handle {each}").decode() for each in range(4)]
    assert rank == 3 or goes_on(1, [0, 1, 2])
    ranks.tell(f"configured {rank}")
    for each in range(4):
        ranks.hear(f"configured {each}")
    assert goes_on(2, [0, 1] if rank < 2 else [2, 3])
    if rank < 2:
        total = torch.zeros(2)
        while not total[1]:
            dist.all_reduce(total := torch.tensor([10**rank, store.check(["tried 2", "tried 3"])]))
            assert total[0] == 11
            time.sleep(0.01)
    else:
        dist.all_reduce(total := torch.tensor(10**rank))
        assert total == 1100
        ranks.tell(f"summed {rank}")
        ranks.hear(f"summed {5 - rank}")
        for uuid, members in [(1, [0, 1, 2, 3]), (3, [0, 2, 3]), (4, [2, 3, 0, 1])]:
            with pytest.raises(RuntimeError):
                dist._reconfigure(uuid, [handles[each] for each in members], timeout=timedelta(seconds=1)).wait()
            with pytest.raises(RuntimeError):
                dist.all_reduce(total)
        store.set(f"tried {rank}", "")
    ranks.tell(f"done {rank}")
    for each in range(4):
        ranks.hear(f"done {each}")
    assert goes_on(5, [0, 1, 2, 3])


@needs("_reconfigure")
def test_a_rank_that_was_left_out_can_neither_reach_nor_disturb_those_that_went_on():
    ranks.run(reconfigure_beside_a_side_that_went_on, 4)


def reconfigure_on_both_sides(first, sides):
    rank, _, goes_on = start_reconfigurable(4)
    assert rank not in first or goes_on(1, first)
    ranks.tell(f"configured {rank}")
    for each in first:
        ranks.hear(f"configured {each}")
    try:
        went_on = goes_on(2, next(side for side in sides if rank in side))
    except RuntimeError:
        went_on = False
    ranks.tell(f"tried {rank}")
    for each in range(4):
        ranks.hear(f"tried {each}")
    assert goes_on(3, [0, 1, 2, 3])
    dist.all_reduce(successes := torch.tensor(int(went_on)))
    assert successes <= 2


@needs("_reconfigure")
@pytest.mark.xfail(strict=True, reason="a known issue")
@pytest.mark.parametrize("first", [[0, 1, 2, 3], [0, 1, 2]], ids=["halves", "spare"])
def test_two_coordinators_cannot_reconfigure_both_sides(first):
    ranks.run(reconfigure_on_both_sides, 4, first, [[0, 1], [2, 3]])


def reconfigure_after_a_late_survivor(late):
    rank, store, goes_on = start_reconfigurable(3)
    handles = [store.get(f"handle {each}").decode() for each in range(2)]
    assert goes_on(1, [0, 1, 2])
    if rank == 2:
        ranks.hear("configured")
        os.kill(os.getpid(), signal.SIGKILL)
    ranks.tell("configured")
    with pytest.raises(RuntimeError):
        dist.barrier()
    if rank == late:
        ranks.hear("tried")
    with pytest.raises(RuntimeError):
        dist._reconfigure(2, handles, timeout=timedelta(seconds=4)).wait()
    ranks.tell("tried")
    assert goes_on(3, [0, 1])


@needs("_reconfigure")
@pytest.mark.parametrize("late", [0, 1])
def test_reconfiguring_may_be_tried_again_after_a_survivor_was_late(late):
    ranks.run(reconfigure_after_a_late_survivor, 3, late, ends_badly=[2])


def reconfigure_again_at_once():
    """A group that has been left, or has failed to join, takes seconds to close while its other ranks are frozen."""
    rank, store, goes_on = start_reconfigurable(3)
    handles = [store.get(f"handle {each}").decode() for each in range(3)]
    assert goes_on(1, [0, 1, 2])
    store.set(f"process {rank}", str(os.getpid()))
    if rank == 0:
        frozen = [int(store.get(f"process {each}")) for each in (1, 2)]
        for process in frozen:
            os.kill(process, signal.SIGSTOP)
        try:
            assert goes_on(3, [0])
            for uuid in (1, 2, 2):
                with pytest.raises(RuntimeError, match="timed out"):
                    dist._reconfigure(uuid, handles, timeout=timedelta(seconds=0.5)).wait()
        finally:
            for process in frozen:
                os.kill(process, signal.SIGCONT)
        ranks.tell("tried")
    ranks.hear("tried")
    assert goes_on(4, [0, 1, 2])


@needs("_reconfigure")
def test_reconfiguring_may_be_tried_again_at_once_with_the_same_uuid():
    ranks.run(reconfigure_again_at_once, 3)
