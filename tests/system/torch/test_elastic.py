"""Shrinking, growing and reconfiguring."""

import copy
import gc
import os
import random
import runpy
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import pytest
import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from taketurns_torch import Options, elastic
from torch._C._distributed_c10d import ErrorType
from torch.distributed.tensor import DTensor, Partial, Replicate, init_device_mesh, parallel

EXAMPLE = Path(__file__).parents[3] / "examples" / "ddp" / "elastic.py"


def needs(name):
    return pytest.mark.skipif(not hasattr(dist, name), reason=f"this PyTorch has no {name}")


def first_ranks(group=None):
    """What each member's rank was at the launch."""
    found = [None] * dist.get_world_size(group)
    dist.all_gather_object(found, int(os.environ["RANK"]), group=group)
    return found


def lose_the_first_two():
    dist.init_process_group("taketurns")
    dist.new_group()
    if dist.get_rank() == 0:
        os.kill(os.getpid(), signal.SIGKILL)
    with pytest.raises(RuntimeError, match="rank 0"):
        dist.all_reduce(torch.ones(4, 4).t())
    if dist.get_rank() == 1:
        os.kill(os.getpid(), signal.SIGKILL)
    assert dist.shrink_group([0], shrink_flags=dist.distributed_c10d.SHRINK_ABORT) is dist.group.WORLD
    assert elastic.generation() == elastic.Generation(1, [2, 3], False)
    assert first_ranks() == [2, 3]
    value = torch.tensor(dist.get_rank())
    dist.broadcast(value, src=1)
    assert value == 1


@needs("shrink_group")
def test_shrink_group_outlives_the_store_and_a_second_death():
    ranks.run(lose_the_first_two, 4, ends_badly=(0, 1))


def outlast_the_majority():
    dist.init_process_group("taketurns", pg_options=Options(silence="2s"))
    dist.barrier()
    if dist.get_rank() < 2:
        os.kill(os.getpid(), signal.SIGSTOP)
    with pytest.raises(ValueError, match="the anchor cannot be excluded"):
        elastic.shrink([2], anchor=2)
    elastic.shrink([0, 1], anchor=2)
    assert first_ranks() == [2]


def test_an_anchor_goes_on_without_the_majority():
    ranks.run(outlast_the_majority, 3, ends_badly=(0, 1))


def leave_and_return():
    dist.init_process_group("taketurns")
    rank, subgroup = dist.get_rank(), dist.new_group([0, 1, 2])
    store = dist.TCPStore("127.0.0.1", int(os.environ["MASTER_PORT"]))
    address = [elastic.address()]
    dist.broadcast_object_list(address, src=2)
    with pytest.raises(ValueError, match="excluded rank"):
        elastic.shrink([3])
    if rank == 1:
        with pytest.raises(RuntimeError, match="rank 1 has been excluded"):
            elastic.shrink()
        dist.destroy_process_group()
        with pytest.raises(ValueError, match="is not what"):
            elastic.join("127.0.0.1:1")
        elastic.join(address[0], store=store)
    else:
        subgroup = elastic.shrink([1], subgroup)
        assert first_ranks(subgroup) == dist.get_process_group_ranks(subgroup) == [0, 2]
        elastic.shrink([1])
        assert elastic.generation().last_call_took_effect
        elastic.grow()
    assert elastic.generation().previous_ranks == [0, 1, None]
    assert first_ranks() == first_ranks(dist.new_group()) == [0, 2, 1]
    dist.destroy_process_group()


def test_a_healthy_rank_is_excluded_and_joins_again():
    ranks.run(leave_and_return, 3)


def join_with_a_prefixed_store():
    rank = int(os.environ["RANK"])
    store = dist.PrefixStore("job", dist.TCPStore("127.0.0.1", int(os.environ["MASTER_PORT"]), is_master=rank == 0))
    if rank == 0:
        dist.init_process_group("taketurns", store=store, rank=0, world_size=1)
        store.set("address", elastic.address())
        elastic.grow()
    else:
        elastic.join(store.get("address").decode(), store=store)
    dist.barrier(dist.new_group(timeout=timedelta(seconds=60)))


def test_a_newcomer_may_pass_the_jobs_prefixed_store():
    ranks.run(join_with_a_prefixed_store, 2)


def shrink_a_grid():
    dist.init_process_group("taketurns")
    groups = [dist.new_subgroups_by_enumeration(lines)[0] for lines in ([[0, 2], [1, 3]], [[0, 1], [2, 3]])]

    def step():
        for group in groups:
            dist.all_reduce(torch.ones(4), group=group)

    step()
    dist.barrier()
    if dist.get_rank() == 3:
        os.kill(os.getpid(), signal.SIGKILL)
    signal.alarm(60)
    with pytest.raises(RuntimeError, match="rank 3"):
        step()
    elastic.shrink()
    assert first_ranks() == [0, 1, 2]


def test_shrinking_releases_a_rank_that_waits_in_a_subgroup_without_the_dead_one():
    ranks.run(shrink_a_grid, 4, ends_badly=(3,))


def abort_sums_of_a_view():
    dist.init_process_group("taketurns")
    chance, steps, redeemed = random.Random(0), 0, torch.tensor(0)
    while redeemed < 3:
        aborter, timer = chance.randrange(3), threading.Timer(chance.uniform(0, 0.02), dist.group.WORLD.abort)
        dist.barrier()
        while True:
            view = (torch.arange(12).view(3, 4) + steps).t()
            expected = 3 * view
            try:
                dist.all_reduce(view)
            except RuntimeError:
                break
            steps += 1
            if aborter == dist.get_rank() and timer.ident is None:
                timer.start()
        if timer.ident is not None:
            timer.join()
        elastic.shrink()
        took_effect = elastic.generation().last_call_took_effect
        assert not took_effect or torch.equal(view, expected)
        steps += took_effect
        sums = torch.tensor([steps, took_effect])
        dist.all_reduce(sums)
        assert sums[0] == 3 * steps
        redeemed += sums[1]


def test_a_failed_sum_that_took_effect_is_written_back_to_a_view():
    ranks.run(abort_sums_of_a_view, 3)


def reconfigure():
    dist.init_process_group("taketurns", enable_reconfigure=True)
    rank, store = dist.get_rank(), dist.distributed_c10d._get_default_store()
    backend = dist.group.WORLD._get_backend(torch.device("cpu"))
    with pytest.raises(RuntimeError, match="reconfigure"):
        dist.barrier()
    store.set(f"handle {rank}", dist._get_reconfigure_handle())
    handles = [store.get(f"handle {each}").decode() for each in range(3)]
    with pytest.raises(RuntimeError, match="own handle"):
        dist._reconfigure(1, [handles[rank - 1]])
    if rank < 2:
        dist._reconfigure(7, set(handles[:2]), timeout=timedelta(seconds=60)).wait()
        assert sorted(first_ranks()) == [0, 1]
        if rank == 1:
            os.kill(os.getpid(), signal.SIGKILL)
        with pytest.raises(RuntimeError, match="is dead"):
            dist.barrier()
        assert backend.get_error() == ErrorType.COMM_ERROR
    for uuid in (3, -1, 2):
        dist._reconfigure(uuid, [handles[2], handles[0]]).wait()
        assert first_ranks() == [2, 0]
        assert backend.get_error() == ErrorType.SUCCESS
        ranks.tell(f"{rank} has checked {uuid}")  # The other's next step ends this group.
        ranks.hear(f"{2 - rank} has checked {uuid}")
    dist.destroy_process_group()


@needs("_reconfigure")
def test_reconfiguring_replaces_a_dead_rank():
    ranks.run(reconfigure, 3, ends_badly=(1,))


def start_reconfigurable(size):
    dist.init_process_group("taketurns", enable_reconfigure=True)
    rank, store = dist.get_rank(), dist.distributed_c10d._get_default_store()
    store.set(f"handle {rank}", dist._get_reconfigure_handle())
    handles = [store.get(f"handle {each}").decode() for each in range(size)]

    def goes_on(uuid, members):
        dist._reconfigure(uuid, [handles[each] for each in members], timeout=timedelta(seconds=60)).wait()
        return first_ranks() == members

    return rank, store, goes_on


def reconfigure_without_frozen_ranks():
    """Rank 0 goes on, and takes in a spare, while the majority is frozen. That wakes, and calls in its old group."""
    rank, store, goes_on = start_reconfigurable(4)
    assert rank == 3 or goes_on(1, [1, 2, 0])
    store.set(f"process {rank}", str(os.getpid()))
    if rank in (1, 2):
        ranks.hear("gone on")
        with pytest.raises(RuntimeError):
            dist.all_reduce(torch.full([1], 100.0))
    else:
        frozen = [int(store.get(f"process {each}")) for each in (1, 2) if rank == 0]
        for process in frozen:
            os.kill(process, signal.SIGSTOP)
        assert rank == 3 or goes_on(2, [0])
        assert goes_on(3, [3, 0])
        for process in frozen:
            os.kill(process, signal.SIGCONT)
        ranks.tell("gone on")
        for _ in range(20):
            dist.all_reduce(total := torch.ones(1))
            assert total == 2
    assert goes_on(4, [3, 2, 1, 0])


@needs("_reconfigure")
def test_reconfiguring_obeys_the_coordinator_and_shuts_the_old_group_out():
    ranks.run(reconfigure_without_frozen_ranks, 4)


def reconfigure_unlike(uuid, members):
    """Rank 1 is in, or asks for, another configuration than rank 0, in which it sums."""
    rank, store, goes_on = start_reconfigurable(2)
    handles = [store.get(f"handle {each}").decode() for each in range(2)]
    assert goes_on(1, [0, 1])
    total = torch.ones(1)
    if rank == 0:
        ranks.hear("configured")
        assert goes_on(5, [0])
    ranks.tell("configured")
    with pytest.raises(RuntimeError):
        if rank == 0:
            dist._reconfigure(uuid, handles, timeout=timedelta(seconds=2)).wait()
        elif members:
            dist._reconfigure(2, [handles[each] for each in members], timeout=timedelta(seconds=2)).wait()
        dist.all_reduce(total)
    assert total == 1
    ranks.tell(f"refused {rank}")
    ranks.hear(f"refused {1 - rank}")
    assert goes_on(9, [0, 1])


@needs("_reconfigure")
@pytest.mark.parametrize("uuid, members", [(2, None), (1, None), (3, [0, 1]), (2, [1, 0])])
def test_a_rank_of_another_configuration_feeds_no_sum(uuid, members):
    ranks.run(reconfigure_unlike, 2, uuid, members)


def return_after_a_merge():
    """Three ranks leave two out, and join three spares. Only one of the two comes back."""
    rank, _, goes_on = start_reconfigurable(8)
    job, spares = [0, 1, 2, 3, 4], [5, 6, 7]
    assert goes_on(1, spares if rank in spares else job)
    merged = spares + job[:3]
    if rank in merged:
        assert goes_on(2, merged)
        ranks.tell("gone on")
    ranks.hear("gone on")
    assert rank == 4 or goes_on(3, [*merged, 3])


@needs("_reconfigure")
def test_a_rank_may_come_back_after_the_others_have_joined_spares():
    ranks.run(return_after_a_merge, 8)


def use_groups_beside_the_default_one(has_a_store):
    dist.init_process_group("gloo")
    rank, store, timeout = dist.get_rank(), dist.distributed_c10d._get_default_store(), timedelta(seconds=60)
    for number in range(3):
        if has_a_store:  # torchft makes it on a thread.
            arguments = {"store": dist.PrefixStore(str(number), store), "rank": 1 - rank, "size": 2}
            group = ThreadPoolExecutor().submit(taketurns_torch.process_group, timeout, **arguments).result()
        else:
            group, handles = taketurns_torch.process_group(timeout), [None, None]
            dist.all_gather_object(handles, group.get_reconfigure_handle())
            dist._reconfigure(number + 1, handles[::-1], group=group).wait()
        assert (group.rank(), group.size()) == (1 - rank, 2)
        group.allreduce([total := torch.full([100_000], rank + 1.0)]).wait()
        assert total.eq(3).all() and taketurns_torch.statistics(group)["flows"]
        dist.barrier()
        group.abort()
        del group
        gc.collect()
        while subprocess.getoutput("ss -uap").count(f"pid={os.getpid()},"):  # The endpoint goes with its group.
            time.sleep(0.1)
    dist.destroy_process_group()


@pytest.mark.parametrize("has_a_store", [True, pytest.param(False, marks=needs("_reconfigure"))])
def test_a_coordinator_can_make_and_drop_groups_beside_the_default_one(has_a_store):
    ranks.run(use_groups_beside_the_default_one, 2, has_a_store)


@needs("_reconfigure")
@pytest.mark.parametrize("name", ["coordinator-cannot-reconfigure-a-survivor", "replica-does-not-return-under-torchft"])
def test_replicas_at_two_sites_outlive_each_other(name):
    """These reproducers need a later PyTorch than the others."""
    variables = {"TORCH_PYTHON": sys.executable, "TAKETURNS": str(Path(sys.executable).with_name("taketurns"))}
    subprocess.run(Path(__file__).parents[2] / f"reproducers/torch/{name}.sh", env=variables | os.environ, check=True)


def reconfigure_in_halves():
    rank, _, goes_on = start_reconfigurable(4)
    dist.barrier(dist.new_group())
    assert goes_on(1, [0, 1, 2, 3])
    assert goes_on(2, [0, 1] if rank < 2 else [2, 3])
    assert goes_on(3, [0, 1, 2, 3])


@needs("_reconfigure")
def test_a_coordinator_may_part_a_group_and_the_halves_stay_apart():
    ranks.run(reconfigure_in_halves, 4)


def reconfigure_after_a_late_survivor(late):
    rank, store, goes_on = start_reconfigurable(3)
    handles = [store.get(f"handle {each}").decode() for each in range(2)]
    assert goes_on(1, [0, 1, 2])
    if rank == 2:
        ranks.hear("configured")
        os.kill(os.getpid(), signal.SIGKILL)
    ranks.tell("configured")
    with pytest.raises(RuntimeError):
        dist.barrier()
    if rank == late:
        ranks.hear("tried")
    with pytest.raises(RuntimeError):
        dist._reconfigure(2, handles, timeout=timedelta(seconds=4)).wait()
    ranks.tell("tried")
    assert goes_on(3, [0, 1])


@needs("_reconfigure")
@pytest.mark.parametrize("late", [0, 1])
def test_reconfiguring_may_be_tried_again_after_a_survivor_was_late(late):
    ranks.run(reconfigure_after_a_late_survivor, 3, late, ends_badly=[2])


def reconfigure_again_at_once():
    """A group that has been left, or has failed to join, takes seconds to close while its other ranks are frozen."""
    rank, store, goes_on = start_reconfigurable(3)
    handles = [store.get(f"handle {each}").decode() for each in range(3)]
    assert goes_on(1, [0, 1, 2])
    store.set(f"process {rank}", str(os.getpid()))
    if rank == 0:
        frozen = [int(store.get(f"process {each}")) for each in (1, 2)]
        for process in frozen:
            os.kill(process, signal.SIGSTOP)
        try:
            assert goes_on(3, [0])
            for uuid in (1, 2, 2):
                with pytest.raises(RuntimeError, match="timed out"):
                    dist._reconfigure(uuid, handles, timeout=timedelta(seconds=0.5)).wait()
        finally:
            for process in frozen:
                os.kill(process, signal.SIGCONT)
        ranks.tell("tried")
    ranks.hear("tried")
    assert goes_on(4, [0, 1, 2])


@needs("_reconfigure")
def test_reconfiguring_may_be_tried_again_at_once_with_the_same_uuid():
    ranks.run(reconfigure_again_at_once, 3)


def lose_the_weights():
    dist.init_process_group("taketurns")
    trainer = runpy.run_path(str(EXAMPLE))["Trainer"](has_state=dist.get_rank() == 0)
    dist.barrier()
    if dist.get_rank() == 0:
        os.kill(os.getpid(), signal.SIGKILL)
    with pytest.raises(SystemExit, match="checkpoint"):
        trainer.train(steps=1, ranks=1)


def test_the_example_stops_if_only_a_newcomer_is_left():
    ranks.run(lose_the_weights, 2, ends_badly=(0,))


def test_the_example_loses_a_rank_and_ends_with_equal_weights():
    lines = subprocess.check_output([sys.executable, EXAMPLE], text=True, timeout=ranks.PATIENCE).splitlines()
    assert sum(line.startswith("shrank to 2 ranks") for line in lines) == 2
    assert sum(line.startswith("grew to 3 ranks") for line in lines) == 2
    assert lines[-1].startswith("weights")
    assert lines.count(lines[-1]) == 3


def use_what_pytorch_caches():
    dist.init_process_group("taketurns")
    share_of = torch.compile(lambda value: value / dist.get_world_size(), backend="eager")
    meshes = []
    for excluded in ([], [2], None):
        dist.new_group([0, 1])
        meshes.append(init_device_mesh("cpu", (size := dist.get_world_size(),)))
        assert (DTensor.from_local(torch.ones(1), meshes[-1], [Partial()]) * 2).full_tensor() == 2 * size
        assert share_of(torch.tensor(6.0)) == 6 / size
        for stale in meshes[:-1]:
            with pytest.raises(RuntimeError):
                DTensor.from_local(torch.ones(1), stale, [Partial()]).full_tensor()
        dist.barrier()
        if excluded is None or dist.get_rank() in excluded:
            return
        elastic.shrink(excluded)


def test_neither_meshes_nor_compiled_code_keep_an_earlier_generation():
    ranks.run(use_what_pytorch_caches, 3)


def use_the_caches_of_another_thread():
    dist.init_process_group("taketurns")
    worker, tags, earlier = ThreadPoolExecutor(1), set(), []

    def evaluate():
        mesh = init_device_mesh("cpu", (2,))
        assert (DTensor.from_local(torch.ones(1), mesh, [Partial()]) * 2).full_tensor() == 4
        weights = DTensor.from_local(torch.ones(1), mesh, [Replicate()])
        for old in earlier:
            assert weights.copy_(old).to_local() == 1 and (weights + old).device_mesh is mesh
        earlier.append(weights)
        tags.add(torch.compiler.config.cache_key_tag)

    for _ in range(3):
        worker.submit(evaluate).result()
        gc.freeze()
        elastic.shrink()
    assert len(tags) == 3


def test_the_caches_of_other_threads_keep_no_earlier_generation():
    ranks.run(use_the_caches_of_another_thread, 2)


def change_during_a_sparse_sum():
    dist.init_process_group("taketurns")
    if dist.get_rank() == 1:
        ranks.hear("called")
        time.sleep(0.5)
    work = dist.all_reduce(total := torch.ones(2).to_sparse(), async_op=True)
    ranks.tell("called")
    elastic.shrink()
    work.wait()
    assert total.to_dense().tolist() == [2, 2]


def test_a_sparse_sum_ends_before_a_change():
    ranks.run(change_during_a_sparse_sum, 2)


def compile_with_a_cache_on_disk():
    dist.init_process_group("taketurns")
    total_of = torch.compile(lambda part: part.full_tensor())
    for _ in range(2):
        assert total_of(DTensor.from_local(torch.ones(1), init_device_mesh("cpu", (2,)), [Partial()])) == 2
        elastic.shrink()


def test_no_code_from_the_compilers_cache_names_an_earlier_generation(tmp_path):
    ranks.run(compile_with_a_cache_on_disk, 2, TORCHINDUCTOR_CACHE_DIR=str(tmp_path), TORCHINDUCTOR_COMPILE_THREADS="1")


class Forwarding(torch.nn.parallel.DistributedDataParallel):
    __hash__ = object.__hash__

    def __eq__(self, other):
        raise AssertionError

    def __getattr__(self, name):
        try:
            return super().__getattr__(name)
        except AttributeError:
            return getattr(self.module, name)


def keep_the_old_wrapper(way):
    dist.init_process_group("taketurns")
    kind = Forwarding if way == "subclass" else torch.nn.parallel.DistributedDataParallel
    old = kind(layer := torch.nn.Linear(1, 1))
    if way == "copy":
        layer = (old := copy.deepcopy(old)).module
    old(torch.ones(1))
    if way == "frozen":
        gc.freeze()
    elastic.shrink()
    model = kind(torch.nn.Sequential(layer) if way == "container" else layer)
    model(torch.tensor([2.0 * dist.get_rank()])).backward()
    assert layer.weight.grad == 1
    with pytest.raises(RuntimeError, match="has been replaced"):
        old(torch.ones(1))


@pytest.mark.parametrize("way", ["plain", "subclass", "container", "frozen", "copy"])
def test_a_wrapper_from_before_a_change_does_not_disturb_its_successor(way):
    ranks.run(keep_the_old_wrapper, 2, way)


def give_an_old_wrapper_the_new_group():
    dist.init_process_group("taketurns")
    kept = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
    elastic.shrink()
    torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
    kept._update_process_group(dist.group.WORLD)
    kept(torch.tensor([2.0 * dist.get_rank()])).backward()
    assert kept.module.weight.grad == 1


def test_a_wrapper_that_nothing_replaces_may_take_the_new_group():
    ranks.run(give_an_old_wrapper_the_new_group, 2)


def wait_in_a_gloo_new_group():
    dist.init_process_group("taketurns", timeout=timedelta(seconds=60))
    if dist.get_rank() == 1:
        ranks.tell("waiting")
        with pytest.raises(dist.DistBackendError, match="rank 0 is waiting to shrink"):
            dist.new_group(backend="gloo", timeout=timedelta(seconds=30))
    ranks.hear("waiting") if dist.get_rank() == 0 else None
    assert elastic.shrink().size() == 2


@pytest.mark.parametrize("value", ["0", "False"])
def test_a_change_ends_gloos_new_group_if_lazy_connecting_is_turned_off(value):
    ranks.run(wait_in_a_gloo_new_group, 2, TORCH_GLOO_LAZY_INIT=value)


def build_tuples_during_a_change():
    def build():
        while not is_over.is_set():
            tuple(time.sleep(0.001) for _ in range(2))

    dist.init_process_group("taketurns")
    is_over, layer = threading.Event(), torch.nn.Linear(1, 1)
    sys.setswitchinterval(1e-4)
    with ThreadPoolExecutor() as threads:
        building = threads.submit(build)
        for _ in range(3):
            elastic.shrink()
            torch.nn.parallel.DistributedDataParallel(layer)
        is_over.set()
    building.result()


def test_a_change_leaves_other_threads_unfinished_tuples_alone():
    ranks.run(build_tuples_during_a_change, 1)


def compile_a_parallel_model():
    dist.init_process_group("taketurns")
    for _ in range(2):
        layers = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.Linear(8, 8))
        plan = {"0": parallel.ColwiseParallel(), "1": parallel.RowwiseParallel()}
        model = parallel.parallelize_module(layers, init_device_mesh("cpu", (2,)), plan)
        torch.compile(model, backend="aot_eager")(torch.ones(4, 8)).sum().backward()
        assert layers[1].bias.grad.full_tensor().unique() == 4
        elastic.shrink()


def test_a_tensor_parallel_model_compiles_after_a_change():
    ranks.run(compile_a_parallel_model, 2)


def wrap_again_with_the_python_reducer():
    dist.init_process_group("taketurns")
    layer, torch._dynamo.config.optimize_ddp = torch.nn.Linear(1, 1), "python_reducer"
    for _ in range(2):
        model = torch.nn.parallel.DistributedDataParallel(layer)
        model(torch.tensor([2.0 * dist.get_rank()])).sum().backward()
        assert layer.weight.grad == 1
        layer.zero_grad()
        elastic.shrink()


def test_a_new_wrapper_removes_the_hooks_of_the_old_python_reducer():
    ranks.run(wrap_again_with_the_python_reducer, 2)


def wrap_again_with_a_delayed_sum():
    dist.init_process_group("taketurns")
    layers = torch.nn.Sequential(torch.nn.Linear(1, 1), torch.nn.Linear(1, 1))
    delayed = {"delay_all_reduce_named_params": list(layers.named_parameters())[2:]}
    for _ in range(2):
        model = torch.nn.parallel.DistributedDataParallel(layers, param_to_hook_all_reduce=layers[0].weight, **delayed)
        model(torch.ones(1)).sum().backward()
        dist.barrier()
        assert layers[1].bias.grad == 1
        layers.zero_grad()
        elastic.shrink()


def test_a_new_wrapper_removes_the_delayed_sum_of_the_old_one():
    ranks.run(wrap_again_with_a_delayed_sum, 2)
