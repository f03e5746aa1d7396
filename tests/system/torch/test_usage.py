"""Groups, settings and tensors as people really use them."""

import fractions
import os
import socket
import sys
import threading
import time
import weakref
from contextlib import suppress
from datetime import timedelta
from pathlib import Path

import numpy
import pytest
import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from torch.multiprocessing.reductions import StorageWeakRef


def threads_named(name):
    """A thread that has been joined can stay listed for a moment, flagged as exiting, or go while it is read."""
    exiting, count = 4, 0
    for task in Path("/proc/self/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            head, _, fields = (task / "stat").read_text().rpartition(") ")
            count += head.endswith(f" ({name}") and not int(fields.split()[6]) & exiting
    return count


def sum_of_ranks(group=None):
    dist.all_reduce(value := torch.tensor(dist.get_rank()), group=group)
    return value.item()


def use_subgroups(default_backend):
    for _ in range(2):  # The second time, the groups have the same names.
        dist.init_process_group(default_backend)
        for members in ([0, 1], [1, 2, 3], [3], [0, 3]):
            group = dist.new_group(members, backend="taketurns")
            if dist.get_rank() in members:
                assert sum_of_ranks(group) == sum(members)
                dist.all_reduce(large := torch.ones(10_000_000), group=group)  # Load is what starts a lane's thread.
                assert large.min() == large.max() == len(members)
        assert sum_of_ranks() == 6
        if default_backend == "taketurns":
            assert threads_named("taketurns-loop") == 1
            assert threads_named("taketurns-lane") == taketurns_torch.statistics()["lanes"] - 1
        dist.barrier()
        dist.destroy_process_group()
        assert threads_named("taketurns-loop") == threads_named("taketurns-lane") == 0
        os.environ["MASTER_PORT"] = os.environ["NEXT_PORT"]


@pytest.mark.parametrize("default_backend", ["taketurns", "cpu:gloo"])
def test_subgroups_share_one_endpoint(default_backend):
    settings = {"TAKETURNS_LANES": "2", "TAKETURNS_SHARED_MEMORY": "0"}
    ranks.run(use_subgroups, 4, default_backend, NEXT_PORT=str(ranks.free_port()), **settings)
    ranks.run(use_subgroups, 4, default_backend, NEXT_PORT=str(ranks.free_port()), TAKETURNS_LANES="1")


def keep_many_groups():
    dist.init_process_group("taketurns")
    groups = [dist.new_group() for _ in range(1000)]
    assert all(sum_of_ranks(group) == 1 for group in groups)
    dist.destroy_process_group()


def test_a_thousand_groups():
    ranks.run(keep_many_groups, 2)


def without_its_last_byte(tensor):
    tensor.untyped_storage().resize_(tensor.untyped_storage().nbytes() - 1)
    return tensor


def use_odd_tensors():
    dist.init_process_group("taketurns")
    rank = dist.get_rank()

    image = torch.arange(120.0).reshape(2, 3, 4, 5)
    dist.all_reduce(mine := image.contiguous(memory_format=torch.channels_last) if rank else image.clone())
    assert torch.equal(mine, 2 * image)

    dist.all_reduce(weights := torch.ones(3, 4, requires_grad=True).t())
    assert weights.sum() == 24
    with torch.inference_mode():
        assert dist.all_reduce(torch.ones(3, 4).t(), async_op=True).get_future().wait()[0].sum() == 24

    whole = torch.full((2, 50_000), float(rank))
    dist.all_gather_into_tensor(whole.view(-1), whole[rank])
    assert whole.mean(1).tolist() == [0, 1]
    dist.reduce_scatter_tensor(whole[rank], whole.view(-1))
    assert whole[rank].mean() == 2 * rank
    whole = torch.arange(100_000) // 50_000 + 10 * rank
    dist.all_to_all_single(whole, whole)
    assert torch.equal(whole, torch.arange(100_000) // 50_000 * 10 + rank)
    dist.all_gather(parts := [torch.zeros(1), torch.zeros(2)], torch.ones(1).expand(rank + 1))
    assert torch.cat(parts).tolist() == [1, 1, 1]

    dist.all_gather_object(objects := [None, None], {"rank": rank})
    assert objects == [{"rank": 0}, {"rank": 1}]
    if rank == 0:
        assert dist.recv(value := torch.zeros(1), tag=3) == 1 and value == 7
    else:
        dist.send(torch.tensor([7.0]), 0, tag=3)

    for tensor, options, cause in [
        (torch.eye(2).to_sparse(), {"op": dist.ReduceOp.MAX}, "sparse tensors only by SUM"),
        (torch.eye(2).to_sparse_csr(), {}, "only dense tensors|SparseCsr"),
        (torch.ones(2).to(torch.float8_e5m2), {}, "cannot reduce tensors of type Float8_e5m2"),
        (torch.ones(1).expand(3), {}, "expanded tensor"),
        (torch.ones(2), {"op": dist.ReduceOp.BAND}, "cannot reduce float32 by bit_and"),
        (without_its_last_byte(torch.ones(9)[1::7]), {}, "needs 36 bytes, but whose storage has been cut to 35"),
    ]:
        with pytest.raises(RuntimeError, match=cause):
            dist.all_reduce(tensor, **options)
    with pytest.raises(RuntimeError, match="expanded tensor"):
        dist.all_reduce_coalesced([torch.ones(2), torch.ones(2, 1).expand(2, 3)])
    with pytest.raises(RuntimeError, match="got 1 blocks for a group of 2"):
        dist.all_gather([torch.ones(1)], torch.ones(1))
    with pytest.raises(RuntimeError, match="the source is -1"):
        dist.group.WORLD.recv([torch.ones(1)], -1, 0)

    if (child := os.fork()) == 0:
        sys.exit()
    assert os.waitpid(child, 0)[1] == 0
    assert sum_of_ranks() == 1
    dist.all_reduce(torch.ones(1_000_000), async_op=True)  # Neither waited for nor destroyed.


def test_odd_tensors():
    ranks.run(use_odd_tensors, 2)


def rely_on_the_order_of_calls():
    dist.init_process_group("taketurns")
    rank = dist.get_rank()

    def strided(value=1.0):
        return torch.full((64, 64, 16, 16), value).to(memory_format=torch.channels_last)

    def last(tensor):
        return tensor[(-1,) * tensor.dim()].item()

    for _ in range(10):
        for fence in (dist.barrier, lambda: dist.barrier(async_op=True).get_future().wait()):
            work = dist.all_reduce(image := strided(), async_op=True)
            fence()
            assert last(image) == 2 and work.is_completed()
            dist.all_reduce_coalesced(pair := [torch.ones(500_000), torch.ones(500_000)], async_op=True)
            fence()
            assert last(pair[1]) == 2

        work = dist.irecv(image := strided(0.0), 1) if rank == 0 else dist.send(image := strided(), 0)
        dist.barrier()
        assert last(image) == 1

        # Each call takes the result of the one before, whichever of the two goes through a copy.
        dist.all_reduce(square := torch.ones(1000, 1000), async_op=True)
        dist.all_reduce(square.t(), async_op=True)
        dist.all_reduce(square, async_op=True)
        dist.all_reduce_coalesced([square, torch.ones(1)], async_op=True)
        dist.all_gather_into_tensor(both := torch.zeros(2000, 1000), square)
        assert both.min() == both.max() == 16

        # A small call that goes through a copy does not overwrite what a large one has yet to read.
        dist.all_gather_into_tensor(both, square := torch.ones(1000, 1000), async_op=True)
        dist.all_reduce(square[-2:, -2:])
        dist.barrier()
        assert both.min() == both.max() == 1 and last(square) == 2

        # A coalesced call is done only when its largest part is.
        with dist._coalescing_manager():
            dist.all_gather_into_tensor(both, torch.full((1000, 1000), 3.0))
            dist.all_gather_into_tensor(torch.zeros(2), torch.ones(1))
        assert last(both) == both[0, 0] == 3

    dist.all_reduce(image := strided(), async_op=True)
    dist.destroy_process_group()
    assert last(image) == 2


def test_results_that_go_through_a_copy_keep_the_order_of_calls():
    ranks.run(rely_on_the_order_of_calls, 2)


def pass_a_large_call():
    dist.init_process_group("taketurns")
    side = dist.new_group()
    work = dist.all_reduce(large := torch.ones(20_000_000), async_op=True)  # It takes over 3 s.
    assert sum_of_ranks(side) == 1
    dist.all_reduce(middling := torch.ones(100, 1000).t(), group=side)
    dist.all_reduce(sparse := torch.eye(2).to_sparse(), group=side)
    assert not work.is_completed()
    assert sum_of_ranks() == 1
    assert work.is_completed()
    assert large.min() == middling.min() == sparse.to_dense()[1, 1] == 2


def test_small_calls_pass_a_large_one_only_in_another_group():
    ranks.run(pass_a_large_call, 2, TAKETURNS_NIC_RATE="200Mbit", TAKETURNS_SHARED_MEMORY="0")


def sum_sparse_tensors():
    dist.init_process_group("taketurns")
    rank = dist.get_rank()

    def dense_of(rank):  # Rank 0 has no entries, and the others' partly coincide.
        return torch.arange(24.0).reshape(4, 3, 2) * (torch.arange(4) < rank).reshape(4, 1, 1)

    for sparse_dimensions in (1, 2, 3):
        tensor = dense_of(rank).to_sparse(sparse_dimensions)
        dist.all_reduce(tensor, async_op=True)
        (result,) = dist.all_reduce(tensor, async_op=True).get_future().wait()
        assert torch.equal(tensor.to_dense(), 3 * sum(map(dense_of, range(3))))
        assert torch.equal(result.to_dense(), tensor.to_dense())
    with pytest.raises(RuntimeError, match="has the shape"):
        dist.all_reduce(torch.eye(2 + rank).to_sparse())

    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Embedding(4, 2, sparse=True))
    model(torch.tensor([rank, 3, 3])).sum().backward()
    assert torch.allclose(model.module.weight.grad.to_dense()[:, 0], torch.tensor([1, 1, 1, 6]) / 3)


def test_sparse_all_reduce():
    ranks.run(sum_sparse_tensors, 3)


def use_settings(folder):
    rank = int(os.environ["RANK"])

    def start(name, **options):
        store = f"file://{folder}/{name}"
        dist.init_process_group(
            "taketurns", store, timedelta(seconds=60), 2, rank, pg_options=taketurns_torch.Options(**options)
        )

    for name, options, cause in [
        ("a", {"interface": "nonesuch0"}, "no interface 'nonesuch0'"),
        ("b", {"key_file": f"{folder}/key{rank}"}, "their key files differ"),
        ("c", {"key_file": f"{folder}/key0" if rank else None}, "rank 1 read .*/key0"),
        ("d", {"nic_rate": "fast"}, "the setting nic_rate"),
        ("e", {"lanes": -1}, "whole number"),
        ("g", {"ports": "9-1"}, "the setting ports"),
        ("f", {"trust_closed_ports": "perhaps"}, "the setting trust_closed_ports"),
    ]:
        with pytest.raises(ValueError, match=cause):
            start(name, **options)
    settings = {"nic_rate": "1Gbit", "policy": "Fair", "queue_budget": "5ms", "lanes": 1, "shared_memory": False}
    start("good", key_file=f"{folder}/key0", interface="nonesuch0,lo", **settings)
    dist.all_reduce(torch.ones(100_000))
    statistics = taketurns_torch.statistics()
    assert statistics["lanes"] == 1
    assert "session" in [event["kind"] for event in taketurns_torch.events()]
    assert 0 < statistics["flows"][0]["bits_per_second"] <= 1e9
    dist.barrier()
    with open(f"{folder}/good", "rb") as store:
        assert b"1" * 64 not in store.read()
    dist.barrier()
    dist.destroy_process_group()


def test_settings(tmp_path):
    (tmp_path / "key0").write_text("1" * 64 + "\n")
    (tmp_path / "key1").write_text("2" * 64 + "\n")
    ranks.run(use_settings, 2, str(tmp_path))


def join_from_machines_with_no_address():
    socket.gethostname = lambda: f"node{os.environ['RANK']}"
    socket.getaddrinfo = lambda *_, **__: []
    with pytest.warns(match="on both node0 and node1.*TAKETURNS_INTERFACE"):
        dist.init_process_group("taketurns")
    assert sum_of_ranks() == 1


def test_loopback_between_machines_gets_a_warning():
    ranks.run(join_from_machines_with_no_address, 2)


def use_debug_wrapper():
    dist.init_process_group("taketurns")
    with torch.profiler.profile() as profile:
        assert sum_of_ranks() == 1
    assert any(event.name == "taketurns:all_reduce" for event in profile.events())
    assert taketurns_torch.statistics()["flows"]
    dist.destroy_process_group()


def test_debug_wrapper_and_profiler():
    ranks.run(use_debug_wrapper, 2, TORCH_DISTRIBUTED_DEBUG="DETAIL")


def average_integers():
    dist.init_process_group("taketurns")
    rank, average = dist.get_rank(), dist.ReduceOp.AVG
    for dtype in (torch.int8, torch.int32, torch.int64):
        own, expected = torch.tensor([4 + rank, -4 - rank, 127, 0], dtype=dtype), [4, -4, 127, 0]
        dist.all_reduce(whole := own.clone(), average)
        dist.reduce(at_root := own.clone(), 0, average)
        dist.reduce_scatter(listed := own[:2].clone(), list(own.chunk(2)), average)
        with dist._coalescing_manager():
            dist.reduce_scatter_tensor(part := own[:2].clone(), own, average)
            dist.reduce_scatter_tensor(exact := torch.zeros(2), own.float(), average)
        dist.group.WORLD.allreduce_coalesced(pair := [own.clone(), own.clone()], coalesced(average)).wait()
        assert [each.tolist() for each in (whole, *pair)] == [expected] * 3
        assert at_root.tolist() == (own.tolist() if rank else expected)
        assert listed.tolist() == part.tolist() == expected[2 * rank :][:2]
        assert exact.tolist() == [[4.5, -4.5], [127, 0]][rank]


def average_large_integers():
    dist.init_process_group("taketurns")
    rank, average, top = dist.get_rank(), dist.ReduceOp.AVG, 2**63 - 1
    columns = [[top] * 3, [-top - 1] * 3, [top, top, -1], [-top, -top, 1], [top, -top - 1, -1], [2**32 - 1, 2**32, -2]]
    expected = [int(fractions.Fraction(sum(column), 3)) for column in columns]
    own = torch.tensor(columns)[:, rank]
    dist.all_reduce(strided := torch.tensor(columns)[:, rank], average)
    dist.reduce(at_root := own.clone(), 0, average)
    dist.reduce_scatter(listed := own[:2].clone(), list(own.chunk(3)), average)
    with torch.inference_mode():
        dist.reduce_scatter_tensor(part := own[:2].clone(), own, average, async_op=True).get_future().wait()
    shapes = [own[0].clone(), own[:0].clone(), own.clone().view(2, 3), own.repeat(10_000)]
    dist.group.WORLD.allreduce_coalesced(shapes, coalesced(average)).wait()
    assert strided.tolist() == expected
    assert at_root.tolist() == (own.tolist() if rank else expected)
    assert listed.tolist() == part.tolist() == expected[2 * rank :][:2]
    assert [each.tolist() for each in shapes] == [expected[0], [], [expected[:3], expected[3:]], expected * 10_000]


def test_an_average_of_int64_is_exact_though_its_sum_overflows():
    ranks.run(average_large_integers, 3)


def coalesced(operation):
    options = dist.AllreduceCoalescedOptions()
    options.reduceOp = operation
    return options


def test_integers_are_averaged_as_lightning_expects():
    ranks.run(average_integers, 2)


def differ_in_an_average_of_integers():
    dist.init_process_group("taketurns")
    total, average = dist.ReduceOp.SUM, dist.ReduceOp.AVG
    collectives = [
        dist.all_reduce,
        lambda tensor, *rest: dist.reduce(tensor, 0, *rest),
        lambda tensor, *rest: dist.reduce_scatter(tensor, [tensor.clone()] * 2, *rest),
        lambda tensor, *rest: dist.reduce_scatter_tensor(tensor, tensor.repeat(2), *rest),
    ]
    for other in [(2, torch.int16, average), (2, torch.int64, total), (1, torch.int64, average)]:
        count, dtype, operation = other if dist.get_rank() else (2, torch.int32, average)
        for collective in collectives:
            group = dist.new_group()
            with pytest.raises(dist.DistBackendError, match=r"average of int32|called broadcast"):
                collective(torch.ones(count, dtype=dtype), operation, group)
    one, two = torch.tensor([1]), torch.tensor([1, 2])
    if dist.get_rank() == 0:  # A call that is refused changes nothing.
        for blocks in ([one] * 3, [two] * 2):
            with pytest.raises(RuntimeError, match="one block for each"):
                dist.reduce_scatter(one.clone(), blocks, average)
        with pytest.raises(RuntimeError, match="the root is 2"):
            dist.group.WORLD.reduce(one, 2, average)
        (options := dist.BroadcastOptions()).rootRank = 2**32
        with pytest.raises(RuntimeError, match="the root is 4294967296"):
            dist.group.WORLD.broadcast([one], options)
    assert sum_of_ranks() == 1


def test_an_average_of_integers_goes_with_no_other_call():
    ranks.run(differ_in_an_average_of_integers, 2)


def join_columns():
    dist.init_process_group("taketurns")
    for block, whole in [((2, 1), (2, 2)), ((2, 1, 3), (2, 2, 3)), ((1, 2, 1), (1, 2, 2))]:
        with pytest.raises(RuntimeError, match="along the first dimension"):
            dist.all_gather_into_tensor(torch.zeros(whole), torch.zeros(block))
        with pytest.raises(RuntimeError, match="along the first dimension"):
            dist.reduce_scatter_tensor(torch.zeros(block), torch.zeros(whole))
    for block, whole in [((1, 2), (2, 2)), ((2,), (2, 2)), ((2, 1), (2, 2, 1)), ((1, 1, 2), (1, 2, 2))]:
        dist.all_gather_into_tensor(result := torch.empty(whole), torch.full(block, float(dist.get_rank())))
        assert result.flatten().tolist() == [0, 0, 1, 1]


def test_columns_are_not_taken_for_the_rows_of_a_square():
    ranks.run(join_columns, 2)


def use_lazy_views():
    dist.init_process_group("taketurns")
    rank, gloo = dist.get_rank(), dist.new_group(backend="gloo")

    def conjugated():
        """It holds 1 - 2j, lazily on rank 0."""
        return torch.tensor([1 - 2j]) if rank else torch.tensor([1 + 2j]).conj()

    dist.reduce(reduced := conjugated(), 0)
    assert reduced == (1 - 2j if rank else 2 - 4j)
    dist.reduce_scatter_tensor(part := conjugated(), torch.tensor([1j, 1j]).conj())
    assert part == -2j
    dist.all_reduce(negated := conjugated().imag)
    assert negated == -4
    dist.broadcast(negated.fill_(rank + 1), 1)
    assert negated == 2
    for group in (None, gloo):
        dist.all_gather_into_tensor(whole := torch.zeros(2), conjugated().imag, group)
        dist.all_gather(parts := [torch.zeros(1), torch.zeros(1)], conjugated().imag, group)
        assert whole.tolist() == torch.cat(parts).tolist() == [-2, -2]
    with torch.inference_mode(), pytest.raises(RuntimeError, match="sparse tensor of complex numbers"):
        dist.all_reduce(torch.tensor([1j]).to_sparse())
    dist.destroy_process_group(gloo)  # Its thread aborts the process if it frees a tensor while Python ends.


def test_results_reach_lazily_conjugated_and_negated_tensors():
    ranks.run(use_lazy_views, 2)


def replace_the_data_of_pending_calls(way):
    dist.init_process_group("taketurns")
    count, side = 300_000, dist.new_group()
    tensors = [torch.ones(count), torch.ones(count)]
    if dist.get_rank() == 1:
        dist.barrier(side)
        dist.recv(tensors[0].zero_(), 0)
        dist.all_reduce(tensors[1])
        assert (tensors[0] == 1).all() and (tensors[1] == 2).all()
        return dist.barrier() if way == "later call" else None
    works = [dist.isend(tensors[0], 1), dist.all_reduce(tensors[1], async_op=True)]
    storages = [StorageWeakRef(tensor.untyped_storage()) for tensor in tensors]
    for tensor in tensors:
        tensor.data = torch.empty(1)
    assert not any(storage.expired() for storage in storages)
    dist.barrier(side)
    for work in works:
        if way == "wait":
            assert work.wait()
        elif way == "future":
            work.get_future().wait()
        elif way == "done future":
            while not (future := work.get_future()).done():
                time.sleep(0.01)
            future.wait()
        elif way == "later call":
            work.wait() if work is works[0] else dist.barrier()
        while way == "poll" and not work.is_completed():
            time.sleep(0.01)
    assert all(storage.expired() for storage in storages)


@pytest.mark.parametrize("way", ["wait", "future", "done future", "later call", "poll"])
def test_a_call_keeps_the_memory_of_a_tensor_that_is_given_other_data(way):
    ranks.run(replace_the_data_of_pending_calls, 2, way)


def wait_with_the_lock_of_a_finalizer():
    dist.init_process_group("taketurns")
    side, lock, freed_by = dist.new_group(), threading.RLock(), []
    if dist.get_rank() == 1:
        dist.barrier(side)
        return dist.all_reduce(torch.ones(1000))

    def give_back():
        with lock:
            freed_by.append(threading.current_thread())

    tensor = torch.from_numpy(array := numpy.ones(1000, "f"))
    weakref.finalize(array, give_back)
    del array
    with lock:
        work = dist.all_reduce(tensor, async_op=True)
        future = work.get_future()
        tensor.data = torch.empty(0)
        dist.barrier(side)
        deadline = time.monotonic() + 60
        while not future.done() and time.monotonic() < deadline:
            time.sleep(0.01)
        assert future.done()
        work.wait()
    assert freed_by == [threading.current_thread()]


def test_a_finalizer_of_replaced_data_holds_up_no_future():
    ranks.run(wait_with_the_lock_of_a_finalizer, 2)


def compile_a_question_beside_lightning():
    sys.modules["lightning"] = type(sys)("lightning")
    dist.init_process_group("taketurns")
    assert (
        torch.compile(lambda x: x + (dist.get_backend() == "taketurns"), backend="eager", fullgraph=True)(torch.ones(1))
        == 2
    )


@pytest.mark.skipif(torch.__version__ < "2.8", reason="this PyTorch cannot compile get_backend with Gloo either")
def test_compiled_code_may_ask_for_the_backend_beside_lightning():
    ranks.run(compile_a_question_beside_lightning, 1)
