"""Calls on an accelerator's tensors, when the device, a rank or the program gets in the way of their copies."""

import contextlib
import itertools
import os
import signal
import time
from datetime import timedelta

import late_device
import pytest
import ranks
import test_against_gloo as calls
import test_devices
import torch
import torch.distributed as dist
from taketurns_torch import elastic

VALUES = torch.arange(2_000_000.0)
MANY = 1 << 62


@pytest.fixture(scope="module", autouse=True)
def _compiled():
    late_device.compiled()


def join():
    knobs = late_device.add()
    dist.init_process_group("taketurns")
    return knobs, VALUES.to("late")


def wait_until(condition):
    end = time.monotonic() + ranks.PATIENCE / 3
    while not condition():
        assert time.monotonic() < end
        time.sleep(0.002)


def copies(knobs):
    return knobs.copies_to_host + knobs.copies_to_device


def assert_left_alone(knobs, data):
    before = copies(knobs)
    data.copy_(VALUES)
    late_device.synchronize()
    assert torch.equal(data.cpu(), VALUES) and copies(knobs) == before


def overlap():
    knobs, data = join()
    for start in (
        lambda: dist.broadcast(data, 0, async_op=True),
        lambda: dist.irecv(data, 0) if dist.get_rank() else dist.isend(data, 1),
    ):
        data.copy_(VALUES * (dist.get_rank() == 0))
        before = copies(knobs)
        knobs.allowed_copies = MANY if dist.get_rank() else before + 5
        work = start()
        if dist.get_rank():
            wait_until(lambda: copies(knobs) > before)  # noqa: B023
            ranks.tell(start.__code__.co_firstlineno)
        else:
            ranks.hear(start.__code__.co_firstlineno)
            assert not work.is_completed()
        knobs.allowed_copies = MANY
        work.wait()
        assert torch.equal(data.cpu(), VALUES) and knobs.pinned_bytes == 0
    dist.destroy_process_group()


def test_the_first_piece_arrives_before_the_last_is_copied():
    ranks.run(overlap, 2)


def pass_a_late_stream():
    knobs, data = join()
    other, stream = dist.new_group(), late_device.Stream()
    with late_device.stream(stream):
        late_device.stall()
        work = dist.all_reduce(data, async_op=True)
    dist.all_reduce(small := torch.ones(5).to("late"), group=other)
    with pytest.raises(dist.DistBackendError, match="the operation goes on"):
        work.wait(timedelta(seconds=0.05))
    knobs.is_stalled = 0
    work.wait()
    assert torch.equal(data.cpu(), 2 * VALUES) and small.cpu().tolist() == [2] * 5
    dist.destroy_process_group()


def test_a_late_stream_holds_up_neither_the_caller_nor_other_groups():
    ranks.run(pass_a_late_stream, 2)


def stop_in_mid_copy(cause):
    knobs, data = join()
    group = ranks.world_with_timeout(1) if cause == "timeout" else dist.group.WORLD
    knobs.allowed_copies = 3
    work = dist.all_reduce(data, group=group, async_op=True)
    wait_until(lambda: copies(knobs) >= 3)
    ranks.tell(dist.get_rank())
    ranks.hear(1 - dist.get_rank())
    if dist.get_rank() == 1 and cause == "death":
        os.kill(os.getpid(), signal.SIGKILL)
    ours = elastic.native_group(group)
    if cause == "abort" and dist.get_rank() == 1:
        knobs.allowed_copies = MANY
        ours.abort("it was aborted")
        assert_left_alone(knobs, data)
    wait_until(ours.has_failed)
    assert work.is_completed() == (knobs.allowed_copies == MANY)  # Copies that are under way still need the tensor.
    knobs.allowed_copies = MANY
    with pytest.raises(dist.DistBackendError, match={"death": "rank 1"}.get(cause, cause)):
        work.wait()
    assert_left_alone(knobs, data)


@pytest.mark.parametrize("cause", ["death", "abort", "timeout"])
def test_a_call_that_fails_in_mid_copy_then_leaves_its_tensor_alone(cause):
    ranks.run(stop_in_mid_copy, 2, cause, ends_badly=[1] if cause == "death" else [])


def never_reach_the_call(call):
    knobs, data = join()
    group = ranks.world_with_timeout(1 if call in ("broadcast", "receive") else ranks.PATIENCE)
    if dist.get_rank() == 0:
        late_device.stall()
    if call == "broadcast":
        with pytest.raises(dist.DistBackendError, match="timeout"):
            dist.broadcast(data, 1, group)
    elif call == "empty send":  # It reads nothing, so it needs no stream.
        dist.recv(data[:0], 0) if dist.get_rank() else dist.send(data[:0], 1)
    elif call == "receive":
        with pytest.raises(dist.DistBackendError, match="timeout" if dist.get_rank() else "timeout.*late:1 has not"):
            dist.send(data.zero_(), 0, group) if dist.get_rank() else dist.recv(data, 1, group)
    elif dist.get_rank() == 1:
        work = dist.isend(torch.zeros(3), 0, group)
        dist.send(torch.ones(1), 0, group)  # Small messages arrive in order.
        with pytest.raises(dist.DistBackendError, match="aborted"):
            work.wait()
    else:
        work = dist.irecv(data[:3], 1, group)
        dist.recv(torch.ones(1), 1, group)
        assert not work.is_completed()
        group.abort()
        with pytest.raises(dist.DistBackendError, match="aborted"):
            work.wait()
    knobs.is_stalled = 0
    assert_left_alone(knobs, data)
    assert dist.get_rank() == 1 or copies(knobs) == 0


@pytest.mark.parametrize("call", ["broadcast", "receive", "aborted receive", "empty send"])
def test_a_device_that_hangs_cannot_outlast_a_timeout_or_an_abort(call):
    ranks.run(never_reach_the_call, 2, call)


def lose_the_device(working_copies):
    knobs, data = join()
    if dist.get_rank() == 0:
        knobs.working_copies = working_copies
    with pytest.raises(dist.DistBackendError, match="a copy between the host and late:1 has failed: late: the device"):
        dist.broadcast(data, int(working_copies == 0))
        dist.barrier()


@pytest.mark.parametrize("working_copies", [0, 4])
def test_a_failed_copy_fails_the_group(working_copies):
    ranks.run(lose_the_device, 2, working_copies)


def run_out_of_memory():
    knobs, data = join()
    if dist.get_rank() == 0:
        knobs.pinned_limit = knobs.device_limit = 1000
        with pytest.raises(torch.OutOfMemoryError, match="8000000 bytes of pinned host memory for a tensor on late:1"):
            dist.all_reduce(data)
        with pytest.raises(torch.OutOfMemoryError, match="a tensor on late:1 is not contiguous.*late: out of memory"):
            dist.all_reduce(data[::2])
        knobs.pinned_limit = knobs.device_limit = MANY
    with pytest.raises(RuntimeError, match="one accelerator in a call, and got late:0 and late:1"):
        dist.all_gather([data.to("late:0"), data], data)
    dist.all_reduce(data)
    assert torch.equal(data.cpu(), 2 * VALUES)
    dist.destroy_process_group()


def test_a_call_without_memory_raises_and_can_be_repeated():
    ranks.run(run_out_of_memory, 2)


def fail_each_allocation():
    """A call that raises OutOfMemoryError can be repeated, and any other failure must fail the group."""
    knobs, _ = join()
    for call, dtype, layout in [
        *((calls.all_reduce, dtype, "strided") for dtype in (torch.int32, torch.int64)),
        *((call, torch.float32, "strided") for call in calls.COLLECTIVES if call is not calls.pass_round),
    ]:
        options = {"op": dist.ReduceOp.AVG} if dtype != torch.float32 else {}
        expected = call(test_devices.Maker(100, dtype, layout, False), dist.group.WORLD, 0, **options)
        with failing_allocations(knobs, dist.get_rank() == 0):
            actual = call(test_devices.Maker(100, dtype, layout, True), dist.group.WORLD, 0, **options)
        test_devices.assert_same_bits(test_devices.on_cpu(actual), expected, call.__name__)
    dist.destroy_process_group()


class failing_allocations(torch.utils._python_dispatch.TorchDispatchMode):  # noqa: N801
    """Makes each collective with no allocation that works, then with one, and so on. None works during its wait."""

    def __init__(self, knobs, is_failing):
        super().__init__()
        self.knobs, self.is_failing = knobs, is_failing

    def __torch_dispatch__(self, function, types, arguments=(), options=None):
        if function.namespace != "c10d" or not self.is_failing:
            return function(*arguments, **(options or {}))
        for self.knobs.working_allocations in itertools.count():
            with contextlib.suppress(torch.OutOfMemoryError):
                result = function(*arguments, **(options or {}))
                break
        self.knobs.working_allocations = 0
        dist.Work.unbox(result[-1] if isinstance(result, tuple) else result).wait()
        self.knobs.working_allocations = MANY
        return result


def test_a_call_runs_out_of_memory_only_before_it_has_begun():
    ranks.run(fail_each_allocation, 2)


def free_a_tensor_in_doubt(device):
    """The scatter takes effect among the survivors, while rank 1's copies stand still or its result is in a copy."""
    knobs, data = join()
    rank, data = dist.get_rank(), data.to(device)
    knobs.allowed_copies = 0 if rank == 1 else MANY
    if rank == 2:
        data = data.to("late")
        late_device.stall()
    blocks = [VALUES[::2].clone()] * 3 if rank == 0 else None
    work = dist.scatter(data[::2] if device == "cpu" else data[: len(data) // 2], blocks, 0, async_op=True)
    if rank == 2:
        time.sleep(3)
        os.kill(os.getpid(), signal.SIGKILL)
    wait_until(elastic.native_group().has_failed)
    knobs.allowed_copies = MANY
    with pytest.raises(dist.DistBackendError):
        work.wait()
    data.untyped_storage().resize_(0 if rank == 1 else data.nbytes)
    other = torch.full_like(VALUES, 7).to(device)
    late_device.synchronize()
    elastic.shrink()
    assert other.cpu().unique() == 7
    if rank == 1:
        with contextlib.suppress(RuntimeError):  # It raises if the call took effect.
            assert not elastic.generation().last_call_took_effect
    dist.barrier()


@pytest.mark.parametrize("device", ["late", "cpu"])
def test_a_change_writes_no_result_to_memory_that_has_been_freed(device):
    ranks.run(free_a_tensor_in_doubt, 3, device, ends_badly=[2])


def hang_a_pooled_stream():
    knobs, data = join()
    dist.all_reduce(data[::2])
    for stream in [late_device.Stream(priority=-1) for _ in range(8)][1:]:
        with late_device.stream(stream):
            late_device.stall()
    dist.all_reduce(data[1::2], async_op=True).get_future().wait()
    assert torch.equal(data.cpu(), 2 * VALUES)
    dist.destroy_process_group()


def test_a_call_avoids_the_streams_of_the_pool_that_hang():
    ranks.run(hang_a_pooled_stream, 2)


def hang_a_copy(cause):
    knobs, data = join()
    group = ranks.world_with_timeout(ranks.PATIENCE if cause == "aborted" else 10)
    if dist.get_rank() == 0:
        with contextlib.suppress(dist.DistBackendError):
            dist.broadcast(-VALUES, 0, group)
        return ranks.hear("done")
    knobs.allowed_copies = 1
    work = dist.broadcast(data, 0, group, async_op=True)
    wait_until(lambda: copies(knobs) == 1 or work.is_completed())
    if cause == "aborted":
        elastic.native_group(group).abort("it was aborted")
    with pytest.raises(dist.DistBackendError, match="aborted|timeout"):
        work.wait()
    data.copy_(VALUES)
    reached = late_device.current_stream().record_event()
    reached.query()
    time.sleep(0.5)
    knobs.allowed_copies = MANY
    late_device.synchronize()
    assert torch.equal(data.cpu(), VALUES)
    ranks.tell("done")


@pytest.mark.parametrize("cause", ["aborted", "timeout"])
def test_a_call_gives_up_on_a_copy_that_hangs_and_orders_the_callers_stream_after_it(cause):
    ranks.run(hang_a_copy, 2, cause)


def hang_a_callbacks_kernel():
    _, data = join()
    group = ranks.world_with_timeout(ranks.PATIENCE)
    (work := dist.all_reduce(data, group=group, async_op=True)).wait()
    elastic.native_group(group).set_timeout(1)
    ranks.tell(dist.get_rank())
    ranks.hear(1 - dist.get_rank())
    work.get_future().then(lambda _: late_device.stall())
    with pytest.raises(dist.DistBackendError, match="has not run the kernels of a callback"):
        work.wait()


def test_a_callbacks_kernel_that_hangs_meets_the_timeout():
    ranks.run(hang_a_callbacks_kernel, 2)


def go_on_without_a_rank():
    knobs, data = join()
    dist.barrier()
    if dist.get_rank() == 2:
        os.kill(os.getpid(), signal.SIGKILL)
    with pytest.raises(dist.DistBackendError):
        dist.all_reduce(data.clone())
    elastic.shrink()
    dist.all_reduce(data)
    assert torch.equal(data.cpu(), 2 * VALUES)
    dist.destroy_process_group()


def test_a_shrunk_group_takes_device_tensors():
    ranks.run(go_on_without_a_rank, 3, ends_badly=[2])


def receive_across_a_change():
    _, data = join()
    if dist.get_rank() == 0:
        late_device.sleep(1)
        work = dist.irecv(data, 1)
    else:
        (work := dist.isend(2 * data, 0)).wait()
    elastic.shrink()
    work.wait()
    assert dist.get_rank() == 1 or torch.equal(data.cpu(), 2 * VALUES)
    dist.destroy_process_group()


def test_a_change_loses_no_message_whose_send_has_succeeded():
    ranks.run(receive_across_a_change, 2)


def exit_during_copies(call):
    knobs, data = join()
    knobs.allowed_copies, data = 0, data.repeat(3)  # Those in flight go on when the device is unloaded.
    if dist.get_rank() == 0:
        dist.broadcast(data.cpu(), 0) if call == "broadcast" else dist.send(data.cpu(), 1)
        ranks.tell("sent")
        ranks.hear("heard")
    else:
        dist.kept_work = dist.broadcast(data, 0, async_op=True) if call == "broadcast" else dist.irecv(data, 0)
        ranks.hear("sent")
        ranks.tell("heard")


@pytest.mark.parametrize("call", ["broadcast", "receive"])
def test_no_copy_begins_once_an_exit_has_unloaded_the_device(call):
    ranks.run(exit_during_copies, 2, call)


def save_during_a_receive():
    _, data = join()

    def save(*_):
        ranks.tell("handling")
        ranks.hear("done")
        late_device.synchronize()
        seen.append(data.cpu())

    if dist.get_rank() == 0:
        seen = []
        signal.signal(signal.SIGUSR1, save)
        work = dist.irecv(data, 1)
        signal.raise_signal(signal.SIGUSR1)
        work.wait()
        assert torch.equal(seen[0], VALUES) and torch.equal(data.cpu(), 2 * VALUES)
    else:
        ranks.hear("handling")
        dist.send(2 * data, 0)
        ranks.tell("done")
    dist.destroy_process_group()


def test_a_receives_tensor_stays_as_it_is_during_a_signal_handler():
    ranks.run(save_during_a_receive, 2)


def write_during_sums():
    """The second sum waits for the first one's rate, and has asked for none of its data."""
    os.environ["TAKETURNS_INTERFACE"] = f"127.0.0.1{os.environ['RANK']}"  # Only three hosts measure rates.
    _, data = join()
    tensors = [data, data.clone()]

    seen = []

    def overwrite(*_):
        for tensor in tensors:
            seen.append(tensor.cpu())
            tensor.zero_()

    if dist.get_rank() > 0:
        ranks.hear("signalled")
        time.sleep(1)
    works = [dist.all_reduce(tensor, async_op=True) for tensor in tensors]
    ranks.tell("signalled")
    signal.signal(signal.SIGUSR1, overwrite)
    signal.raise_signal(signal.SIGUSR1)
    assert all(work.wait() for work in works) and not any(tensor.cpu().any() for tensor in tensors)
    assert torch.equal(torch.stack(seen), 3 * VALUES.expand(2, -1))
    dist.destroy_process_group()


def test_a_signal_handler_sees_whole_sums_and_what_it_writes_enters_none():
    ranks.run(write_during_sums, 3, TAKETURNS_SHARED_MEMORY="0")


def leave_kernels_behind(is_awaited):
    """The message arrives during the handler, whose kernels run only after it has returned or waited."""
    _, data = join()

    def swap(*_):
        ranks.tell("handling")
        ranks.hear("done")
        late_device.sleep(0.5)
        saved.copy_(data)
        data.copy_(saved)
        if is_awaited:
            work.wait()

    if dist.get_rank() == 0:
        saved = torch.empty_like(data)
        signal.signal(signal.SIGUSR1, swap)
        work = dist.irecv(data, 1)
        signal.raise_signal(signal.SIGUSR1)
        work.wait()
        assert torch.equal(saved.cpu(), VALUES) and torch.equal(data.cpu(), 2 * VALUES)
    else:
        ranks.hear("handling")
        dist.send(2 * data, 0)
        ranks.tell("done")
    dist.destroy_process_group()


@pytest.mark.parametrize("is_awaited", [False, True])
def test_a_message_follows_the_kernels_of_a_signal_handler(is_awaited):
    ranks.run(leave_kernels_behind, 2, is_awaited)
