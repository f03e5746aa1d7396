"""Who gets into a group, and with which options."""

import os
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from taketurns_torch import Options, claims, network
from taketurns_torch.claims import Claims
from taketurns_torch.keys import Keys
from taketurns_torch.lookup import native_group
from taketurns_torch.rendezvous import Rendezvous


def give_a_subgroup_one_option(folder):
    rank = os.environ["RANK"]
    os.environ["TAKETURNS_KEY"] = f"a{rank}" * 32  # A group that fell back on this would fail.
    os.chdir(folder)
    dist.init_process_group("taketurns", pg_options=Options(key_file=rank, paths=2, policy="mltcp"))
    os.chdir("/")
    os.remove(f"{folder}/{rank}")
    settings = taketurns_torch.statistics(dist.new_group(pg_options=Options(policy="fair")))["settings"]
    assert (settings["policy"], settings["paths"]) == ("fair", 2)
    with open(f"{folder}/{rank}", "w") as file:
        file.write(rank * 64)
    dist.barrier(dist.new_group(pg_options=Options(policy="fair")))
    dist.barrier()


def test_a_subgroup_s_options_override_only_what_they_name(tmp_path):
    for rank in "01":
        (tmp_path / rank).write_text("7" * 64)
    ranks.run(give_a_subgroup_one_option, 2, str(tmp_path))


def state_a_site_on_one_rank():
    with pytest.raises(dist.DistError, match="rank 1 states a site, but rank 0 does not"):
        dist.init_process_group("taketurns", pg_options=Options(site="east" if os.environ["RANK"] == "1" else None))
        dist.barrier()


def test_a_site_must_be_stated_on_every_rank_or_on_none():
    ranks.run(state_a_site_on_one_rank, 2)


class PlainStore(dist.Store):
    """It has only what Gloo needs."""

    def __init__(self, path):
        super().__init__()
        self._inner = dist.FileStore(path)

    def set(self, key, value):
        self._inner.set(key, value)

    def get(self, key):
        return self._inner.get(key)

    def add(self, key, amount):
        return self._inner.add(key, amount)

    def wait(self, *arguments):
        self._inner.wait(*arguments)


def join_through_a_plain_store(path):
    store, rank = PlainStore(path), int(os.environ["RANK"])
    time.sleep(rank % 2)
    dist.init_process_group("taketurns", store=store, rank=rank, world_size=3)
    dist.all_reduce(total := torch.ones(1), group=dist.new_group())
    assert total == 3


def test_a_store_needs_no_check_method(tmp_path):
    ranks.run(join_through_a_plain_store, 3, str(tmp_path / "store"))


def split_groups():
    dist.init_process_group("taketurns")
    rank, world = dist.get_rank(), dist.group.WORLD

    def sum_in(group):
        group.allreduce([total := torch.tensor([10**rank])]).wait()
        return total.item()

    halves = [world.split_group([1, 3] if rank % 2 else [0, 2]) for _ in range(2)]
    assert [(half.rank(), sum_in(half)) for half in halves] == [(rank // 2, 1010 if rank % 2 else 101)] * 2
    if (most := world.split_group([1, 2, 3], group_name="most")) is not None:
        last = most.split_group([1, 2], group_name="last")
        assert sum_in(most) == 1110 and (last is None if rank == 1 else sum_in(last) == 1100)
    assert (most is None) == (rank == 0)
    dist.barrier()
    if rank == 3:
        time.sleep(1)
        os.kill(os.getpid(), signal.SIGKILL)
    if rank == 2:
        with pytest.raises(RuntimeError, match="rank 3 .* dead"):
            world.split_group([2, 3])
        ranks.tell("over")
    if rank == 0:  # It holds the store.
        ranks.hear("over")


@pytest.mark.skipif(not hasattr(dist.ProcessGroup, "split_group"), reason="this PyTorch cannot split a backend")
def test_a_group_can_be_split():
    ranks.run(split_groups, 4, ends_badly=[3])


def split_after_a_death():
    dist.init_process_group("taketurns")
    if dist.get_rank() == 1:
        ranks.hear("joined")
        os.kill(os.getpid(), signal.SIGKILL)
    ranks.tell("joined")
    while not native_group().loss_among([1]):
        time.sleep(0.01)
    began = time.monotonic()
    with pytest.raises(RuntimeError, match="rank 1 .* dead"):
        dist.group.WORLD.split_group([0, 1])
    assert time.monotonic() - began < 2  # Closing the new group alone takes that long.
    port = native_group().endpoint().port
    dist.destroy_process_group()
    with socket.socket(type=socket.SOCK_DGRAM) as successor:
        successor.bind(("127.0.0.1", port))


@pytest.mark.skipif(not hasattr(dist.ProcessGroup, "split_group"), reason="this PyTorch cannot split a backend")
def test_a_split_raises_without_waiting_for_the_dead_rank():
    ranks.run(split_after_a_death, 2, ends_badly=[1])


def lose_a_rank_after_an_abort(way):
    dist.init_process_group("taketurns")
    rank = dist.get_rank()
    ranks.tell(f"joined {rank}")
    if rank == 3:
        for other in range(6):  # An earlier abort would fail that rank's join.
            ranks.hear(f"joined {other}")
        native_group().abort("enough")
    with pytest.raises(dist.DistBackendError, match="enough"):
        dist.barrier()
    others = dist.new_group([0, 1, 2, 4, 5])
    dist.barrier(dist.new_group())  # An abort alone is no loss.
    if rank == 3:
        return os.kill(os.getpid(), signal.SIGKILL) if way == "dead" else None
    with pytest.raises(dist.DistBackendError, match=f"rank 3 .*{way}"):
        dist.new_group(timeout=timedelta(seconds=30))
    dist.barrier(others)


@pytest.mark.parametrize("way", ["left", "dead"])
def test_new_group_misses_no_loss_after_the_default_group_has_failed(way):
    ranks.run(lose_a_rank_after_an_abort, 6, way, ends_badly=[3])  # Rank 0 is no neighbour of rank 3.


def make_only_the_own_pair(folder):
    dist.init_process_group("taketurns")
    rank, store = dist.get_rank(), dist.FileStore(f"{folder}/store")
    if rank in (0, 3):
        with pytest.raises(dist.DistStoreError, match=r"a group of ranks .*, but has met one of ranks .* new_group"):
            dist.new_group([0, 1] if rank == 0 else [2, 3])
        store.set(str(rank), "")
    store.wait(["0", "3"])
    dist.barrier()


def test_ranks_that_list_different_members_form_no_group(tmp_path):
    ranks.run(make_only_the_own_pair, 4, str(tmp_path))


def disagree_on_the_size(path):
    store, rank = dist.FileStore(path), int(os.environ["RANK"])
    with pytest.raises(dist.DistStoreError, match="must have one world size"):
        dist.init_process_group("taketurns", store=store, rank=rank, world_size=2 + rank)
    store.set(str(rank), "")
    store.wait(["0", "1"])


def test_world_sizes_that_differ_are_named(tmp_path):
    ranks.run(disagree_on_the_size, 2, str(tmp_path / "store"))


def claim_a_rank_late(path, rank):
    store, process = dist.FileStore(path), int(os.environ["RANK"])
    if process == 2:
        store.wait(["formed"])
        dist.init_process_group("taketurns", store=store, rank=rank, world_size=2)
    dist.init_process_group("taketurns", store=store, rank=process, world_size=2, timeout=timedelta(seconds=60))
    dist.barrier()
    store.set("formed", "")
    with pytest.raises(dist.DistBackendError, match=f"two processes claim rank {rank}"):
        dist.recv(torch.ones(1), 1 - process)


@pytest.mark.parametrize("rank", [0, 1])
def test_a_second_claim_fails_a_job_that_has_formed(tmp_path, rank):
    ranks.run(claim_a_rank_late, 3, str(tmp_path / "store"), rank, ends_badly=[2])


def restart_while_joining(path):
    store, process = dist.FileStore(path), int(os.environ["RANK"])
    if process == 3:  # It is rank 1 at first, and dies once it has claimed that.
        claim = Claims.claim
        Claims.claim = lambda *arguments, **options: (claim(*arguments, **options), store.set("dead", ""), os._exit(1))
    elif process != 0:
        store.wait(["dead"])
        time.sleep(process)
    dist.init_process_group("taketurns", store=store, rank=1 if process == 3 else process, world_size=3)
    dist.barrier()


def test_a_rank_that_restarts_while_joining_is_no_second_claimant(tmp_path):
    ranks.run(restart_while_joining, 4, str(tmp_path / "store"), ends_badly=[3])


def restart_after_the_first_round(path):
    store, process = dist.FileStore(path), int(os.environ["RANK"])
    if process == 1:
        Keys.agree = lambda *_: (store.set("dead", ""), os._exit(1))
    elif process == 2:
        store.wait(["dead"])
    with pytest.raises(dist.DistStoreError, match="rank 1 has restarted, or two processes claim"):
        dist.init_process_group("taketurns", store=store, rank=min(process, 1), world_size=2)


def test_a_rank_that_restarts_too_late_to_join_is_named_as_restarted(tmp_path):
    ranks.run(restart_after_the_first_round, 3, str(tmp_path / "store"), ends_badly=[1, 2])


def start_beside_a_leftover(path):
    """Process 3 is rank 1 of an earlier start, and still waits in the store. Rank 2 comes last."""
    store, process = dist.FileStore(path), int(os.environ["RANK"])
    claim = Claims.claim
    Claims.claim = lambda *arguments, **options: (claim(*arguments, **options), store.set(f"claim {process}", ""))
    store.wait({1: ["claim 3"], 2: ["claim 1"]}.get(process, []))
    time.sleep(5 * (process == 2))
    rank = 1 if process == 3 else process
    dist.init_process_group("taketurns", store=store, rank=rank, world_size=3, timeout=timedelta(seconds=30))
    dist.barrier()


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_a_job_starts_although_a_process_of_an_earlier_start_still_waits(tmp_path):
    ranks.run(start_beside_a_leftover, 4, str(tmp_path / "store"), ends_badly=[3])


def join_despite_a_late_restart(path):
    store, process = dist.FileStore(path), int(os.environ["RANK"])
    if process == 1:
        Keys.agree = lambda *_: (store.set("dead", ""), os._exit(1))
    elif process == 2:
        store.wait(["dead"])
    dist.init_process_group("taketurns", store=store, rank=min(process, 1), world_size=2)


@pytest.mark.xfail(strict=True, reason="a known issue")
def test_a_job_starts_although_a_rank_restarts_after_all_have_met(tmp_path):
    ranks.run(join_despite_a_late_restart, 3, str(tmp_path / "store"), ends_badly=[1, 2])


def start_again_on_one_store(path):
    store, rank = dist.FileStore(path), int(os.environ["RANK"])
    for _ in range(2):
        dist.init_process_group("taketurns", store=store, rank=rank, world_size=2)
        time.sleep(2.5 * (rank == 0))  # The other rank is meanwhile back at this meeting.
        dist.send(torch.ones(1), 1, tag=0) if rank == 0 else dist.recv(torch.ones(1), 0)
        time.sleep(2.5 * (rank == 0))
        dist.barrier(dist.new_group([0])) if rank == 0 else dist.new_group([0])
        dist.destroy_process_group()


def test_a_process_that_starts_again_is_no_second_claimant(tmp_path):
    ranks.run(start_again_on_one_store, 2, str(tmp_path / "store"))


def be_frozen_while_waiting():
    store, pauses = dist.HashStore(), iter(range(3))

    def check():
        if (pause := next(pauses, None)) == 0:
            thaw = f"import os, time; time.sleep(6); os.kill({os.getpid()}, {int(signal.SIGCONT)})"
            subprocess.Popen([sys.executable, "-c", thaw])
            os.kill(os.getpid(), signal.SIGSTOP)
        elif pause == 2:
            store.set(f"taketurns/{rendezvous.name}/1/1", '["token", "late"]')

    rendezvous = Rendezvous(store, 0, [0, 1], 5, check)
    assert rendezvous.exchange("early") == ["early", "late"]


def test_frozen_time_does_not_count_toward_the_timeout():
    ranks.run(be_frozen_while_waiting, 1)


@pytest.mark.parametrize("is_new_process", [True, False])
def test_a_rank_that_has_met_raises_when_rank_0_begins_again(is_new_process):
    store = dist.HashStore()
    first, second = (Rendezvous(store, rank, [0, 1], 20, lambda: None) for rank in range(2))
    with ThreadPoolExecutor() as threads:
        met = threads.submit(second.exchange, "card")
        first.exchange("card")
        met.result()
        if is_new_process:
            claims._attended.clear()
        waiting = threads.submit(second.exchange, "address")
        Rendezvous(store, 0, [0, 1], 20, lambda: None)
        with pytest.raises(dist.DistStoreError, match="rank 0 has restarted"):
            waiting.result()


def test_another_store_at_the_same_port_is_not_taken_for_the_job_s():
    with socket.create_server(("127.0.0.2", 0)) as other:
        port = other.getsockname()[1]
        with (
            socket.create_server(("127.0.0.3", port)),
            socket.create_connection(("127.0.0.2", port)),
            socket.create_connection(("127.0.0.3", port)),
        ):
            store = type("Store", (), {"host": "127.0.0.3", "port": port})
            assert network.offer_toward_store(store).store == "127.0.0.3"


def count_in_a_child():
    claims._CHECK_EVERY = 0.001
    rank = int(os.environ["RANK"])
    store = dist.TCPStore("127.0.0.1", int(os.environ["MASTER_PORT"]), 2, is_master=rank == 0)
    dist.init_process_group("taketurns", store=store, rank=rank, world_size=2)
    if (child := os.fork()) == 0:
        signal.alarm(120)
        os._exit(any(store.add(f"samples of {rank}", 1) != count for count in range(1, 5000)))
    assert os.waitpid(child, 0)[1] == 0
    dist.barrier()


def test_a_forked_child_has_the_programs_store_to_itself():
    ranks.run(count_in_a_child, 2)
