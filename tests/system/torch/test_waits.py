"""Every kind of wait ends when the rank that it needs dies, leaves, gives up or asks for a change, at Ctrl-C, and at
its deadline. A change lets the calls finish that it has not doomed."""

import contextlib
import multiprocessing
import os
import signal
import tempfile
import threading
import time
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist
from ranks import hear, tell
from taketurns_torch import elastic, gloo_groups

NEVER = timedelta(hours=1)
SOON = timedelta(seconds=3)
LIMIT = 120  # Seconds, for what must not wait for a timeout.


# Rank 1 waits for rank 0.
WAITS = {
    "recv": lambda group, *_: dist.recv(torch.ones(1), 0, group),
    "any source": lambda group, *_: dist.recv(torch.ones(1), group=group),
    "send": lambda group, *_: dist.send(torch.ones(1), 0, group),
    "large send": lambda group, *_: dist.send(torch.ones(1 << 20), 0, group),
    "batch": lambda group, *_: dist.batch_isend_irecv([dist.P2POp(dist.irecv, torch.ones(1), 0, group)] * 2)[0].wait(),
    "future": lambda group, *_: dist.irecv(torch.ones(1), 0, group).get_future().wait(),
    "collective": lambda group, *_: dist.all_reduce(torch.ones(1), group=group),
    "backward": lambda _, loss, __: loss.backward(),
    "new_group": lambda _, __, timeout: dist.new_group(timeout=timeout),
    "new_group of Gloo": lambda _, __, timeout: dist.new_group(timeout=timeout, backend="gloo"),
}


def play_cell(rank, path, wait, backend, ending):
    signal.alarm(LIMIT)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    dist.init_process_group("taketurns", store=(store := dist.FileStore(path)), rank=rank, world_size=2, timeout=NEVER)
    group = dist.new_group(backend=backend, timeout=NEVER) if backend else dist.group.WORLD
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1), process_group=group)
    loss = model(torch.ones(1)).sum()
    dist.barrier()
    if rank == 1:
        if ending == "deadline":
            dist.distributed_c10d._set_pg_timeout(SOON, group)
        tell("waiting")
        with pytest.raises((KeyboardInterrupt, RuntimeError)) as raised:
            try:
                if ending == "Ctrl-C":
                    threading.Timer(2, os.kill, [os.getpid(), signal.SIGINT]).start()
                WAITS[wait](group, loss, SOON if ending == "deadline" else NEVER)
            finally:
                time.sleep(0)  # An interrupt may follow the error of backward().
        is_gloos = backend == "gloo" or dist.get_debug_level() == dist.DebugLevel.DETAIL
        assert raised.type is KeyboardInterrupt if ending == "Ctrl-C" else is_gloos or "rank" in str(raised.value)
    else:
        hear("waiting")
        time.sleep(0.5)
        if ending == "death":
            os._exit(0)
        if ending == "leaving":
            dist.destroy_process_group()
        if ending == "giving up":
            group.abort()
    if ending == "change":
        assert elastic.shrink().size() == 2
    if ending == "change after an error":
        try:
            raise MemoryError
        except MemoryError:
            assert elastic.shrink().size() == 2
    store.set("over", "") if rank == 1 else store.wait(["over"])
    os._exit(0)


def play_column(ending, backends):
    """Each cell is a job of its own. They are forked, since importing PyTorch takes most of a job's time."""
    import torch._dynamo  # noqa: F401  (Each model would load it.)

    cells = [(wait, backend) for wait in WAITS for backend in backends if is_possible(wait, backend, ending)]
    fork = multiprocessing.get_context("fork").Process
    with tempfile.TemporaryDirectory() as folder:
        jobs = [
            (cell, fork(target=play_cell, args=(rank, f"{folder}/{index}", *cell, ending)))
            for index, cell in enumerate(cells)
            for rank in range(2)
        ]
        for _, process in jobs:
            process.start()
        for _, process in jobs:
            process.join()
    assert not (failed := {cell for cell, process in jobs if process.exitcode}), failed


def is_possible(wait, backend, ending):
    if "new_group" in wait:  # A rank may still make one after an abort. Giving that up has a test of its own.
        return backend is None and ending != "giving up"
    return backend != "gloo" or wait not in ("future", "any source")  # Gloo has no such futures, and ends no such wait.


@pytest.mark.parametrize("ending", ["death", "leaving", "giving up", "change", "Ctrl-C", "deadline"])
def test_every_wait_ends(ending):
    ranks.run(play_column, 1, ending, [None, "taketurns"])


def test_a_change_ends_the_waits_in_a_gloo_subgroup():
    ranks.run(play_column, 1, "change after an error", ["gloo"])


def test_a_change_ends_the_waits_in_the_debugging_wrapper():
    ranks.run(play_column, 1, "change", [None, "taketurns"], TORCH_DISTRIBUTED_DEBUG="DETAIL")


def start():
    dist.init_process_group("taketurns", timeout=NEVER)
    signal.alarm(LIMIT)
    return dist.get_rank()


def change_without_a_fault_beside_gloo(has_posted):
    rank, gloo = start(), dist.new_group(backend="gloo")
    dist.barrier(gloo)
    if has_posted:
        (dist.irecv if rank else dist.isend)(torch.ones(1), 1 - rank, gloo).wait()
    if rank == 1:
        with pytest.raises(RuntimeError, match="by peer"):
            dist.irecv(torch.ones(1), 0, gloo).wait(2 * SOON if has_posted else NEVER)
    elastic.shrink()


def test_a_change_without_a_fault_ends_a_wait_in_an_idle_gloo_subgroup():
    ranks.run(change_without_a_fault_beside_gloo, 2, False)


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_a_change_without_a_fault_ends_a_wait_in_a_gloo_subgroup_after_posted_messages():
    ranks.run(change_without_a_fault_beside_gloo, 2, True)


def change_beside_others_gloo_messages():
    rank, gloo = start(), dist.new_group(backend="gloo")
    dist.send(torch.ones(1), 1, gloo) if rank == 0 else rank == 1 and dist.recv(torch.ones(1), 0, gloo)
    if rank == 1:
        with pytest.raises(RuntimeError):
            dist.recv(torch.ones(1), 0, gloo)
        dist.send(torch.ones(1), 2, gloo)
    if rank == 2:
        dist.recv(torch.ones(1), 1, gloo)
    assert elastic.shrink().size() == 3


def test_a_change_without_a_fault_spares_the_others_messages_in_a_gloo_subgroup():
    ranks.run(change_beside_others_gloo_messages, 3)


def make_a_gloo_group_long_after_a_pause():
    rank, store = start(), dist.distributed_c10d._get_default_store()
    store.set(f"process {rank}", str(os.getpid()))
    dist.barrier()
    if rank == 1:
        hear("passed")
        os.kill(os.getpid(), signal.SIGSTOP)
        time.sleep(3)
    else:
        gloo_groups._TIME_TO_RETURN = 0
        tell("passed")
        with pytest.raises(RuntimeError):
            dist.barrier()
        os.kill(int(store.get("process 1")), signal.SIGCONT)
    dist.barrier(dist.new_group(backend="gloo"))


def test_a_rank_that_was_paused_may_come_late_to_a_gloo_group():
    ranks.run(make_a_gloo_group_long_after_a_pause, 2, TAKETURNS_SILENCE="8s")


def answer_during_a_change(server, serves_too):
    """Rank 0 asks for the change at once. The others make their requests seconds later, and one waits in vain."""
    rank, requests = start(), dist.new_group()

    def listen():
        dist.irecv(value := torch.zeros(2), group=requests).get_future().then(lambda done: answer(done.value(), value))

    def answer(_, value):
        time.sleep(1)
        listen()
        dist.send(value + 1, int(value[0]))

    def serve():
        with contextlib.suppress(RuntimeError):
            while work := dist.irecv(value := torch.zeros(2), group=requests):
                is_listening.set()
                work.wait()
                dist.send(value + 1, int(value[0]))

    if rank == 0 or serves_too:
        is_listening = threading.Event()
        listen() if server == "callback" else (threading.Thread(target=serve, daemon=True).start(), is_listening.wait())
    if rank > 0:
        hear("asking")
        for _ in range(2):
            time.sleep(2 * rank)
            dist.send(torch.tensor([rank, 5.0]), 0, requests)
            dist.recv(reply := torch.zeros(2), 0)
            assert reply[1] == 6
        tell(f"answered {rank}")
    if rank == 2 and not serves_too:
        hear("answered 1")
        with pytest.raises(RuntimeError, match="shrinks or grows|shrink or grow"):
            dist.barrier(requests)
    tell("asking")
    assert elastic.shrink().size() == 3
    dist.barrier()


@pytest.mark.parametrize("serves_too", [False, True])
@pytest.mark.parametrize("server", ["callback", "thread"])
def test_a_rank_that_waits_for_a_change_still_answers_requests(server, serves_too):
    ranks.run(answer_during_a_change, 3, server, serves_too, TAKETURNS_SILENCE="1000s")


def listen_in_a_group_for_each_direction():
    rank, to_rank = start(), [dist.new_group(), dist.new_group()]
    dist.irecv(torch.ones(1), 1 - rank, to_rank[rank]).get_future().then(lambda _: None)
    assert elastic.shrink().size() == 2


def test_a_change_waits_for_no_listener_once_all_have_asked():
    ranks.run(listen_in_a_group_for_each_direction, 2, TAKETURNS_SILENCE="1000s")


def wait_in_vain_for_a_listener():
    if start() == 0:
        dist.irecv(torch.ones(1), 1, tag=1).get_future().then(lambda _: None)
    else:
        with pytest.raises(RuntimeError, match="rank 0 is waiting to shrink or grow"):
            dist.recv(torch.ones(1), 0)
    assert elastic.shrink().size() == 2


def test_a_change_ends_the_wait_for_a_rank_that_listens():
    ranks.run(wait_in_vain_for_a_listener, 2, TAKETURNS_SILENCE="1000s")


def ask_for_invalid_changes():
    rank, subgroup = start(), dist.new_group()
    dist.irecv(torch.ones(1), 1 - rank, tag=1).get_future().then(lambda _: None)
    if rank == 0:
        for change in (lambda: elastic.grow(-1), lambda: elastic.grow(1, timedelta(seconds=-1))):
            with pytest.raises(ValueError, match="newcomers|patience"):
                change()
        with pytest.raises(ValueError, match="excluded rank"):
            elastic.shrink([2])
    dist.barrier()
    dist.barrier(subgroup)


def test_an_invalid_change_ends_no_collectives_beside_a_listener():
    ranks.run(ask_for_invalid_changes, 2)


def make_a_group_with_a_listener():
    if start() == 0:
        dist.irecv(torch.ones(1), 1).get_future().then(lambda _: None)
    else:
        with pytest.raises(RuntimeError, match="rank 0 is waiting to shrink or grow"):
            dist.new_group(timeout=4 * SOON)
    assert elastic.shrink().size() == 2


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_a_change_ends_a_new_group_with_a_rank_that_listens():
    ranks.run(make_a_group_with_a_listener, 2, TAKETURNS_SILENCE="1000s")


def give_a_new_group_up(impatient):
    if (rank := start()) < 2:
        with pytest.raises(dist.DistStoreError, match="rank 2 did not join"):
            dist.new_group(timeout=2 * SOON if rank == impatient else NEVER)
    dist.barrier()


@pytest.mark.parametrize("impatient", [0, 1])
def test_a_rank_that_gives_a_new_group_up_says_so(impatient):
    ranks.run(give_a_new_group_up, 3, impatient)


def change_beside_running_calls(backend):
    """Rank 0 asks long before the others have made their calls."""
    rank = start()
    group = dist.new_group(backend=backend) if backend else None
    if rank > 0:
        hear("asking")
        time.sleep(4)
        dist.barrier(dist.new_group([1, 2]))
    total, message = torch.ones(1 << 22), torch.full([1 << 22], rank)
    works = [dist.all_reduce(total, group=group, async_op=True)]
    if rank < 2:
        works.append((dist.irecv if rank else dist.isend)(message, 1 - rank, group))
    if backend != "gloo":
        works.append(works[0].get_future().then(lambda _: dist.all_reduce(total, group=group)))
    tell("asking")
    assert elastic.shrink().size() == 3
    for work in works:
        work.wait()
    assert total.unique() == (3 if backend == "gloo" else 9) and message.unique() == (2 if rank == 2 else 0)
    dist.barrier()
    os._exit(0)


@pytest.mark.parametrize("backend", [None, "taketurns", "gloo"])
def test_a_change_without_a_failure_lets_calls_and_callbacks_finish(backend):
    ranks.run(change_beside_running_calls, 3, backend)


def shrink_beside_a_busy_subgroup(backend, fault):
    rank = start()
    pair, whole = dist.new_group([0, 1], backend=backend), dist.new_group()
    dist.barrier()
    if rank == 2:
        os.kill(os.getpid(), signal.SIGKILL) if fault == "death" else time.sleep(LIMIT)
    if rank == 0:
        for group in (pair, whole):
            dist.all_reduce(torch.ones(1), group=group, async_op=True).get_future().then(lambda _: None)
    else:
        with pytest.raises(RuntimeError):
            dist.recv(torch.ones(1), 0, pair)
    assert elastic.shrink([2] if fault == "hang" else []).size() == 2
    dist.barrier()
    os._exit(0)


@pytest.mark.parametrize("fault", ["death", "hang"])
@pytest.mark.parametrize("backend", ["taketurns", "gloo"])
def test_after_a_fault_a_change_waits_for_no_subgroup(backend, fault):
    ranks.run(shrink_beside_a_busy_subgroup, 3, backend, fault, ends_badly=[2])


def shrink_while_gloo_waits_for_the_lost_rank(limit=LIMIT):
    rank, gloo = start(), dist.new_group(backend="gloo", timeout=NEVER)
    dist.barrier()
    if rank == 2:
        time.sleep(2 * LIMIT)
    signal.alarm(limit)
    work = dist.all_reduce(torch.ones(1), group=gloo, async_op=True)
    assert elastic.shrink([2]).size() == 2
    with pytest.raises(RuntimeError):
        work.wait()
    dist.barrier()


def test_a_quick_change_ends_gloos_calls_that_wait_for_a_lost_rank():
    ranks.run(shrink_while_gloo_waits_for_the_lost_rank, 3, ends_badly=[2])


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_a_change_ends_the_calls_of_a_lazy_gloo_group():
    ranks.run(shrink_while_gloo_waits_for_the_lost_rank, 3, 20, ends_badly=[2], TORCH_GLOO_LAZY_INIT="1")


def serve_without_a_worker(end, other_thread):
    """Rank 1 waits for rank 0's answer, which waits for rank 2's message."""
    rank, tensor = start(), torch.ones(1)
    dist.barrier()
    if rank == 2:
        return os.kill(os.getpid(), signal.SIGKILL) if end == "death" else None
    if other_thread == "loader":
        next(_batches := iter(torch.utils.data.DataLoader(range(99), num_workers=1)))
    elif rank == 1 and other_thread:
        timer = threading.Timer(LIMIT if other_thread == "idle daemon" else 12, dist.send, [tensor, 0])
        timer.daemon = "daemon" in other_thread
        timer.start()
    with contextlib.nullcontext() if "sending" in other_thread else pytest.raises(RuntimeError, match="rank 2"):
        dist.send(tensor, dist.recv(tensor)) if rank == 0 else dist.recv(torch.ones(1), 0)


@pytest.mark.parametrize(
    "case",
    [
        ("death", ""),
        ("leaving", ""),
        ("leaving", "loader"),
        ("death", "idle daemon"),
        ("death", "sending"),
        ("leaving", "sending daemon"),
    ],
    ids=" ".join,
)
def test_a_receive_from_any_source_fails_once_nobody_is_left_to_send(case):
    ranks.run(serve_without_a_worker, 3, *case, ends_badly=[2], TAKETURNS_SILENCE="1000s")


def go_on_in_a_subgroup():
    """Rank 1 takes long to get over rank 2's death, while rank 0 waits for it."""
    rank, pair = start(), dist.new_group([0, 1])
    dist.barrier()
    if rank == 2:
        os.kill(os.getpid(), signal.SIGKILL)
    if rank == 1:
        try:
            dist.recv(torch.ones(1), 2)
        except RuntimeError:
            time.sleep(10)
    dist.barrier(pair)


def test_a_wait_in_a_subgroup_outlasts_a_death_outside_it():
    ranks.run(go_on_in_a_subgroup, 3, ends_badly=[2])


def poll_a_batch():
    rank = start()
    dist.barrier()
    if rank == 0:
        os.kill(os.getpid(), signal.SIGKILL)
    (work,) = dist.batch_isend_irecv([dist.P2POp(dist.irecv, torch.ones(1), each) for each in (3 - rank, 0)])
    while not work.is_completed():
        time.sleep(0.01)
    with pytest.raises(RuntimeError, match="rank 0"):
        work.wait()


def test_polling_a_batch_shows_a_death_behind_a_pending_message():
    ranks.run(poll_a_batch, 3, ends_badly=[0])
