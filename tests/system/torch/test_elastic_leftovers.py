"""What PyTorch keeps of an earlier generation: caches, wrappers and calls that are under way."""

import copy
import gc
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest
import ranks
import torch
import torch.distributed as dist
from taketurns_torch import elastic
from torch.distributed.tensor import DTensor, Partial, Replicate, init_device_mesh, parallel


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
