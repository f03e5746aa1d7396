"""When one rank fails, every other says which. How soon is tested in virtual time, in tests/unit/collective."""

import os
import signal
import subprocess
import sys
import threading
import time
from datetime import timedelta

import pytest
import ranks
import taketurns_torch.extension
import torch
import torch.distributed as dist
from taketurns_torch.compiler import NEWEST

CULPRIT = 5


def start(timeout):
    """Starting may take long on a busy machine, so the short timeout comes after."""
    dist.init_process_group("taketurns")
    dist.barrier()
    return ranks.world_with_timeout(timeout)


def lose_a_rank(fault):
    world = start(6)
    with pytest.raises(dist.DistBackendError, match=f"rank {CULPRIT} "):
        for step in range(1000):
            work = dist.all_reduce(torch.ones(1_000_000), group=world, async_op=True)
            if step == 3 and dist.get_rank() == CULPRIT:
                if fault == "sleeps":
                    time.sleep(ranks.PATIENCE)
                elif fault == "raises":
                    sys.exit(1)
                os.kill(os.getpid(), signal.SIGKILL if fault == "dies" else signal.SIGSTOP)
            work.wait()
    with pytest.raises(dist.DistBackendError, match=f"rank {CULPRIT} "):
        dist.barrier(world)
    dist.destroy_process_group()


@pytest.mark.parametrize("fault", ["dies", "freezes", "sleeps", "raises"])
def test_every_other_rank_names_it(fault):
    ranks.run(lose_a_rank, 8, fault, ends_badly=[CULPRIT])


def kill_a_rank():
    dist.init_process_group("taketurns")
    dist.barrier()
    if dist.get_rank() == 1:
        os.kill(os.getpid(), signal.SIGKILL)
    with pytest.raises(dist.DistBackendError, match=r"rank 1 .* its port is closed"):
        dist.all_reduce(torch.ones(1_000_000))


def test_a_killed_rank_is_named_without_waiting_for_a_timeout():
    ranks.run(kill_a_rank, 4, ends_badly=[1])


def abort_while_waiting():
    dist.init_process_group("taketurns")
    if dist.get_rank() == 0:
        threading.Timer(0.5, dist.distributed_c10d._abort_process_group).start()
    with pytest.raises(dist.DistBackendError, match="rank 0 aborted"):
        dist.recv(torch.ones(1))


def test_abort_ends_every_wait():
    ranks.run(abort_while_waiting, 3)


def differ():
    dist.init_process_group("taketurns")
    if dist.get_rank() == 0:
        work = dist.barrier(async_op=True)
        with pytest.raises(dist.DistBackendError, match="the operation goes on"):
            work.wait(timedelta(milliseconds=10))
        dist.send(torch.ones(1), 1)
        work.wait()
    else:
        dist.recv(torch.ones(1), 0)
        dist.barrier()
    future = dist.all_reduce(torch.ones(3 + dist.get_rank()), async_op=True).get_future()
    with pytest.raises(RuntimeError, match=r"called all_reduce \(sum of 4 float32\)"):
        future.wait()


def test_a_wait_may_time_out_but_calls_must_agree():
    ranks.run(differ, 2)


def miss_a_rank():
    dist.init_process_group("taketurns")
    if dist.get_rank() != 1:
        with pytest.raises(dist.DistStoreError, match="rank 1"):
            dist.new_group(timeout=timedelta(seconds=2))
    dist.barrier()


def test_joining_names_the_missing_rank():
    ranks.run(miss_a_rank, 3)


def die_before_a_new_group(killed):
    dist.init_process_group("taketurns")
    dist.barrier()
    if dist.get_rank() == 2:
        os.kill(os.getpid(), signal.SIGKILL) if killed else sys.exit(1)
    with pytest.raises(dist.DistBackendError, match="rank 2 .* is dead" if killed else "rank 2 has left"):
        dist.new_group()
    dist.barrier(dist.new_group([0, 1]))  # The survivors can go on.


@pytest.mark.parametrize("killed", [True, False])
def test_a_death_ends_the_wait_for_a_new_group(killed):
    ranks.run(die_before_a_new_group, 3, killed, ends_badly=[2])


def lose_a_rank_within_a_new_group(step):
    dist.init_process_group("taketurns")
    dist.barrier()
    if dist.get_rank() == 0:  # It holds the store.
        if step == "store":
            os.kill(os.getpid(), signal.SIGSTOP)
        taketurns_torch.extension.load().join = lambda *_: (time.sleep(1), os.kill(os.getpid(), signal.SIGKILL))
    with pytest.raises(dist.DistBackendError, match="rank 0 .* is dead"):
        dist.new_group()
    os._exit(0)


@pytest.mark.parametrize("step", ["store", "barrier"])
def test_a_loss_ends_every_step_of_a_new_group(step):
    silence = "3s" if step == "store" else "1000s"
    ranks.run(lose_a_rank_within_a_new_group, 3, step, ends_badly=[0], TAKETURNS_SILENCE=silence)


def press_ctrl_c(call):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    dist.init_process_group("taketurns")
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(2, 2))
    loss = model(torch.ones(2)).sum()
    if dist.get_rank() == 1:
        with pytest.raises(dist.DistBackendError, match="rank 0 .*interrupted"):
            dist.recv(torch.ones(1), 0, tag=1)
        return
    calls = {
        "all_reduce": lambda: dist.all_reduce(torch.ones(1)),
        "recv": lambda: dist.recv(torch.ones(1), 1),
        "backward": loss.backward,
        "destroy": lambda: (dist.barrier(async_op=True), dist.destroy_process_group()),
    }
    # Older versions run no Python code on the way out of backward(), so there the interrupt follows the group's error.
    is_late = call == "backward" and torch.__version__ < NEWEST
    threading.Timer(2, os.kill, [os.getpid(), signal.SIGINT]).start()
    with pytest.raises(KeyboardInterrupt):
        try:
            calls[call]()
        finally:
            if is_late:
                time.sleep(0)


@pytest.mark.parametrize("call", ["all_reduce", "recv", "backward", "destroy"])
def test_ctrl_c_interrupts(call):
    ranks.run(press_ctrl_c, 2, call)


def handle_a_signal():
    dist.init_process_group("taketurns")
    if dist.get_rank() == 0:
        signal.signal(signal.SIGINT, lambda *_: dist.isend(torch.ones(1), 1))
        threading.Timer(0.5, lambda: (os.kill(os.getpid(), signal.SIGINT), ranks.tell("signalled"))).start()
    else:
        ranks.hear("signalled")
        time.sleep(2)
    dist.all_reduce(value := torch.ones(1))
    assert value == 2
    if dist.get_rank() == 1:
        dist.recv(torch.ones(1), 0)
    dist.barrier()


def test_a_collective_outlives_a_handler_that_does_not_raise():
    ranks.run(handle_a_signal, 2)


def raise_through_destroy():
    dist.init_process_group("taketurns")
    with pytest.raises(dist.DistBackendError if dist.get_rank() else ZeroDivisionError):
        try:
            if dist.get_rank() == 1:
                dist.recv(torch.ones(1), 0)
            dist.all_reduce(torch.ones(1), async_op=True)
            dist.send(torch.tensor(1 / 0), 1)
        finally:
            dist.destroy_process_group()


def test_destroying_a_group_does_not_hold_an_exception_back():
    ranks.run(raise_through_destroy, 2)


def wait_for_a_late_message():
    world = start(2)
    if dist.get_rank() == 0:
        work = dist.irecv(value := torch.zeros(1), 1, world)
        time.sleep(2.5)
        work.wait(timedelta(seconds=ranks.PATIENCE))
        assert value == 1
    else:
        time.sleep(5.5)
        dist.isend(torch.ones(1), 0, world).wait(timedelta(seconds=ranks.PATIENCE))


def test_a_posted_receive_has_only_the_limit_of_its_wait():
    ranks.run(wait_for_a_late_message, 2)


def claim_a_rank_twice(path):
    store, process = dist.FileStore(path), int(os.environ["RANK"])
    if process == 0:
        store.wait(["waiting 1", "waiting 2"])
    else:
        # Rank 0 begins only once both have looked for it.
        pause = time.sleep
        time.sleep = lambda seconds: (store.set(f"waiting {process}", ""), pause(seconds))
    try:
        dist.init_process_group("taketurns", store=store, rank=min(process, 1), world_size=3)
        dist.barrier()
    except dist.DistStoreError as error:
        print(error)


def test_a_second_process_that_claims_a_rank_fails_the_join(tmp_path):
    outputs = ranks.run(claim_a_rank_twice, 3, str(tmp_path / "store"))
    assert all("two processes claim rank 1" in output for output in outputs)


def die_at_first():
    dist.init_process_group("taketurns")
    pair = dist.new_group([0, 1])
    attempt = int(os.environ["TORCHELASTIC_RESTART_COUNT"])
    if attempt < 2 and dist.get_rank() == attempt:
        os.kill(os.getpid(), signal.SIGKILL)
    dist.all_reduce(value := torch.ones(1))
    dist.barrier(pair)
    os.write(1, f"attempt {attempt} gave {value.item()}\n".encode())
    dist.destroy_process_group()


def test_torchrun_restarts():
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=3", "--max-restarts=2", "--no-python"]
    meeting = ["--master-addr=127.0.0.1", f"--master-port={ranks.free_port()}"]
    result = subprocess.run(
        [*torchrun, *meeting, *ranks.command(die_at_first)],
        env=ranks.environment(),
        stdout=subprocess.PIPE,
        text=True,
        timeout=ranks.PATIENCE,
        check=True,
    )
    assert result.stdout.splitlines() == ["attempt 2 gave 3.0"] * 3


def hang_on_one_rank():
    dist.init_process_group("taketurns")
    rank, pair = dist.get_rank(), dist.new_group([1, 3])
    if rank == 3:
        time.sleep(36)
        dist.send(torch.ones(1), 2)
    if rank == 2:
        dist.irecv(torch.ones(1), 3).wait(timedelta(seconds=200))
    if rank in (1, 3):
        dist.all_reduce(torch.ones(1), group=pair)
    dist.new_group()


def test_a_hang_leaves_a_record():
    joining, summing, receiving, _ = ranks.run(hang_on_one_rank, 4)
    assert "rank 0 has waited 30 s to join a group: rank 1, rank 2, rank 3 did not come" in joining
    assert "all_reduce (sum of 1 float32): rank 3 has not called it" in summing
    assert "rank 2 has waited 30s to receive from rank 3" in receiving


def wait_for_a_busy_rank_and_a_dead_one(way):
    dist.init_process_group("taketurns")
    if dist.get_rank() == 0:
        return ranks.hear("raised")
    if dist.get_rank() == 2:
        ranks.hear("posted")
        os.kill(os.getpid(), signal.SIGKILL)
    (work,) = dist.batch_isend_irecv([dist.P2POp(dist.irecv, torch.ones(1), source) for source in (0, 2)])
    ranks.tell("posted")
    with pytest.raises(RuntimeError, match="rank 2 .* dead"):
        (work if way == "work" else work.get_future()).wait()
    ranks.tell("raised")


@pytest.mark.parametrize("way", ["work", "future"])
def test_a_batch_reports_a_death_while_an_earlier_message_is_missing(way):
    ranks.run(wait_for_a_busy_rank_and_a_dead_one, 3, way, ends_badly=[2])
