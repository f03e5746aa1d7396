"""Groups from process_group(), which PyTorch does not list."""

import gc
import os
import signal
import sys
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from taketurns_torch import elastic, named_groups
from test_elastic import first_ranks, needs
from torch import nn
from torch.distributed import _functional_collectives as functional

TIMEOUT = timedelta(seconds=ranks.PATIENCE)


def reversed_group(kind="one job"):
    """Its ranks are the launch's in reverse."""
    rank, size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    store = dist.TCPStore("127.0.0.1", int(os.environ["MASTER_PORT"]), size, rank == 0, TIMEOUT)
    if kind == "sites":
        dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    else:
        dist.init_process_group("gloo", store=dist.PrefixStore("job", store), rank=rank, world_size=size)
    if kind != "reconfigured":
        return taketurns_torch.process_group(TIMEOUT, store=store, rank=size - 1 - rank, size=size)
    group = taketurns_torch.process_group(TIMEOUT)
    dist._reconfigure(1, handles_of(group)[::-1], group=group).wait()
    return group


def handles_of(group):
    dist.all_gather_object(handles := [None] * dist.get_world_size(), group.get_reconfigure_handle())
    return handles


def use_pytorchs_functions(kind):
    group = reversed_group(kind)
    rank = 1 - int(os.environ["RANK"])
    assert (dist.get_rank(group), dist.get_world_size(group), dist.get_backend(group)) == (rank, 2, "taketurns")
    assert dist.get_process_group_ranks(group)[rank] == dist.get_rank()
    assert first_ranks(group) == [1, 0]
    for root in range(2):
        dist.broadcast_object_list(objects := [rank], group=group, group_src=root)
        dist.broadcast(tensor := torch.tensor(rank), dist.get_global_rank(group, root), group)
        assert objects == [root] and tensor == root
    dist.gather_object(rank, gathered := [None, None] if rank else None, group=group, group_dst=1)
    assert not rank or gathered == [0, 1]
    sent, received = torch.tensor(rank), torch.tensor(9)
    calls = [(dist.isend, sent), (dist.irecv, received)]
    for work in dist.batch_isend_irecv([dist.P2POp(*call, group=group, group_peer=1 - rank) for call in calls]):
        work.wait()
    assert received == 1 - rank
    assert functional.all_reduce(torch.ones(1), "sum", group).tolist() == [2]
    with pytest.raises(RuntimeError, match="sparse tensor of complex numbers"):
        dist.all_reduce(torch.tensor([1j]).to_sparse(), group=group)
    model = nn.parallel.DistributedDataParallel(nn.Linear(1, 1, bias=False), process_group=group)
    with model.join():
        for _ in range(1 + rank):
            model(torch.ones(1)).backward()
    dist.distributed_c10d._set_pg_timeout(timedelta(seconds=1234), group)
    assert named_groups.timeout_of(group.group_name) == 1234
    dist.barrier(group)
    dist.destroy_process_group(group)
    with pytest.raises(ValueError, match="destroyed"):
        taketurns_torch.statistics(group)


@pytest.mark.parametrize("kind", ["one job", "sites", pytest.param("reconfigured", marks=needs("_reconfigure"))])
def test_pytorchs_functions_take_it(kind):
    ranks.run(use_pytorchs_functions, 2, kind)


def name_a_global_rank(kind, count):
    group, tensor = reversed_group(kind), torch.full([count], int(os.environ["RANK"]))
    if kind == "sites":  # Each is rank 0 of its own job.
        with pytest.raises(dist.DistBackendError, match="differ"):
            dist.broadcast(tensor, 0, group)
    else:
        dist.broadcast(tensor, 0, group)
        assert not tensor.any()


@pytest.mark.parametrize("kind, count", [("one job", 1), ("sites", 1), ("sites", 10**6)])
def test_a_global_rank_means_one_process_or_fails(kind, count):
    ranks.run(name_a_global_rank, 2, kind, count)


def lose_a_rank():
    group = reversed_group()
    dist.barrier()
    if dist.get_rank() == 2:
        ranks.hear("joined 0"), ranks.hear("joined 1")
        os.kill(os.getpid(), signal.SIGKILL)
    ranks.tell(f"joined {dist.get_rank()}")
    with pytest.raises(dist.DistBackendError, match="rank 0"):
        dist.all_reduce(torch.ones(1), group=group)
    group = elastic.shrink(group=group)
    assert first_ranks(group) == dist.get_process_group_ranks(group) == [1, 0]
    assert list(dist.distributed_c10d._world.pg_map) == [dist.group.WORLD]


def test_a_death_raises_the_backends_error_and_the_group_can_shrink():
    ranks.run(lose_a_rank, 3, ends_badly=[2])


def live_apart_from_the_default_group():
    group = reversed_group()
    alone = [taketurns_torch.process_group(TIMEOUT, store=dist.HashStore()) for _ in range(dist.get_rank())]
    subgroup = dist.new_group([0, 1], use_local_synchronization=True)  # Its name may count the listed groups.

    @torch.compile(backend="eager", fullgraph=True)
    def total(value):
        return functional.all_reduce(value + dist.get_rank(subgroup), "sum", subgroup)

    assert total(torch.ones(1)).tolist() == [3]
    dist.barrier()
    dist.destroy_process_group()
    assert first_ranks(group) == [1, 0]
    assert functional.all_reduce(torch.ones(1), "sum", group).tolist() == [2]
    weak = weakref.ref(group)
    del group, alone
    gc.collect()
    assert weak() is None


def test_it_changes_no_other_group_and_lives_as_long_as_it_is_kept():
    ranks.run(live_apart_from_the_default_group, 2)


def make_it_before_the_default_group():
    options = taketurns_torch.Options(interface="127.0.0.2")
    group = taketurns_torch.process_group(TIMEOUT, options, store=dist.HashStore())
    dist.init_process_group("gloo")
    later = dist.new_group(backend="taketurns")
    assert [named_groups.ours(each.group_name).address()[:9] for each in (group, later)] == ["127.0.0.2", "127.0.0.1"]


def test_later_groups_do_not_inherit_its_options():
    ranks.run(make_it_before_the_default_group, 1)


def be_ranks_in_threads():
    sys.setswitchinterval(1e-5)  # They also load the backend together.
    store = dist.HashStore()

    def total(rank):
        group = taketurns_torch.process_group(TIMEOUT, store=store, rank=rank, size=3)
        dist.all_reduce(tensor := torch.full([100_000], 10.0**rank), group=group)
        return group, tensor.unique().tolist()

    assert [result for _, result in ThreadPoolExecutor(3).map(total, range(3))] == [[111]] * 3


def test_its_ranks_may_be_threads_of_one_process():
    ranks.run(be_ranks_in_threads, 1)


def reconfigure_two_groups_alike():
    dist.init_process_group("taketurns", enable_reconfigure=True)
    rank, store = dist.get_rank(), dist.distributed_c10d._get_default_store()
    groups = [dist.group.WORLD, *(taketurns_torch.process_group(TIMEOUT) for _ in range(2))]
    for number, group in enumerate(groups):
        store.set(f"handle {number} {rank}", group.get_reconfigure_handle())
    with pytest.raises(RuntimeError, match="needs its own process"):
        dist._reconfigure(1, [group.get_reconfigure_handle() for group in groups], group=groups[1])

    def total(number):
        handles = [store.get(f"handle {number} {each}").decode() for each in range(2)]
        time.sleep(0.2 * (2 - number if rank else number))
        dist._reconfigure(1, handles, group=groups[number]).wait()
        dist.all_reduce(tensor := torch.tensor(10**number), group=groups[number])
        return tensor.item()

    store.wait([f"handle 2 {1 - rank}"])
    assert list(ThreadPoolExecutor(3).map(total, range(3))) == [2, 20, 200]


@needs("_reconfigure")
def test_each_has_a_handle_of_its_own():
    ranks.run(reconfigure_two_groups_alike, 2)


def abort_a_reconfiguration():
    group = reversed_group("reconfigured")
    handles, has_ended = handles_of(group), threading.Event()

    def abort_until_it_ends():
        while not has_ended.wait(0.1):
            group.abort()

    if dist.get_rank() == 0:
        (watchdog := threading.Thread(target=abort_until_it_ends)).start()
        with pytest.raises(dist.DistBackendError, match="aborted"):
            dist._reconfigure(2, handles, group=group, timeout=2 * TIMEOUT)
        has_ended.set()
        watchdog.join()
    dist.barrier()
    dist._reconfigure(3, handles, group=group).wait()
    assert first_ranks(group) == [0, 1]


@needs("_reconfigure")
def test_an_abort_ends_a_reconfiguration():
    ranks.run(abort_a_reconfiguration, 2)
