"""give_hints() tells the NCCL plugin of each bucket, and changes nothing else about a model."""

import copy
import gc
import io

import pytest
import ranks
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook, fp16_compress_hook
from torch.nn.parallel import DistributedDataParallel
from torch.utils.checkpoint import checkpoint

WIDTH = 256
ONE_PASS = [False, True, True, True, False]  # Of three buckets.


class Layers(nn.Module):
    def __init__(self, widths=(WIDTH,) * 4, checkpointed=(), has_unused=False):
        super().__init__()
        torch.manual_seed(0)
        self.unused = nn.Linear(1, 1) if has_unused else None
        self.layers = nn.ModuleList(nn.Linear(*pair, bias=False) for pair in zip(widths, widths[1:], strict=False))
        self.checkpointed = checkpointed

    def forward(self, value):
        for number, layer in enumerate(self.layers):
            value = checkpoint(layer, value, use_reentrant=True) if number in self.checkpointed else layer(value)
        return value


def start():
    """Returns give_hints, and the list of what it says."""
    import taketurns_nccl

    dist.init_process_group("gloo")
    said = []
    taketurns_nccl.set_computing = lambda is_computing, _: said.append(is_computing)
    return taketurns_nccl.give_hints, said


def wrapped(module=None, **options):
    return DistributedDataParallel(module or Layers(), **{"bucket_cap_mb": 0.2, **options})


def gradients(model, step=0):
    model.zero_grad()
    inputs = torch.randn(2, WIDTH, generator=torch.Generator().manual_seed(10 * step + dist.get_rank()))
    model(inputs.requires_grad_()).sum().backward()
    return [each.grad.tolist() for each in model.parameters() if each.grad is not None]


def train_unevenly(options):
    give_hints, said = start()

    def train(model):
        with model.join(divide_by_initial_world_size=False):
            return [gradients(model, step) for step in range(2 + dist.get_rank())]

    give_hints(hinting := wrapped(**options))
    assert train(hinting) == train(wrapped(**options))
    assert said == ONE_PASS * (2 + dist.get_rank())


@pytest.mark.parametrize("options", [{}, {"gradient_as_bucket_view": True}, {"find_unused_parameters": True}])
def test_hints_change_no_bit_of_a_gradient_even_under_join(options):
    ranks.run(train_unevenly, 3, options)


def copy_and_save(has_a_hook):
    give_hints, said = start()
    give_hints(model := wrapped(), allreduce_hook if has_a_hook else None)
    expected = gradients(model)
    torch.save(model, saved := io.BytesIO())
    torch.optim.swa_utils.AveragedModel(model)
    for other in (copy.deepcopy(model), torch.load(io.BytesIO(saved.getvalue()), weights_only=False)):
        assert gradients(other) == expected
    assert said == ONE_PASS


@pytest.mark.parametrize("has_a_hook", [False, True])
def test_a_model_with_hints_can_be_copied_and_saved(has_a_hook):
    ranks.run(copy_and_save, 2, has_a_hook)


def compile_the_model(reducer):
    give_hints, said = start()
    expected = gradients(wrapped())
    torch._dynamo.config.optimize_ddp = reducer
    give_hints(model := torch.compile(wrapped(bucket_cap_mb=None), backend="aot_eager"))
    if reducer != "ddp_optimizer":
        with torch._dynamo.compiled_autograd._enable(torch.compile(backend="aot_eager")):
            assert gradients(model) == expected
    else:
        assert gradients(model) == expected and said == [False, True, False]


@pytest.mark.parametrize("reducer", ["ddp_optimizer", "python_reducer"])
def test_a_model_with_hints_can_be_compiled(reducer):
    ranks.run(compile_the_model, 2, reducer)


def hint_beside_a_hook(cap):
    give_hints, said = start()
    give_hints(model := wrapped(Layers([WIDTH, 100, 900, 300, 2000, 50, 700, 700, 3]), bucket_cap_mb=cap))

    def hook(state, bucket):
        said.append("bucket")
        return fp16_compress_hook(state, bucket)

    model.register_comm_hook(None, hook)
    for _ in range(2):  # DDP arranges its buckets after the first pass.
        said.clear()
        gradients(model)
    assert said.count("bucket") > 1
    assert said == [False, *[True, "bucket"] * (said.count("bucket") - 1), True, False, "bucket"]


@pytest.mark.parametrize("cap", [None, 0.5, 2])
def test_each_of_ddps_buckets_has_one_hint(cap):
    ranks.run(hint_beside_a_hook, 1, cap)


def hint_in_unusual_passes(checkpointed, has_unused):
    give_hints, said = start()
    give_hints(model := wrapped(Layers(checkpointed=checkpointed, has_unused=has_unused), static_graph=has_unused))
    for _ in range(3):
        gradients(model)
    assert said == ONE_PASS * 3


@pytest.mark.parametrize("checkpointed, has_unused", [((), True), ((1, 2), True), ((0, 1, 2), False)])
def test_a_pass_is_one_burst_despite_nested_passes_and_unused_parameters(checkpointed, has_unused):
    ranks.run(hint_in_unusual_passes, 1, checkpointed, has_unused)


def wrap_again():
    give_hints, said = start()
    give_hints(model := wrapped(module := Layers()))
    give_hints(model)
    with model.no_sync():
        gradients(model)
    gradients(model)
    del model
    gc.collect()
    gradients(module)
    assert said == ONE_PASS and not any(each._post_accumulate_grad_hooks for each in module.parameters())


def test_only_a_pass_that_sums_gives_hints_and_only_once():
    ranks.run(wrap_again, 1)
