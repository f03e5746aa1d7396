"""Tensors on an accelerator get the bits that they would on the CPU. With TEST_DEVICE=cuda, these run on a GPU."""

import contextlib
import itertools
import os
import signal
import threading

import late_device
import pytest
import ranks
import test_against_gloo as calls
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed import ReduceOp
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks, powerSGD_hook

DEVICE = os.environ.get("TEST_DEVICE", "late")
LAYOUTS = {
    "plain": lambda values: values[: len(values) // 2],
    "strided": lambda values: values[::2],
    "negated": lambda values: values[: len(values) // 2]._neg_view(),
}


@pytest.fixture(scope="module", autouse=True)
def _compiled():
    if DEVICE == "late":
        late_device.compiled()


def join(backend="taketurns", is_bound=False):
    """Returns the device's module."""
    if DEVICE == "late":
        late_device.add()
    dist.init_process_group(backend, device_id=torch.empty(0, device=DEVICE).device if is_bound else None)
    return torch.get_device_module(DEVICE)


def delay(seconds):
    late_device.sleep(seconds) if DEVICE == "late" else torch.cuda._sleep(int(seconds * 2e9))


def written_late(values, seconds=0.002):
    ready, tensor = values.to(DEVICE), torch.zeros_like(values).to(DEVICE)
    delay(seconds)
    return tensor.copy_(ready)


def assert_same_bits(actual, expected, case=""):
    torch.testing.assert_close(actual, expected, rtol=0, atol=0, check_device=False, msg=lambda text: f"{case} {text}")


class Maker(calls.Maker):
    """The order of their addition shows in the last bits."""

    def __init__(self, count, dtype, layout, is_on_device):
        super().__init__(count, dtype, strided=False)
        self.layout, self.is_on_device = LAYOUTS[layout], is_on_device

    def __call__(self, count=None):
        values = (50 * torch.randn(2 * (self.count if count is None else count), generator=self.random)).to(self.dtype)
        return self.layout(written_late(values) if self.is_on_device else values)


def on_cpu(result):
    return [on_cpu(each) for each in result] if isinstance(result, list) else result if result is None else result.cpu()


def compare(call, count, dtype=torch.float32, layout="plain", is_on_device=True, **options):
    group, root = dist.group.WORLD, count % dist.get_world_size()
    expected = call(Maker(count, dtype, layout, False), group, root, **options)
    actual = on_cpu(call(Maker(count, dtype, layout, is_on_device), group, root, **options))
    assert_same_bits(actual, expected, f"{call.__name__} {count} {dtype} {layout} {options}")


def all_gather_in_place(make, group, root):
    whole = make(make.count * group.size())
    dist.all_gather_into_tensor(whole, whole.chunk(group.size())[group.rank()], group)
    return whole


def reduce_scatter_in_place(make, group, root):
    whole = make(make.count * group.size())
    dist.reduce_scatter_tensor(whole.chunk(group.size())[group.rank()], whole, group=group)
    return whole


def all_to_all_in_place(make, group, root):
    dist.all_to_all_single(whole := make(make.count * group.size()), whole, group=group)
    return whole


def all_gather_into_one(make, group, root):
    dist.all_gather([data := make()] * group.size(), make(), group)
    return data


def chain_without_waits(make, group, root):
    data, other = make(), make()
    works = [dist.broadcast(data, root, async_op=True), dist.all_reduce(data, async_op=True)]
    works += [dist.all_reduce(data[1:], async_op=True), dist.all_reduce(other, async_op=True)]
    dist.barrier()
    assert all(work.is_completed() for work in works)
    return [data, other]


def compare_calls():
    join()
    for call, count in itertools.product(calls.COLLECTIVES, [0, 1001, 300_001]):
        compare(call, count)
    for call, count in itertools.product(calls.COLLECTIVES, [1001, 70_001]):
        compare(call, count, layout="strided" if count > 1001 else "negated")
        compare(call, count, is_on_device=dist.get_rank() % 2 == 1)
    overlapping = [all_gather_in_place, reduce_scatter_in_place, all_to_all_in_place, all_gather_into_one]
    for call, count in itertools.product([*overlapping, chain_without_waits], [7, 300_001]):
        compare(call, count)
    for dtype in (torch.bfloat16, torch.complex64, torch.int8, torch.int64, torch.bool):
        compare(calls.all_reduce, 40_001, dtype, "strided", op=ReduceOp.AVG)
    compare(calls.all_gather, 40_001, torch.float8_e5m2, "strided")
    compare(calls.all_reduce, 10_000_001)
    if DEVICE != "late":  # That one has no sparse tensors.
        entries = torch.randn(50, 9).relu().to_sparse(1)
        dist.all_reduce(actual := entries.to(DEVICE))
        dist.all_reduce(entries)
        assert_same_bits(actual.to_dense(), entries.to_dense())
    dist.destroy_process_group()


@pytest.mark.parametrize(("size", "shared_memory"), [(2, "0"), (3, "1")])
def test_every_call(size, shared_memory):
    ranks.run(compare_calls, size, TAKETURNS_SHARED_MEMORY=shared_memory)


def use_streams():
    module = join()
    values = torch.arange(200_000.0)
    making, using = module.Stream(), module.Stream()
    for wait in (lambda work: work.wait(), lambda work: work.get_future().wait()):
        with module.stream(making):
            work = dist.all_reduce(data := written_late(values, 0.05), async_op=True)
        with module.stream(using):
            wait(work)
            assert_same_bits(data.clone().cpu(), 2 * values)

    def copy_late(future):
        result = torch.empty_like(data)
        delay(0.05)
        return result.copy_(future.value()[0])

    peer = 1 - dist.get_rank()
    messages = [dist.P2POp(dist.irecv, torch.empty_like(data), peer), dist.P2POp(dist.isend, data, peer)]
    for work in (dist.all_reduce(written_late(values), async_op=True), dist.batch_isend_irecv(messages)[0]):
        copied = work.get_future().then(copy_late)
        with module.stream(using):
            assert_same_bits(copied.wait().cpu(), 2 * values)

    # What the stream has yet to read must not be overwritten.
    before = torch.empty_like(data)
    delay(0.1 * dist.get_rank())
    before.copy_(data)
    dist.broadcast(data if dist.get_rank() else torch.zeros_like(data), 0)
    assert_same_bits(before.cpu(), 2 * values)
    dist.destroy_process_group()


def test_waits_and_futures_order_streams():
    ranks.run(use_streams, 2)


def overwrite_a_staged_input():
    module = join()
    first, second = module.Stream(), module.Stream()
    for layout in (lambda matrix: matrix[:, 0], lambda matrix: matrix[0]._neg_view(), lambda matrix: matrix[0]):
        matrix, whole = (torch.full(shape, 1.0 + dist.get_rank()).to(DEVICE) for shape in ([32, 32], [64]))
        module.synchronize()
        with module.stream(first):
            delay(0.3 * dist.get_rank())
            gathering = dist.all_gather_into_tensor(whole, layout(matrix), async_op=True)
        with module.stream(second):
            dist.broadcast(matrix, 0)
        assert gathering.wait() and whole.cpu()[::32].abs().tolist() == [1, 2]
    dist.destroy_process_group()


def test_a_later_call_on_another_stream_does_not_overwrite_an_input():
    ranks.run(overwrite_a_staged_input, 2)


def receive_twice_into_one_tensor():
    join()
    for device, step, count in [(DEVICE, 1, 5_000_000), (DEVICE, 1, 1), (DEVICE, 2, 1000), ("cpu", 2, 1000)]:
        data = torch.zeros(step * count).to(device)[::step]
        if dist.get_rank() == 1:
            works = [dist.isend(torch.full([count], value), 0) for value in (1.0, 2.0)]
        else:
            delay(0.2)
            works = [dist.irecv(data, 1) for _ in range(2)]
        assert all(work.wait() for work in reversed(works))
        assert dist.get_rank() == 1 or data.cpu().unique().tolist() == [2], (device, step, count)
    dist.destroy_process_group()


def test_the_later_of_two_messages_into_one_tensor_stays():
    ranks.run(receive_twice_into_one_tensor, 2)


def halve_late(tensor):
    half = tensor / 2
    delay(0.1)
    return tensor.copy_(half)


def read_after_a_callback():
    module, seen = join(), []
    signal.signal(signal.SIGUSR1, lambda *_: seen.append(data.cpu()))
    ways = [lambda: work.wait(), dist.barrier, lambda: list(iter(lambda: work.is_completed(), True))]
    for number, (wait, is_done) in enumerate(itertools.product([*ways, None], [False, True])):
        if dist.get_rank() == 1:
            ranks.hear(number)
        work = dist.all_reduce(data := torch.ones(1000).to(DEVICE), async_op=True)
        if is_done:
            ranks.tell(number)
            work.wait()
        work.get_future().then(lambda done: done.value()[0]).add_done_callback(lambda done: halve_late(done.value()))
        ranks.tell(number)
        with module.stream(module.Stream()):
            signal.raise_signal(signal.SIGUSR1) if wait is None else (wait(), seen.append(data.cpu()))
        work.wait()
        assert seen.pop().unique() == 1, number
    dist.destroy_process_group()


def test_waits_and_handlers_follow_the_kernels_of_callbacks():
    ranks.run(read_after_a_callback, 2)


def use_the_futures_of_a_hook():
    module, futures, streams = join(), [], set()

    def halve(_, buffer):
        streams.add(module.current_stream().stream_id)
        return halve_late(buffer)

    def outer(bucket):
        return dist.all_reduce(bucket, async_op=True).get_future().then(lambda _: halve(_, bucket))

    def awaited(bucket):
        (work := dist.all_reduce(bucket, async_op=True)).wait()
        return work.get_future().then(lambda _: halve(_, bucket))

    def inner(bucket):
        def sum_the_rest(_):
            future = dist.all_reduce(bucket[2:], async_op=True).get_future()
            future.add_done_callback(lambda _: result.set_result(halve(_, bucket)))

        result = torch.futures.Future()
        dist.all_reduce(bucket[:2], async_op=True).get_future().add_done_callback(sum_the_rest)
        return result

    def own(bucket):
        (begun := torch.futures.Future()).then(lambda _: (work := dist.all_reduce(bucket), work))
        result = begun.then(lambda _: halve(_, bucket))
        threading.Thread(target=begun.set_result, args=[None]).start()
        return result

    for start, stream in itertools.product([outer, awaited, inner, own], [module.current_stream(), module.Stream()]):
        with module.stream(stream):
            model = nn.parallel.DistributedDataParallel(layer := nn.Linear(4, 1, bias=False).to(DEVICE))
            model.register_comm_hook(start, lambda hook, bucket: futures.append(hook(bucket.buffer())) or futures[-1])
            model(torch.ones(1, 4).to(DEVICE)).sum().backward()
            with module.stream(module.Stream()):
                assert futures[-1].wait().cpu().unique() == 1, start
            assert layer.weight.grad.cpu().unique() == 1 and streams == {stream.stream_id}, start
        streams.clear()
    dist.destroy_process_group()


def test_a_hooks_callbacks_run_on_its_stream_and_their_futures_order_any_other():
    ranks.run(use_the_futures_of_a_hook, 2)


def capture_beside_a_sum():
    """The sum, its copy to a tensor with strides, and its callback all end during the capture."""
    module, values, has_run = join(), torch.arange(4_000_000.0), threading.Event()
    data, other, stream = values.to(DEVICE), torch.zeros(1).to(DEVICE), module.Stream()
    dist.all_reduce(data[::2])
    ranks.hear("capturing") if dist.get_rank() == 1 else None
    work = dist.all_reduce(data[1::2], async_op=True)
    work.get_future().then(lambda _: has_run.set())
    with torch.cuda.graph(torch.cuda.CUDAGraph(), stream=stream) if DEVICE == "cuda" else late_device.capture(stream):
        if hasattr(torch.Stream, "is_capturing"):
            with pytest.raises(RuntimeError, match="cannot be captured"):
                dist.all_reduce(other)
        ranks.tell("capturing")
        has_run.wait()
        work.wait()
    assert_same_bits(data.cpu(), 2 * values)
    dist.destroy_process_group()


def test_a_graph_can_be_captured_while_a_call_runs():
    ranks.run(capture_beside_a_sum, 2)


def free_the_storage():
    module = join()
    for is_strided in (False, True):
        group, data = dist.new_group(), torch.ones(2_000_000).to(DEVICE)
        tensor = data[::2] if is_strided else data
        if dist.get_rank() == 1:
            ranks.hear(is_strided)
            with contextlib.suppress(dist.DistBackendError):
                dist.broadcast(tensor, 1, group)
            continue
        work = dist.broadcast(tensor, 1, group, async_op=True)
        data.untyped_storage().resize_(0)
        other = torch.full([2_000_000], 7.0).to(DEVICE)
        module.synchronize()
        ranks.tell(is_strided)
        with pytest.raises(dist.DistBackendError, match="storage was moved or shrunk"):
            work.wait()
        assert other.cpu().unique() == 7
    dist.barrier()


def test_a_call_fails_if_its_tensor_loses_its_memory():
    ranks.run(free_the_storage, 2)


def free_early():
    join()
    values = torch.arange(300_000.0)
    for layout in LAYOUTS.values():
        expected = layout(values).repeat(2)
        whole = torch.empty_like(expected, device=DEVICE)
        work = dist.all_gather_into_tensor(whole, layout(written_late(values, 0.02)), async_op=True)
        dist.all_reduce(layout(written_late(values)), async_op=True)
        others = [torch.full_like(values, 7).to(DEVICE) for _ in range(4)]
        work.wait()
        dist.barrier()
        assert_same_bits(whole.cpu(), expected)
        assert all(each.cpu().eq(7).all() for each in others)
    dist.destroy_process_group()


def test_tensors_and_works_may_be_freed_during_a_call():
    ranks.run(free_early, 2)


def make_model(device):
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(32, 256), nn.Tanh(), nn.Linear(256, 256), nn.Tanh(), nn.Linear(256, 4)).to(device)


def train(model, device):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01, foreach=False)
    torch.manual_seed(1 + dist.get_rank())
    for _ in range(4):
        optimizer.zero_grad()
        model(torch.randn(8, 32).to(device)).square().sum().backward()
        optimizer.step()
    return [(each.to_local() if hasattr(each, "to_local") else each).detach().cpu() for each in model.parameters()]


def compare_training(wrap):
    actual, expected = (train(wrap(make_model(device), device), device) for device in (DEVICE, "cpu"))
    if DEVICE == "late":
        assert_same_bits(actual, expected)
    torch.testing.assert_close(actual, expected, rtol=0, atol=1e-3)  # A GPU multiplies in another order.


def train_with_ddp():
    module = join()

    def ddp(hook=None, state=lambda: None, **options):
        def wrap(model, device):
            model = nn.parallel.DistributedDataParallel(model, bucket_cap_mb=0.05, **options)
            if hook:
                model.register_comm_hook(state(), hook)
            return model

        return wrap

    def in_two_halves(_, bucket):
        first, second = bucket.buffer().div_(dist.get_world_size()).tensor_split(2)

        def sum_the_rest(_):
            dist.all_reduce(total := second.clone())
            if not total.is_cpu:
                assert module.current_device() == total.device.index
                delay(0.01)
            second.copy_(total)
            return bucket.buffer()

        return dist.all_reduce(first, async_op=True).get_future().then(sum_the_rest)

    compare_training(ddp())
    compare_training(ddp(find_unused_parameters=True, gradient_as_bucket_view=True))
    compare_training(ddp(default_hooks.fp16_compress_hook))
    compare_training(ddp(powerSGD_hook.powerSGD_hook, lambda: powerSGD_hook.PowerSGDState(None, start_powerSGD_iter=2)))
    for stream in (contextlib.nullcontext(), module.stream(module.Stream())):
        with stream:
            compare_training(ddp(in_two_halves))
    dist.destroy_process_group()


def test_ddp():
    ranks.run(train_with_ddp, 3)


def train_by_messages():
    def swap(_, bucket):
        own, other, peer = bucket.buffer(), torch.empty_like(bucket.buffer()), 1 - dist.get_rank()
        work = dist.batch_isend_irecv([dist.P2POp(dist.irecv, other, peer), dist.P2POp(dist.isend, own, peer)])[0]

        def average(_):
            mean = (own + other) / 2
            if not own.is_cpu:
                delay(0.05)
            return own.copy_(mean)

        return work.get_future().then(average)

    def wrap(model, device):
        (model := nn.parallel.DistributedDataParallel(model)).register_comm_hook(None, swap)
        return model

    module = join()
    for stream in (contextlib.nullcontext(), module.stream(module.Stream())):
        with stream:
            compare_training(wrap)
    dist.destroy_process_group()


def test_ddp_waits_for_the_kernels_of_a_messages_callback():
    ranks.run(train_by_messages, 2)


def train_with_fsdp():
    from torch.distributed.device_mesh import DeviceMesh
    from torch.distributed.fsdp import fully_shard

    def shard(model, device):
        mesh = DeviceMesh.from_group(dist.group.WORLD, device)
        for part in (*model[::2], model):
            fully_shard(part, mesh=mesh)
        return model

    join()
    compare_training(shard)
    dist.destroy_process_group()


def test_fsdp2():
    ranks.run(train_with_fsdp, 3)


def make_meshes():
    from torch.distributed.device_mesh import DeviceMesh, init_device_mesh

    join(is_bound=True)
    mesh = init_device_mesh(DEVICE, (2, 1))
    for dimension, total in enumerate([2, 1]):
        dist.all_reduce(data := written_late(torch.ones(1)), group=mesh.get_group(dimension))
        assert data.item() == total
    assert (DeviceMesh(DEVICE, [1]).get_coordinate() is None) == (dist.get_rank() == 0)
    dist.barrier()
    dist.destroy_process_group()


def test_a_job_that_is_bound_to_its_device_can_make_meshes():
    ranks.run(make_meshes, 2)


def name_the_device():
    join(f"cpu:gloo,{DEVICE}:taketurns")
    compare(calls.pass_round, 70_001)
    cpu_only = dist.new_group(backend="cpu:taketurns")
    with pytest.raises(RuntimeError, match="No backend type associated"):
        dist.all_reduce(torch.ones(3).to(DEVICE), group=cpu_only)
    assert dist.Backend.default_device_backend_map.get(DEVICE) != "taketurns"
    dist.destroy_process_group()


def test_a_group_takes_only_the_devices_that_it_names():
    ranks.run(name_the_device, 2)
