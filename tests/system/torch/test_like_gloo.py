"""Things that programs do with Gloo, and mistakes that Gloo refuses."""

import contextlib
import itertools
import os
import random
import signal
import time
from datetime import timedelta

import pytest
import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from ranks import hear, tell
from torch.distributed import distributed_c10d as c10d


def start():
    dist.init_process_group("taketurns", timeout=timedelta(seconds=60))
    return dist.get_rank()


def time_out(work):
    with contextlib.suppress(dist.DistBackendError):
        work.wait(timedelta(milliseconds=5))
        raise AssertionError


def give_up_receives():
    if start() == 1:
        hear("given up")
        dist.send(torch.tensor(1), 0)
        hear("timed out")
        dist.send(torch.tensor(2), 0)
        return tell("sent")
    time_out(dist.irecv(abandoned := torch.tensor(0), 1))
    tell("given up")
    dist.irecv(wanted := torch.tensor(0), 1).wait(timedelta(seconds=30))
    assert (abandoned, wanted) == (0, 1)

    time_out(work := dist.irecv(abandoned, 1))
    tell("timed out")
    hear("sent")
    del work
    with pytest.raises(dist.DistBackendError, match="given up has taken a message"):
        dist.barrier()


def test_a_receive_that_was_given_up_takes_no_message_unseen():
    ranks.run(give_up_receives, 2)


def poll_and_then_wait(way):
    start()
    world = ranks.world_with_timeout(2)
    if dist.get_rank() == 1:
        tell("ready")
        return hear("over")
    hear("ready")
    work = dist.irecv(torch.zeros(1), 1, world)
    for _ in range(100):
        time_out(work)
    began = time.monotonic()
    with pytest.raises(RuntimeError, match="waited 2s"):
        work.wait() if way == "work" else work.get_future().wait()
    assert time.monotonic() - began < 50
    tell("over")
    time.sleep(1)  # The store ends with this rank.


@pytest.mark.parametrize("way", ["work", "future"])
def test_short_waits_do_not_stretch_the_timeout(way):
    ranks.run(poll_and_then_wait, 2, way)


def pass_wrong_shapes():
    rank = start()
    block, transposed = torch.ones(2, 4), [torch.ones(4, 2), torch.ones(4, 2)]
    for call in [
        lambda: dist.all_gather(transposed, block),
        lambda: dist.gather(block, transposed, rank),
        lambda: dist.scatter(block, transposed, rank),
        lambda: dist.reduce_scatter(block, transposed),
        lambda: dist.all_to_all(transposed, [block, block]),
        lambda: dist.all_gather_into_tensor(torch.ones(2, 8), block),
        lambda: dist.all_gather_into_tensor(torch.ones(4, 2), torch.ones(4)),
        lambda: dist.reduce_scatter_tensor(block, torch.ones(2, 8)),
    ]:
        with pytest.raises(RuntimeError, match="taketurns expected .* shape"):
            call()
    for shape in [(16,), (4, 4), (2, 2, 4), (2, 1, 2, 4)]:
        dist.all_gather_into_tensor(torch.ones(shape), block)
    with pytest.raises(RuntimeError, match=r"has the shape .* rank \d has \[(8, 73|9, 8)\]"):
        dist.all_reduce(torch.ones([(8, 73), (9, 8)][rank]).to_sparse())
    dist.barrier()
    with pytest.raises(dist.DistBackendError, match="has sizes"):
        dist.all_reduce_coalesced([torch.ones(1 + rank), torch.ones(2 - rank)])


def test_shapes_that_differ_are_refused():
    ranks.run(pass_wrong_shapes, 2)


def ask_for_a_result():
    if start() == 1:
        hear("asked")
        return dist.all_reduce(torch.ones(1))
    work = dist.all_reduce(torch.ones(1), async_op=True)
    with pytest.raises(RuntimeError, match="has not completed"):
        work.result()
    tell("asked")
    assert work.wait() and work.result()[0] == 2


def test_a_result_is_refused_until_it_is_there():
    ranks.run(ask_for_a_result, 2)


def reduce_views():
    if start() == 1:
        hear("started")
    matrix = torch.ones(100, 8)
    works = [dist.all_reduce(view, async_op=True) for view in (matrix[:, 0], matrix[:, 1:4], matrix[:, 4:].t())]
    tell("started")
    works[-1].wait()
    assert matrix.min() == matrix.max() == 2

    chance = random.Random(0)
    for _ in range(300):
        cube, expected = torch.ones(4, 5, 6), torch.ones(4, 5, 6)
        for _ in range(4):
            part = tuple(slice(chance.randrange(3), chance.randrange(3, 7), chance.randrange(1, 4)) for _ in range(3))
            dist.all_reduce(cube[part], async_op=True)
            expected[part] *= 2
        dist.barrier()
        assert torch.equal(cube, expected)


def test_only_views_that_share_memory_wait_for_each_other():
    ranks.run(reduce_views, 2)


def stop_the_profiler_first():
    rank = start()
    for step in range(30):
        if rank == 1:
            hear(step)
        with torch.profiler.profile(record_shapes=True):
            works = [dist.all_reduce(torch.ones(1000), async_op=True) for _ in range(20)]
        notes = [bytearray(size) for size in (600, 5_000, 40_000, 70_000, 100_000) for _ in range(20)]
        tell(step)
        assert all(work.wait() for work in works)
        assert all(note.count(0) == len(note) for note in notes)


def test_a_work_may_outlive_the_profiler():
    ranks.run(stop_the_profiler_first, 2)


def regroup_after_an_abort():
    rank = start()
    old = dist.group.WORLD
    dist.barrier()
    if rank == 1:
        os.kill(os.getpid(), signal.SIGKILL)
    with pytest.raises(dist.DistBackendError):
        dist.barrier()
    c10d._abort_process_group()
    dist.init_process_group("taketurns", f"tcp://127.0.0.1:{os.environ['NEXT_PORT']}", world_size=2, rank=rank // 2)
    time.sleep(rank / 10)
    dist.barrier(dist.new_group())
    assert len(taketurns_torch.statistics()["flows"]) == 1
    with pytest.raises(ValueError):
        taketurns_torch.statistics(old)


def test_an_aborted_group_does_not_haunt_its_successor():
    ranks.run(regroup_after_an_abort, 3, ends_badly=[1], NEXT_PORT=str(ranks.free_port()))


def join_a_side_group(path):
    rank, options = int(os.environ["RANK"]), taketurns_torch.Options(policy="fair")
    dist.init_process_group("taketurns", store=dist.HashStore(), rank=0, world_size=1, pg_options=options)
    time.sleep(rank / 2)
    store, limit = dist.FileStore(path), timedelta(seconds=60)
    side, _ = c10d._new_process_group_helper(2, rank, [], "taketurns", store, group_name="side", timeout=limit)
    side.allreduce([value := torch.ones(1)]).wait()
    assert value == 2
    assert taketurns_torch.statistics(dist.new_group())["settings"]["policy"] == "fair"


def test_a_side_group_has_nothing_to_do_with_the_default_one(tmp_path):
    ranks.run(join_a_side_group, 2, str(tmp_path / "store"))


def change_the_timeout():
    rank = start()
    c10d._set_pg_timeout(timedelta(seconds=2))
    if rank == 1:
        with pytest.raises(dist.DistBackendError, match="after 2s"):
            dist.barrier()
        return tell("over")
    hear("over")


def test_pytorch_s_private_function_sets_the_timeout():
    ranks.run(change_the_timeout, 2)


def hold_no_shard():
    from torch.distributed._shard import sharded_tensor, sharding_spec

    start()
    tensor = sharded_tensor.ones(sharding_spec.ChunkShardingSpec(0, ["rank:0/cpu"]), 1, 4)
    assert tensor.device == tensor.to(torch.float64).device == torch.device("cpu")
    assert dist.group.WORLD._get_backend_name() != "gloo"


def test_a_sharded_tensor_is_on_the_cpu_where_it_has_no_shard():
    ranks.run(hold_no_shard, 2)


class First(torch.nn.Linear):
    def forward(self, inputs):
        return super().forward(inputs), inputs[:, :1].sigmoid()


class Second(torch.nn.Linear):
    def forward(self, activation, mask):
        return super().forward(activation * mask)


def run_a_pipeline():
    from torch.distributed.pipelining import PipelineStage, ScheduleGPipe

    rank = start()
    torch.manual_seed(0)
    parts = [First(8, 4096), Second(4096, 1)]
    schedule = ScheduleGPipe(PipelineStage(parts[rank], rank, 2, torch.device("cpu")), n_microbatches=2)
    for inputs in torch.randn(5, 512, 8):
        output = schedule.step(*itertools.repeat(inputs, 1 - rank))
        assert rank == 0 or torch.allclose(output, parts[1](*parts[0](inputs)), atol=1e-4)
    dist.barrier()


def test_a_pipeline_waits_for_all_its_activations():
    ranks.run(run_a_pipeline, 2)


def exchange_in_batches():
    dist.init_process_group("taketurns")
    rank, peer = dist.get_rank(), 1 - dist.get_rank()

    def swap(into):
        return dist.batch_isend_irecv(
            [dist.P2POp(dist.isend, torch.tensor([rank]), peer), dist.P2POp(dist.irecv, into, peer)]
        )

    (work,) = swap(got := torch.tensor([9]))
    assert work.get_future().then(lambda done: done.value()[1]).wait() == peer
    assert work.wait() and work.is_completed() and got == peer
    if rank == 1:
        ranks.hear("timed out")
    (work,) = swap(got := torch.tensor([9]))
    if rank == 0:
        with pytest.raises(dist.DistBackendError, match="the operation goes on"):
            work.wait(timedelta(milliseconds=100))
        assert not work.is_completed()
        ranks.tell("timed out")
    assert work.wait() and got == peer
    with pytest.raises(RuntimeError, match="expanded"):
        swap(torch.zeros(1).expand(2))
    dist.all_reduce(total := torch.ones(1))
    assert total == 2


def test_a_batch_is_one_work_and_a_refused_one_swallows_no_later_sum():
    ranks.run(exchange_in_batches, 2)


def give_up_a_batch(way):
    dist.init_process_group("taketurns")
    if dist.get_rank() == 1:
        dist.isend(torch.ones(2), 0)
        ranks.hear("over")
        return ranks.tell("heard")

    def receive(second, source=1):
        return dist.batch_isend_irecv([dist.P2POp(dist.irecv, got, 1), dist.P2POp(dist.irecv, second, source)])[0]

    got = torch.zeros(2)
    if way == "timeout":
        work = receive(torch.zeros(2))
        while not got.all():
            time.sleep(0.01)
        with pytest.raises(dist.DistBackendError, match="the operation goes on"):
            work.wait(timedelta(milliseconds=100))
        assert not work.is_completed()
        del work
    else:
        with pytest.raises(RuntimeError):
            receive(torch.zeros(1).expand(2)) if way == "tensor" else receive(torch.zeros(2), 5)
    with contextlib.nullcontext() if way == "tensor" else pytest.raises(dist.DistBackendError, match="given up"):
        dist.irecv(got, 1).wait(timedelta(seconds=60))
    ranks.tell("over")
    ranks.hear("heard")  # The store ends with this rank.


@pytest.mark.parametrize("way", ["timeout", "tensor", "source"])
def test_a_batch_that_is_given_up_takes_no_message_or_fails_the_group(way):
    ranks.run(give_up_a_batch, 2, way)


def gather_a_lazy_clone():
    dist.init_process_group("taketurns")
    snapshot = (original := torch.ones(100_000))._lazy_clone()
    if dist.get_rank() == 1:
        ranks.hear("changed")
    dist.all_gather(blocks := [torch.empty(100_000), torch.empty(100_000)], snapshot, async_op=True)
    work = dist.all_reduce(snapshot, async_op=True)
    original.fill_(7)
    ranks.tell("changed")
    work.wait()
    assert torch.cat(blocks).unique() == 1


def test_a_lazy_clone_is_sent_as_it_was():
    ranks.run(gather_a_lazy_clone, 2)


def average_flags():
    dist.init_process_group("taketurns")
    dist.all_reduce(flags := torch.tensor([dist.get_rank() == 1, False]), dist.ReduceOp.AVG)
    assert flags.tolist() == [True, False]


def test_the_average_of_flags_is_true_if_any_is():
    ranks.run(average_flags, 2)
