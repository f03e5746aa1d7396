"""What a rank still does as it exits or destroys its groups."""

import atexit
import code
import contextlib
import ctypes
import functools
import gc
import multiprocessing
import os
import subprocess
import sys
import threading
import time
import types
import weakref
from datetime import timedelta

import pytest
import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from ranks import hear, tell


def sum_in_an_exit_handler():
    def report():
        dist.all_reduce(total := torch.ones(1))
        dist.barrier(dist.new_group())
        print(f"total {total.item()}")

    atexit.register(report)
    dist.init_process_group("taketurns")


def test_an_earlier_exit_handler_finds_the_group_open():
    assert all("total 2.0" in output for output in ranks.run(sum_in_an_exit_handler, 2))


class Reporter:
    def __del__(self):
        time.sleep(dist.get_rank())
        dist.barrier(async_op=True)
        dist.all_reduce(total := torch.ones(2))
        dist.barrier()
        try:
            dist.barrier(async_op=True).get_future()
        except RuntimeError:
            dist.destroy_process_group()
            print(f"total {total.min().item()}")


def sum_in_a_finalizer():
    dist.init_process_group("taketurns")
    threading.Thread(target=dist.recv, args=[torch.ones(1), 1 - dist.get_rank()], daemon=True).start()
    sys.modules["__main__"].reporter = Reporter()


def test_a_finalizer_at_exit_finds_the_group_open():
    assert all("total 2.0" in output for output in ranks.run(sum_in_a_finalizer, 2))


class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)


def come_back_for_the_gil_at_exit():
    def call_and_linger():
        dist.barrier()
        has_called.set()
        while True:  # This stands for a slow return from that call.
            store.check(["key"])

    dist.init_process_group("taketurns")
    store, has_called = dist.HashStore(), threading.Event()
    threading.Thread(target=call_and_linger, daemon=True).start()
    has_called.wait()
    sys.modules["__main__"].finalizer = SlowFinalizer()


def test_a_daemon_thread_may_return_from_a_call_as_python_ends():
    ranks.run(come_back_for_the_gil_at_exit, 2)


def be_elsewhere_at_exit(place):
    def stay(*_):
        has_come.set()
        while True:
            store.check(["key"]) if place == "before the first call" else time.sleep(0.001)

    def train(hook):
        model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
        model.register_comm_hook(None, hook)
        model(torch.ones(1)).backward()

    def stay_in_a_callback(_, bucket):
        return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(lambda _: (time.sleep(1), stay()))

    dist.init_process_group("taketurns")
    store, has_come, future = dist.HashStore(), threading.Event(), torch.futures.Future()
    future.add_done_callback(stay)
    native = taketurns_torch.extension.load()
    ways = {
        "before the first call": stay,
        "in a callback": lambda: future.set_result(None),
        "in a hook": lambda: train(lambda _, bucket: stay()),
        "after backward": lambda: train(stay_in_a_callback),
        "before a hook's collective": lambda: (native.call_before_calls(stay), dist.barrier()),
    }
    threading.Thread(target=ways[place], daemon=True).start()
    has_come.wait()
    sys.modules["__main__"].finalizer = SlowFinalizer()


@pytest.mark.parametrize(
    "place", ["before the first call", "in a callback", "in a hook", "after backward", "before a hook's collective"]
)
def test_a_daemon_thread_may_be_anywhere_as_python_ends(place):
    ranks.run(be_elsewhere_at_exit, 1, place)


def keep_a_list_of_all_objects():
    exit_during_a_callback()
    sys.modules["__main__"].objects = gc.get_objects()


def test_a_list_of_all_objects_does_not_put_the_exit_off():
    assert "saved" in ranks.run(keep_a_list_of_all_objects, 2)[0]


def exit_while_gloo_frees_a_tensor():
    def free_slowly():
        is_freeing.set()
        end = time.thread_time() + 0.05
        while time.thread_time() < end:
            pass

    dist.init_process_group("taketurns")
    group, is_freeing, values = dist.new_group(backend="gloo"), threading.Event(), torch.ones(1)
    if dist.get_rank() == 1:
        hear("dropped")
        return dist.all_reduce(values, group=group)
    weakref.finalize(memory := values.numpy(), free_slowly)
    dist.all_reduce(torch.from_numpy(memory), group=group, async_op=True)
    del memory
    tell("dropped")
    assert is_freeing.wait(60)
    sys.modules["__main__"].finalizer = SlowFinalizer()


def test_gloos_thread_may_be_freeing_a_tensor_at_exit():
    ranks.run(exit_while_gloo_frees_a_tensor, 2)


def call_on_a_thread_before_a_finalizer():
    dist.init_process_group("taketurns")
    (thread := threading.Thread(target=dist.barrier)).start()
    thread.join()
    sys.modules["__main__"].reporter = Reporter()


def test_a_finalizer_finds_a_group_open_that_another_thread_has_used():
    assert all("total 2.0" in output for output in ranks.run(call_on_a_thread_before_a_finalizer, 2))


def exit_during_a_callback():
    dist.init_process_group("taketurns")
    if dist.get_rank() == 1:
        hear("attached")
        return dist.barrier()
    began = threading.Event()
    dist.barrier(async_op=True).get_future().then(lambda _: (began.set(), time.sleep(5), print("saved")))
    tell("attached")
    began.wait()


def test_exit_waits_for_a_callback():
    assert "saved" in ranks.run(exit_during_a_callback, 2)[0]


def exit_before_a_late_rank(with_callback):
    dist.init_process_group("taketurns")
    if dist.get_rank() == 0:
        work = dist.broadcast(torch.from_numpy(torch.ones(300, 300).numpy()), 0, async_op=True)
        return work.get_future().then(print) if with_callback else None
    time.sleep(6)
    dist.broadcast(values := torch.zeros(300, 300), 0)
    assert values.min() == 1


@pytest.mark.parametrize("with_callback", [False, True])
def test_exit_waits_for_a_collective(with_callback):
    ranks.run(exit_before_a_late_rank, 2, with_callback)


def broadcast_and_return(ending):
    dist.init_process_group("taketurns")
    if dist.get_rank() == 1:
        time.sleep(4)
        if ending == "exception":
            with pytest.raises(dist.DistBackendError, match="rank 0 left the group without finishing"):
                dist.broadcast(torch.zeros(300, 300), 0)
            return
        dist.broadcast(values := torch.zeros(300, 300), 0)
        assert values.min() == 1
        return
    broadcast = functools.partial(dist.broadcast, torch.ones(300, 300), 0, async_op=True)
    if ending == "thread":
        return threading.Timer(1, broadcast).start()
    work = broadcast()
    if ending == "callback":
        work.get_future().then(lambda _: print("saved"))
    if ending == "data loader":
        assert len(list(torch.utils.data.DataLoader(range(4), num_workers=2, multiprocessing_context="fork"))) == 4
    assert ending != "exception"


def run_in_a_worker(method, ending):
    if ending == "second job":
        dist.init_process_group("taketurns", store=dist.HashStore(), rank=0, world_size=1)
        dist.destroy_process_group()
    (worker := multiprocessing.get_context(method).Process(target=broadcast_and_return, args=[ending])).start()
    worker.join()
    assert worker.exitcode == (ending == "exception" and os.environ["RANK"] == "0")


@pytest.mark.parametrize(
    ("method", "ending"),
    [("forkserver", "return")]
    + [("fork", ending) for ending in ["return", "callback", "thread", "data loader", "second job", "exception"]],
)
def test_a_forked_worker_leaves_as_a_script_does(method, ending):
    assert ("saved" in ranks.run(run_in_a_worker, 2, method, ending)[0]) == (ending == "callback")


def be_ahead_in_one_group_each():
    dist.init_process_group("taketurns")
    groups = [dist.new_group() for _ in range(2)]
    dist.barrier(groups[dist.get_rank()], async_op=True)
    dist.barrier()
    assert isinstance(vars(SystemExit)["code"], types.MemberDescriptorType)
    assert isinstance(os._exit, types.BuiltinFunctionType)


def be_ahead_in_a_worker():
    (worker := multiprocessing.get_context("fork").Process(target=be_ahead_in_one_group_each)).start()
    worker.join()
    assert worker.exitcode == 0


@pytest.mark.parametrize("job", [be_ahead_in_one_group_each, be_ahead_in_a_worker])
def test_ranks_that_exit_with_calls_pending_in_different_groups_do_not_wait_for_each_other(job):
    ranks.run(job, 2)


def end_well_after_a_caught_exit(raises):
    dist.init_process_group("taketurns")
    with pytest.raises(SystemExit) as caught:
        sys.exit(2)
    assert caught.value.code == 2
    if dist.get_rank() == 1:
        time.sleep(5)
        return dist.barrier()
    dist.barrier(async_op=True).get_future().then(lambda done: (done.value(), print("saved")))
    if raises:
        raise SystemExit


@pytest.mark.parametrize("raises", [False, True])
def test_only_the_last_status_counts(raises):
    assert "saved" in ranks.run(end_well_after_a_caught_exit, 2, raises)[0]


def exit_beside_daemon_threads():
    dist.init_process_group("taketurns")
    for _ in range(8 if dist.get_rank() == 0 else 0):
        threading.Thread(target=dist.recv, args=[torch.ones(1), 1], daemon=True).start()
    time.sleep(1)
    if dist.get_rank() == 1:
        with pytest.raises(dist.DistBackendError, match="rank 0 has left"):
            dist.recv(torch.ones(1), 0)


def test_exit_wakes_no_daemon_thread():
    assert "Traceback" not in ranks.run(exit_beside_daemon_threads, 2)[0]


def exit_beside_readers_of_statistics():
    def export():
        while True:
            with contextlib.suppress(RuntimeError, ValueError):
                taketurns_torch.prometheus()

    dist.init_process_group("taketurns")
    for _ in range(8):
        threading.Thread(target=export, daemon=True).start()
    time.sleep(0.2)


def test_a_daemon_thread_that_reads_statistics_aborts_no_exit():
    ranks.run(exit_beside_readers_of_statistics, 4)


SLOW_STORE = """
import time, torch.distributed as dist
store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
print(store.port, flush=True)
time.sleep(100)
"""
ANSWERED_AT_EXIT = """
import os, signal, sys, time, torch.distributed as dist
port, host, when = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
class Finalizer:
    def __del__(self, kill=os.kill, sleep=time.sleep, host=host, resume=signal.SIGCONT):
        kill(host, resume)
        sleep(1)
finalizer = Finalizer()
def pause_store(*_):
    os.kill(host, signal.SIGSTOP)
    time.sleep(1.5)
    raise SystemExit(0)
signal.signal(signal.SIGALRM, pause_store)
if when == "joining":
    import taketurns_torch.extension
    taketurns_torch.extension.load()
    signal.alarm(2)
store = dist.TCPStore("127.0.0.1", port)
dist.init_process_group("taketurns", store=store, rank=0, world_size=2 if when == "joining" else 1)
pause_store()
"""


@pytest.mark.parametrize("when", ["joining", "joined"])
def test_a_store_that_answers_while_python_ends_aborts_nothing(when):
    with subprocess.Popen([sys.executable, "-c", SLOW_STORE], stdout=subprocess.PIPE, text=True) as host:
        try:
            command = [sys.executable, "-c", ANSWERED_AT_EXIT, host.stdout.readline(), str(host.pid), when]
            rank = subprocess.run(command, capture_output=True, text=True, timeout=90, check=False)
        finally:
            host.kill()
    assert rank.returncode == 0, rank.stderr


def fail_with_a_collective_under_way(way, has_monitor=True):
    for tool in range(6 if hasattr(sys, "monitoring") and not has_monitor else 0):
        sys.monitoring.use_tool_id(tool, "taken")
    dist.init_process_group("taketurns")
    if dist.get_rank() == 1:
        future = dist.barrier(async_op=True).get_future()
        if way == "raised status":
            raise SystemExit(3)
        future.then(print)
        if way == "raised status and callback":
            raise type("Exit", (SystemExit,), {})("failed")
        sys.exit(3) if way == "status" else 1 / 0
    with pytest.raises(dist.DistBackendError, match="rank 1 has left"):
        dist.recv(torch.ones(1), 1)


@pytest.mark.parametrize("has_monitor", [True, False])
@pytest.mark.parametrize("way", ["status", "raised status", "raised status and callback", "exception"])
def test_a_rank_that_fails_does_not_wait_for_its_collectives(way, has_monitor):
    ranks.run(fail_with_a_collective_under_way, 2, way, has_monitor, ends_badly=[1])


def end_well_after_a_printed_exception(way):
    """Rank 1's callback needs rank 0, which comes later than a failed rank would wait."""
    dist.init_process_group("taketurns")
    if dist.get_rank() == 0:
        time.sleep(3)
        return dist.all_reduce(torch.ones(1))
    dist.all_reduce(torch.ones(1), async_op=True).get_future().then(lambda done: print("sum", done.value()[0].item()))
    if way == "console":
        code.InteractiveConsole().push("1 / 0")
    elif way == "C":
        ctypes.pythonapi.PyRun_SimpleString(b"1 / 0")
    else:
        try:
            int("one")
        except ValueError:  # As pytest does for a test that is expected to fail.
            sys.last_type, sys.last_value, sys.last_traceback = sys.exc_info()
    assert sys.last_value


@pytest.mark.parametrize("way", ["console", "C", "pytest"])
def test_an_exception_that_was_only_printed_does_not_cut_the_exit_short(way):
    assert "sum 2.0" in ranks.run(end_well_after_a_printed_exception, 2, way)[1]


def fail_after_joining_on_a_thread():
    (thread := threading.Thread(target=dist.init_process_group, args=["taketurns"])).start()
    thread.join()
    if dist.get_rank() == 1:
        dist.barrier(async_op=True).get_future().then(print)
        sys.exit(3)
    with pytest.raises(dist.DistBackendError, match="rank 1 has left"):
        dist.recv(torch.ones(1), 1)


def test_the_status_is_known_if_another_thread_has_loaded_the_backend():
    ranks.run(fail_after_joining_on_a_thread, 2, ends_badly=[1])


def beat_for_ever(destroys):
    dist.init_process_group("taketurns")

    def beat(done):
        done.value()
        time.sleep(0.05)
        dist.all_reduce(torch.ones(1_000_000), async_op=True).get_future().add_done_callback(beat)

    dist.all_reduce(torch.ones(1_000_000), async_op=True).get_future().add_done_callback(beat)
    if destroys:
        dist.destroy_process_group()


@pytest.mark.parametrize("destroys", [False, True])
def test_an_endless_chain_of_callbacks_does_not_keep_a_rank(destroys):
    ranks.run(beat_for_ever, 2, destroys)


def destroy_at_once():
    dist.init_process_group("taketurns")
    dist.all_reduce(values := torch.ones(30_000_000), async_op=True)
    dist.destroy_process_group()
    assert values.min() == 2


def test_destroying_waits_in_debug_mode_too():
    ranks.run(destroy_at_once, 2, TORCH_DISTRIBUTED_DEBUG="DETAIL")


def destroy_many_groups_after_an_error():
    dist.init_process_group("taketurns")
    groups = [dist.new_group() for _ in range(20)]
    store = dist.distributed_c10d._get_default_store()
    if dist.get_rank() == 0:
        store.wait(["destroyed"])
        return
    for group in groups:
        dist.barrier(group, async_op=True)
    try:
        raise ZeroDivisionError
    except ZeroDivisionError:
        began = time.monotonic()
        dist.destroy_process_group()
    store.set("destroyed", "")
    assert time.monotonic() - began < len(groups)


def test_groups_share_one_grace_period():
    ranks.run(destroy_many_groups_after_an_error, 2)


def serve_after_a_worker_has_left(sender):
    dist.init_process_group("taketurns")
    rank, tensor = dist.get_rank(), torch.zeros(1)
    group = None if sender else dist.new_group(timeout=timedelta(seconds=8 if rank == 0 else 60))
    if rank == 2:
        return
    if rank == 1 and sender == "timer":
        threading.Timer(8, dist.send, [torch.ones(1), 0]).start()
    outcome = pytest.raises(dist.DistBackendError, match="rank 2 has left")
    with contextlib.nullcontext() if sender else outcome:
        if rank == 0:
            dist.send(tensor, dist.recv(tensor, group=group))
        else:
            dist.recv(tensor, 0, group)


@pytest.mark.parametrize("sender", [None, "timer"])
def test_a_departure_fails_a_receive_from_any_source_only_if_nobody_can_send(sender):
    ranks.run(serve_after_a_worker_has_left, 3, sender)
