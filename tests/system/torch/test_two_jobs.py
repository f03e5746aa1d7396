"""Two jobs of one user stay apart, although entries of one's store turn up in the other's."""

import contextlib
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from taketurns_torch import Options, claims, same_store
from taketurns_torch.public_addresses import Place
from taketurns_torch.rendezvous import Rendezvous
from test_networks import UNSHARE, shell

TIMEOUT = timedelta(seconds=ranks.PATIENCE)
needs_namespaces = pytest.mark.skipif(subprocess.run([*UNSHARE, "true"]).returncode, reason="needs user namespaces")


def copy_entries(first, second, rewrite):
    """Shows the first store's rank 0 to the second store's rank 1, and the reverse."""
    first, second = (dist.TCPStore(*each, timeout=TIMEOUT) for each in (first, second))
    second.set("taketurns/meeting", meeting := first.get("taketurns/meeting").decode())
    with contextlib.suppress(RuntimeError):
        for number in range(1, 20):
            entry, result = (f"taketurns/{meeting}/{number}/{part}" for part in (1, "all"))
            first.set(entry, rewrite(second.get(entry).decode()))
            second.set(result, first.get(result))


def be_ranks_of_two_jobs(stores, refusal, rewrites=False):
    """Rank 0 is the first job's, and rank 1 the second's. Each has its job's store."""
    rank = int(os.environ["RANK"])
    store = dist.TCPStore(*stores[rank], is_master=True, timeout=TIMEOUT, wait_for_workers=False)
    if rank == 1:
        ports = [f", {port}, [" for _, port in stores]
        rewrite = lambda text: text.replace(ports[1], ports[0]) if rewrites else text  # noqa: E731
        threading.Thread(target=copy_entries, args=(*stores, rewrite), daemon=True).start()
    with pytest.raises((ValueError, dist.DistStoreError), match=refusal):
        group = taketurns_torch.process_group(TIMEOUT, Options(silence="4s"), store=store, rank=rank, size=2)
        dist.all_reduce(torch.ones(1), group=group)
    store.set("refused", "")
    if rank == 1:
        dist.TCPStore(*stores[0], timeout=TIMEOUT).set("both", "")
    else:
        store.wait(["both"])
    os._exit(0)


@pytest.mark.parametrize("rewrites", [False, True])
def test_jobs_on_one_host_stay_apart(rewrites):
    stores = [("127.0.0.1", ranks.free_port()) for _ in range(2)]
    refusal = "entry for rank 1 has been changed" if rewrites else "different jobs, since rank . has .* at port"
    ranks.run(be_ranks_of_two_jobs, 2, stores, refusal, rewrites)


def run_on_two_hosts(second_store):
    shell("mount -t tmpfs none /run; ip netns add host0; ip netns add host1")
    shell("ip -n host0 link add eth0 type veth peer name eth0 netns host1")
    for rank in range(2):
        shell(f"""ip netns exec host{rank} sh -ec 'ip link set lo up; ip link set eth0 up
            ip address add 192.168.0.{rank + 1}/24 dev eth0'""")
    shell("ip -n host1 address add 198.18.0.2/32 dev lo")
    stores, refusal = [("192.168.0.1", 29500), (second_store, 29500)], f"different jobs, .* store at {second_store}"
    launcher = lambda rank: ["nsenter", f"--net=/run/netns/host{rank}"]  # noqa: E731
    ranks.run(be_ranks_of_two_jobs, 2, stores, refusal, launcher=launcher, TAKETURNS_INTERFACE="eth0")


MAY_BE_THE_FIRST_HOSTS = pytest.param("198.18.0.2", marks=pytest.mark.xfail(strict=True, reason="a known issue"))


@needs_namespaces
@pytest.mark.parametrize("second_store", ["192.168.0.2", MAY_BE_THE_FIRST_HOSTS])
def test_jobs_with_one_port_on_two_hosts_stay_apart(second_store):
    subprocess.run([*UNSHARE, *ranks.command(run_on_two_hosts, second_store)], env=ranks.environment(), check=True)


@pytest.mark.parametrize("other, may_be_its_public", [("2001:db8::1", True), ("203.0.113.7", False)])
def test_only_its_own_family_shows_that_an_address_is_not_a_hosts_public_one(other, may_be_its_public):
    hub = Place(0, "hub", "first", "10.0.0.1", 7000, [], None, "10.0.0.1", 29500, ["10.0.0.1", other])
    own = Place(1, "own", "second", "10.0.0.2", 7000, [], None, "198.51.100.7", 29500, [])
    assert ("10.0.0.1:7000" in same_store._ways_to(hub, hub.store_hosts, own)) == may_be_its_public


@pytest.mark.parametrize("has_the_key", [True, False])
def test_only_a_process_with_the_jobs_key_contests_a_rank(has_the_key):
    store = dist.HashStore()
    first, second = (Rendezvous(store, rank, [0, 1], ranks.PATIENCE, lambda: None, None, "key") for rank in range(2))
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda each: each.exchange("card"), (first, second)))
    claims._attended.clear()
    claims.Claims(store, 2, "key" if has_the_key else "another").claim(first.name, 1, has_ended=True)
    assert first.claims.contested_rank(first.name) == (1 if has_the_key else None)


def be_alone_under_one_name(path):
    store = dist.FileStore(path)
    dist.init_process_group("taketurns", store=store, rank=0, world_size=1)
    store.add("joined", 1)
    while store.add("joined", 0) < 3:
        time.sleep(0.01)
    time.sleep(2 * claims._CHECK_EVERY)
    dist.barrier()
    dist.destroy_process_group()
    dist.init_process_group("taketurns")
    for backend in ["taketurns", "gloo"] * 5:
        dist.barrier()
        dist.barrier(dist.new_group([dist.get_rank()], backend=backend))
    dist.barrier()


def test_groups_of_one_rank_may_share_a_name_and_a_store(tmp_path):
    ranks.run(be_alone_under_one_name, 3, str(tmp_path / "store"))
