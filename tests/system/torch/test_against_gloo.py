"""Every collective gives what Gloo gives."""

import itertools

import pytest
import ranks
import torch
import torch.distributed as dist
from torch.distributed import ReduceOp

COUNTS = [0, 1, 1001, 70_001]
FLOATS = [torch.float16, torch.bfloat16, torch.float32, torch.float64]
INTEGERS = [torch.int8, torch.uint8, torch.int32, torch.int64]


class Maker:
    """Makes the same tensors each time. Their values are small and whole, so no order of addition rounds them."""

    def __init__(self, count, dtype, strided):
        self.count, self.dtype, self.strided = count, dtype, strided
        self.random = torch.Generator().manual_seed(dist.get_rank())

    def __call__(self, count=None):
        count = self.count if count is None else count
        values = torch.randint(0, 3, (count * 2 if self.strided else count,), generator=self.random).to(self.dtype)
        return values[::2] if self.strided else values

    def each(self):
        return [self() for _ in range(dist.get_world_size())]


def broadcast(make, group, root):
    data = make()
    as_pairs = data.is_complex() and dist.get_backend(group) == "gloo"  # PyTorch 2.7's Gloo takes no complex numbers.
    dist.broadcast(torch.view_as_real(data) if as_pairs else data, root, group)
    return data


def all_reduce(make, group, root, op=ReduceOp.SUM):
    dist.all_reduce(data := make(), op, group, async_op=True).wait()
    return data


def reduce(make, group, root):
    dist.reduce(data := make(), root, group=group)
    return data if dist.get_rank() == root else None


def all_gather(make, group, root):
    dist.all_gather(parts := make.each(), make(), group)
    return parts


def all_gather_into_tensor(make, group, root):
    dist.all_gather_into_tensor(whole := make(make.count * group.size()), make(), group)
    return whole


def gather(make, group, root):
    dist.gather(make(), parts := make.each() if dist.get_rank() == root else None, root, group)
    return parts


def scatter(make, group, root):
    dist.scatter(data := make(), make.each() if dist.get_rank() == root else None, root, group)
    return data


def reduce_scatter(make, group, root):
    data, blocks = make(), make.each()
    if dist.get_backend(group) == "gloo":  # PyTorch 2.7's Gloo takes no list.
        dist.reduce_scatter_tensor(data, torch.cat(blocks), group=group)
    else:
        dist.reduce_scatter(data, blocks, group=group)
    return data


def reduce_scatter_tensor(make, group, root):
    dist.reduce_scatter_tensor(data := make(), make(make.count * group.size()), group=group)
    return data


def all_to_all_single(make, group, root):
    dist.all_to_all_single(data := make(make.count * group.size()), make(make.count * group.size()), group=group)
    return data


def all_to_all_uneven(make, group, root):
    sent = [make.count * ((group.rank() + 2 * peer) % 3) for peer in range(group.size())]
    received = [make.count * ((peer + 2 * group.rank()) % 3) for peer in range(group.size())]
    dist.all_to_all_single(data := make(sum(received)), make(sum(sent)), received, sent, group)
    return data


def all_to_all(make, group, root):
    parts, blocks = make.each(), make.each()
    if dist.get_backend(group) == "gloo":  # PyTorch 2.7's Gloo takes no lists.
        dist.all_to_all_single(whole := torch.stack(parts), torch.stack(blocks), group=group)
        return list(whole)
    dist.all_to_all(parts, blocks, group)
    return parts


def pass_round(make, group, root):
    send = dist.P2POp(dist.isend, make(), (group.rank() + 1) % group.size(), group, 5)
    receive = dist.P2POp(dist.irecv, data := make(), (group.rank() - 1) % group.size(), group, 5)
    for work in dist.batch_isend_irecv([send, receive]):
        work.wait()
    return data


def coalesced(make, group, root):
    tensors = [make(), make(3), make()]
    with dist._coalescing_manager(group):
        for tensor in tensors:
            dist.all_reduce(tensor, group=group)
    return tensors


COLLECTIVES = [
    *(broadcast, all_reduce, reduce, all_gather, all_gather_into_tensor, gather, scatter),
    *(reduce_scatter, reduce_scatter_tensor, all_to_all_single, all_to_all_uneven, all_to_all, pass_round, coalesced),
]


class Contiguous(Maker):
    """Gloo refuses some strided tensors and misreads others, so it gets the same values in a row."""

    def __call__(self, count=None):
        return super().__call__(count).contiguous()


def compare_all():
    dist.init_process_group("taketurns")
    gloo = dist.new_group(backend="gloo")

    def compare(call, count, dtype, strided, **options):
        root = count % dist.get_world_size()
        ours = call(Maker(count, dtype, strided), dist.group.WORLD, root, **options)
        theirs = call(Contiguous(count, dtype, strided), gloo, root, **options)
        torch.testing.assert_close(
            ours, theirs, rtol=0, atol=0, msg=f"{call.__name__} {count} {dtype} {strided} {options}"
        )

    for call, count, strided in itertools.product(COLLECTIVES, COUNTS, [False, True]):
        compare(call, count, torch.float32, strided)
    for count in (7, 40_001):
        for dtype, op in itertools.product(
            FLOATS + INTEGERS, [ReduceOp.SUM, ReduceOp.PRODUCT, ReduceOp.MIN, ReduceOp.MAX]
        ):
            compare(all_reduce, count, dtype, False, op=op)
        for dtype, op in itertools.product(INTEGERS, [ReduceOp.BAND, ReduceOp.BOR, ReduceOp.BXOR]):
            compare(all_reduce, count, dtype, False, op=op)
        for call, dtype in itertools.product([all_reduce, broadcast, all_gather], [torch.bool, torch.complex64]):
            compare(call, count, dtype, False)
    compare(all_reduce, 3_000_001, torch.float32, False)

    for dtype, count in itertools.product(FLOATS, [100, 100_000]):
        values = torch.randn(count, generator=torch.Generator().manual_seed(dist.get_rank())).to(dtype)
        dist.all_reduce(exact := values.double().clone(), group=gloo)
        dist.all_reduce(values, ReduceOp.AVG)
        torch.testing.assert_close(values.double(), exact / gloo.size(), rtol=0, atol=8 * torch.finfo(dtype).eps)
        dist.all_gather(
            bits := [values.view(torch.uint8).clone() for _ in range(gloo.size())], values.view(torch.uint8), gloo
        )
        assert all(torch.equal(each, bits[0]) for each in bits)
    dist.destroy_process_group()


@pytest.mark.parametrize("size", [2, 3, 4, 8])
def test_collectives(size):
    ranks.run(compare_all, size, TAKETURNS_LANES="2" if size < 8 else "1")
