"""last_call_took_effect answers for the program's own call, whichever of its operations fails."""

import contextlib
import functools
import os
import signal
import threading
import time
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell
from taketurns_torch import elastic
from test_interrupts import signal_once_blocked
from torch.distributed import all_gather_object  # As a program may, before the backend has loaded.
from torch.utils._python_dispatch import TorchDispatchMode

SIZE = 3


def calls():
    """Each supported call, with the arguments that hold its results."""
    rank = dist.get_rank()

    def own(rows=2):
        return (torch.arange(2 * rows).view(2, rows) + 100 * rank).t()

    def blocks(is_needed=True):
        return [own() + block for block in range(SIZE)] if is_needed else None

    def in_a_manager(tensors):
        with dist._coalescing_manager():
            for tensor in tensors:
                dist.all_reduce(tensor)

    return {
        "barrier": [dist.barrier],
        "broadcast": [dist.broadcast, own(), 0],
        "all_reduce": [dist.all_reduce, own().contiguous()],
        "average of integers": [dist.all_reduce, own(), dist.ReduceOp.AVG],
        "sparse": [dist.all_reduce, own().to_sparse()],
        "coalesced sum": [dist.all_reduce_coalesced, blocks()],
        "manager": [in_a_manager, blocks()],
        "reduce": [dist.reduce, own(), 0],
        "all_gather": [dist.all_gather, blocks(), own()],
        "all_gather_into_tensor": [dist.all_gather_into_tensor, own(2 * SIZE), own()],
        "coalesced gather": [dist.all_gather_coalesced, [blocks() for _ in range(SIZE)], blocks()],
        "gather": [dist.gather, own(), blocks(rank == 0), 0],
        "scatter": [dist.scatter, own(), blocks(rank == 0), 0],
        "reduce_scatter": [dist.reduce_scatter, own(), blocks()],
        "reduce_scatter_tensor": [dist.reduce_scatter_tensor, own(), own(2 * SIZE)],
        "all_to_all": [dist.all_to_all, blocks(), blocks()],
        "all_to_all_single": [dist.all_to_all_single, own(SIZE), own(SIZE)],
        "all_gather_object": [all_gather_object, [None] * SIZE, "a" * rank],
        "gather_object": [dist.gather_object, "a" * rank, [None] * SIZE if rank == 0 else None, 0],
        "broadcast_object_list": [dist.broadcast_object_list, [rank, "a" * rank], 1],
        "scatter_object_list": [dist.scatter_object_list, [None], [rank, "bb", "ccc"], 1],
    }


def results_of(call):
    def plain(value):
        if isinstance(value, torch.Tensor):
            return value.to_dense().tolist()
        return [plain(item) for item in value] if isinstance(value, list) else value

    return plain(call[1:])


def succeeds(call):
    with contextlib.suppress(RuntimeError):
        call[0](*call[1:])
        return True
    return False


def check_answer(name, call, has_succeeded):
    elastic.shrink()
    took_effect = elastic.generation().last_call_took_effect
    assert succeeds(again := calls()[name])
    assert took_effect >= has_succeeded, name
    assert not took_effect or results_of(call) == results_of(again), name
    dist.all_reduce(answers := torch.tensor(int(took_effect)))
    assert answers in (0, SIZE), name
    return took_effect


class FailingAfter(TorchDispatchMode):
    """Raises once so many collectives have succeeded, as one does whose last packet reaches only the other ranks."""

    def __init__(self, count):
        super().__init__()
        self.left = count

    def __torch_dispatch__(self, operator, _types, arguments=(), options=None):
        result = operator(*arguments, **options or {})
        if operator.namespace == "c10d":
            self.left -= 1
            if self.left == 0:
                dist.Work.unbox(result[-1] if isinstance(result, tuple) else result).wait()
                raise RuntimeError("on purpose")
        return result


def fail_after_each_part():
    dist.init_process_group("taketurns", timeout=timedelta(seconds=60))
    for name in calls():
        with FailingAfter(-1) as counter:
            assert succeeds(calls()[name])
        parts = -1 - counter.left
        for part in range(1, parts + 1):
            call = calls()[name]
            with FailingAfter(part if dist.get_rank() < 2 else -1):
                has_succeeded = succeeds(call)
            assert check_answer(name, call, has_succeeded) == (part == parts), (name, part)


def test_a_call_takes_effect_with_its_last_collective():
    ranks.run(fail_after_each_part, SIZE)


def abort_within_each_call():
    """Rank 2 aborts before its call, in it before the others have come, and at growing times after they have."""
    dist.init_process_group("taketurns", timeout=timedelta(seconds=60))

    def abort(group, delay, go):
        time.sleep(0.02)
        if delay is not None:
            tell(go)
            time.sleep(delay)
        group.abort()
        tell(go)

    for name in calls():
        for delay in ("before", None, 0.001, 0.002, 0.003, 0.005):
            call = calls()[name]
            go = f"go {name} {delay}"
            dist.barrier()
            if dist.get_rank() == 2:
                arguments = dist.group.WORLD, None if delay == "before" else delay, go
                thread = threading.Thread(target=abort, args=arguments)
                for other in range(2):
                    hear(f"{other} is ready to {go}")
                thread.start()
                if delay == "before":
                    thread.join()
                has_succeeded = succeeds(call)
                thread.join()
            else:
                tell(f"{dist.get_rank()} is ready to {go}")
                hear(go)
                has_succeeded = succeeds(call)
            assert not (check_answer(name, call, has_succeeded) and delay == "before")


def test_an_abort_within_a_call_gives_all_ranks_one_true_answer():
    ranks.run(abort_within_each_call, SIZE)


class Unreadable:
    def __reduce__(self):
        return int, ("no number",)


def raise_without_a_fault():
    dist.init_process_group("taketurns")
    for kind, refused in (
        (RuntimeError, lambda: dist.all_reduce(torch.ones(1).expand(2))),
        (RuntimeError, lambda: dist.all_reduce(torch.ones(1), dist.ReduceOp.BAND)),
        (TypeError, lambda: dist.all_gather_object([None, None], threading.Lock())),
        (TypeError, lambda: dist.all_reduce(None)),
        (ValueError, lambda: dist.all_gather([torch.ones(1)] * 2, torch.ones(1).long(), dist.group.WORLD)),
        (TypeError, lambda: dist.broadcast(torch.ones(1), source=0)),
        (TypeError, lambda: dist.gather_object()),
    ):
        dist.barrier()
        with pytest.raises(kind):
            refused()
        elastic.shrink()
        assert not elastic.generation().last_call_took_effect
    with pytest.raises(ValueError, match="no number"):
        dist.all_gather_object([None, None], Unreadable())
    elastic.shrink()
    with pytest.raises(RuntimeError, match="cannot be finished.*no number"):
        assert elastic.generation().last_call_took_effect


def test_a_refused_call_took_no_effect_and_an_unreadable_one_has_no_answer():
    ranks.run(raise_without_a_fault, 2)


def fail_in_a_handler():
    dist.init_process_group("taketurns")

    def save(*_):
        dist.group.WORLD.abort()
        dist.barrier()

    signal.signal(signal.SIGUSR1, save)
    signal_once_blocked("signalled") if dist.get_rank() == 0 else hear("signalled")
    with contextlib.suppress(RuntimeError):
        dist.barrier()
    elastic.shrink()
    assert elastic.generation().last_call_took_effect


def test_a_handler_that_fails_within_a_call_does_not_change_its_answer():
    ranks.run(fail_in_a_handler, 2)


def die_behind_the_debugging_wrapper():
    dist.init_process_group("taketurns", timeout=timedelta(seconds=20))
    dist.all_reduce(torch.ones(1))
    if dist.get_rank() == 1:
        hear("summed")
        os.kill(os.getpid(), signal.SIGKILL)
    tell("summed")
    with pytest.raises(RuntimeError):
        dist.group.WORLD.allreduce([torch.ones(1)]).wait()
    elastic.shrink()
    assert not elastic.generation().last_call_took_effect


def test_a_call_that_the_debugging_wrapper_stops_took_no_effect():
    ranks.run(die_behind_the_debugging_wrapper, 2, ends_badly=[1], TORCH_DISTRIBUTED_DEBUG="DETAIL")


def abort_within_backward():
    dist.init_process_group("taketurns")
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1, bias=False))
    loss = model(torch.tensor([3.0 * dist.get_rank()])).sum()
    if dist.get_rank() == 1:
        hear("ready")
        threading.Timer(1, lambda: (dist.group.WORLD.abort(), tell("aborted"))).start()
    else:
        tell("ready")
        hear("aborted")
    with pytest.raises(RuntimeError):
        loss.backward()
    hear("aborted")
    elastic.shrink()
    try:
        assert not elastic.generation().last_call_took_effect or model.module.weight.grad == 1.5
    except RuntimeError as error:
        assert "part of backward()" in str(error)


def test_a_backward_pass_that_raised_is_not_said_to_have_given_its_gradients():
    ranks.run(abort_within_backward, 2)


def trace_the_collectives(keeps_names):
    c10d, seen, untraced = dist.distributed_c10d, [], dist.all_reduce

    def traced(collective, note):
        def call(*arguments, **options):
            note(collective.__name__)
            return collective(*arguments, **options)

        return functools.wraps(collective)(call) if keeps_names else call

    for name in ("all_reduce", "all_gather_object"):
        setattr(c10d, name, traced(getattr(c10d, name), lambda called: seen.append(called)))
    dist.init_process_group("taketurns")
    c10d.all_gather_object(found := [None, None], "here")
    c10d.all_reduce(total := torch.ones(1))
    assert found == ["here"] * 2 and total == 2 and seen == ["all_gather_object", "all_reduce"]
    with pytest.raises(TypeError):
        (untraced if keeps_names else c10d.all_reduce)("no tensor")
    elastic.shrink()
    assert not elastic.generation().last_call_took_effect


@pytest.mark.parametrize("keeps_names", [False, True])
def test_a_program_may_have_wrapped_the_collectives(keeps_names):
    ranks.run(trace_the_collectives, 2, keeps_names)
