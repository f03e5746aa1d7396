import array
import subprocess
import sys
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import taketurns

RANKS = 3


@pytest.fixture
def groups():
    key = taketurns.Key.generate()
    endpoints = [taketurns.GroupEndpoint(key, "127.0.0.1:0", lanes=1) for _ in range(RANKS)]
    members = [endpoint.address for endpoint in endpoints]
    groups = [taketurns.Group(endpoint, rank, members, timeout=120) for rank, endpoint in enumerate(endpoints)]
    yield groups
    on_all(groups, taketurns.Group.close)


def on_all(groups, action):
    with ThreadPoolExecutor(RANKS) as pool:
        return list(pool.map(action, groups))


@pytest.mark.parametrize("code", list("?bBhHiIlLqQefd"))
def test_all_reduce_takes_its_type_from_the_buffer(groups, code):
    arrays = [(np.arange(1001) % (5 + rank) - 2).astype(code) for rank in range(RANKS)]
    expected = np.maximum.reduce(arrays)
    on_all(groups, lambda group: group.all_reduce(arrays[group.rank], "max"))
    assert all(np.array_equal(array, expected) for array in arrays)


def test_a_type_that_numpy_lacks_can_be_named(groups):
    one, three = 0x3F80, 0x4040
    arrays = [np.full(9, one, np.uint16) for _ in range(RANKS)]
    on_all(groups, lambda group: group.all_reduce(arrays[group.rank], dtype="bfloat16"))
    assert all((array == three).all() for array in arrays)


@pytest.mark.parametrize("other", [np.float64, np.complex64, bytes])
def test_a_broadcast_between_unlike_types_is_refused(groups, other):
    buffers = [np.ones(2, np.int64), bytearray(16), np.zeros(2, np.int64)]
    on_all(groups, lambda group: group.broadcast(memoryview(buffers[group.rank]).cast("c"), 0))
    assert buffers[1] == buffers[0].tobytes() == buffers[2].tobytes()
    buffers[1] = bytearray(16) if other is bytes else np.zeros(2, other)
    with pytest.raises(taketurns.IncompatibleError, match="has int64"):
        on_all(groups, lambda group: group.broadcast(buffers[group.rank], 0))
    assert not any(buffers[1])


@pytest.mark.parametrize("variable", ["", "east", "west"])
def test_a_site_is_stated_by_the_option_or_else_by_the_variable(monkeypatch, variable):
    monkeypatch.setenv("TAKETURNS_SITE", variable)
    key = taketurns.Key.generate()
    endpoints = [taketurns.GroupEndpoint(key, "127.0.0.1:0", site=site) for site in ("east", "")]
    members = [endpoint.address for endpoint in endpoints]
    groups = [taketurns.Group(endpoint, rank, members) for rank, endpoint in enumerate(endpoints)]
    if variable == "east":
        on_all(groups, taketurns.Group.barrier)
    else:
        with pytest.raises(taketurns.IncompatibleError, match="different sites" if variable else "on every rank"):
            on_all(groups, taketurns.Group.barrier)
    on_all(groups, taketurns.Group.close)


def test_every_collective(groups):
    def play(group):
        rank = group.rank
        mine, one, row = np.arange(3) + 10 * rank, np.zeros(1, int), np.zeros(3, int)
        group.all_to_all(mine, row)
        assert list(row) == [rank, 10 + rank, 20 + rank]
        group.reduce_scatter(mine, one)
        assert one == 30 + 3 * rank
        group.scatter(mine if rank == 2 else None, one, root=2)
        assert one == 20 + rank
        group.gather(one, row if rank == 0 else None, root=0)
        group.broadcast(row, root=0)
        assert list(row) == [20, 21, 22]
        group.reduce(mine, root=1, reduction="min")
        assert mine[0] == (0 if rank == 1 else 10 * rank)
        uneven = [bytearray(size) for size in range(RANKS)]
        group.all_gather(b"x" * rank, uneven)
        assert uneven == [b"", b"x", b"xx"]
        group.barrier()

    on_all(groups, play)


def test_an_operation_outlives_a_wait_and_then_frees_its_buffer(groups):
    buffer = bytearray(5)
    receiving = groups[0].receive(buffer, tag=4, wait=False)
    with pytest.raises(taketurns.DeadlineError):
        receiving.wait(timeout=0.01)
    assert not receiving.done
    groups[2].send(b"hello", 0, tag=4)
    receiving.wait()
    buffer.extend(b"!")
    assert (buffer, receiving.source) == (b"hello!", 2)


def test_a_forgotten_operation_keeps_its_buffer_alive(groups):
    source, target = np.arange(1 << 18), np.zeros(1 << 18, int)
    alive = weakref.ref(source)
    groups[0].send(source, 1, wait=False)
    del source
    assert alive() is not None
    groups[1].receive(target, 0)
    assert np.array_equal(target, np.arange(1 << 18))


def test_an_abort_reaches_every_rank(groups):
    on_all(groups, taketurns.Group.barrier)
    groups[1].abort("loss is NaN")
    for group in groups:
        with pytest.raises(taketurns.AbortedError, match="loss is NaN"):
            group.barrier()
        assert isinstance(group.error, taketurns.AbortedError)


def test_unusable_arguments_are_refused_and_the_group_lives_on(groups):
    group = groups[0]
    for call, cause in [
        (lambda: group.all_reduce(np.zeros(2, complex)), "format"),
        (lambda: group.all_reduce(np.zeros(2, ">f4")), "format"),
        (lambda: group.all_reduce(np.zeros(2), "median"), "median"),
        (lambda: group.all_reduce(np.zeros(2, "c8"), "product", dtype="float32", wait=False), "complex numbers"),
        (lambda: group.reduce(np.zeros(2, "c16"), 0, "max", dtype="float64", wait=False), "complex numbers"),
        (lambda: group.all_reduce(np.zeros((2, 2)).T), "contiguous"),
        (lambda: group.reduce_scatter(np.zeros(3, "f"), np.zeros(1, "i")), "differ"),
        (lambda: group.broadcast(bytearray(1), root=7), "7"),
        (lambda: group.receive(bytearray(1), -1, wait=False), "source"),
    ]:
        with pytest.raises(taketurns.InvalidArgumentError, match=cause):
            call()
    on_all(groups, taketurns.Group.barrier)


@pytest.mark.parametrize("other", [np.longdouble, "i4,i4", "U2", [("a_long_name", "i4"), ("another", "f4")]], ids=str)
def test_every_type_but_plain_bytes_is_compared(groups, other):
    buffers = [np.frombuffer(bytearray(16), kind) for kind in ("f8", other, "f8")]
    with pytest.raises(taketurns.IncompatibleError, match="format"):
        on_all(groups, lambda group: group.broadcast(buffers[group.rank], 0))


@pytest.mark.parametrize(
    ("held", "named"), [("f4", "float16"), ("i4", "float32"), ("u1", "float32"), ("f2", "bfloat16"), (">f4", "float32")]
)
def test_a_named_type_must_fit_the_buffer(groups, held, named):
    with pytest.raises(taketurns.InvalidArgumentError, match=f"dtype is {named}, but the buffer holds"):
        groups[0].all_reduce(np.ones(2, held), dtype=named, wait=False)


def test_bytes_and_complex_numbers_can_be_named_real(groups):
    raw = [bytearray(np.ones(2, "f4")) for _ in range(RANKS)]
    pairs = [np.full(2, 1 + 2j, "c8") for _ in range(RANKS)]
    on_all(groups, lambda group: [group.all_reduce(each[group.rank], dtype="float32") for each in (raw, pairs)])
    assert raw[0] == bytes(np.full(2, 3, "f4")) and pairs[0][0] == 3 + 6j


@pytest.mark.parametrize("own", [np.zeros(4, "u1"), np.zeros(4, "u1").data, array.array("B", bytes(4))], ids=type)
def test_an_array_of_uint8_has_a_type(groups, own):
    with pytest.raises(taketurns.IncompatibleError, match="uint8"):
        on_all(groups, lambda group: group.broadcast(own if group.rank == 1 else np.full(4, -1, "i1"), 0))


def test_the_roots_array_may_gather_and_scatter_plain_bytes(groups):
    def gather_and_scatter(group):
        whole, part = np.zeros(RANKS, "u1") if group.rank == 0 else None, bytearray(1)
        group.gather(bytes([group.rank + 1]), whole, 0)
        group.scatter(whole, part, 0)
        return part[0]

    assert on_all(groups, gather_and_scatter) == [1, 2, 3]


def test_an_array_that_is_cast_to_bytes_has_no_type(groups):
    arrays = [np.ones(2, "f4") for _ in range(RANKS)]
    views = [arrays[0], arrays[1].data.cast("B"), arrays[2].view("u1").data.cast("c")]
    on_all(groups, lambda group: group.all_reduce(views[group.rank], dtype="float32"))
    assert np.all(np.array(arrays) == 3)


def test_a_buffer_is_free_once_its_operation_is_seen_to_be_done(groups):
    buffers = [bytearray(1) for _ in range(RANKS)]
    operations = [group.all_reduce(buffers[group.rank], dtype="boolean", wait=False) for group in groups]
    while not all(operation.done for operation in operations):
        time.sleep(0.001)
    for buffer in buffers:
        buffer.clear()


def test_a_buffer_is_split_only_between_its_elements(groups):
    with pytest.raises(taketurns.InvalidArgumentError, match="2 elements do not divide among 3 ranks"):
        groups[0].all_to_all(np.zeros(2, "i2,i2,i2"), np.zeros(2, "i2,i2,i2"), wait=False)


DYING_RANK = """
import os, sys, taketurns
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_text(sys.argv[1]), "127.0.0.1:0", lanes=1)
print(endpoint.address, flush=True)
group = taketurns.Group(endpoint, 2, [*sys.argv[2:], endpoint.address], generation=0)
group.barrier()
os._exit(0)
"""


def test_survivors_read_the_failed_ranks_and_make_the_next_generation():
    key = taketurns.Key.generate()
    endpoints = [taketurns.GroupEndpoint(key, "127.0.0.1:0", lanes=1) for _ in range(2)]
    members = [endpoint.address for endpoint in endpoints]

    def survive(rank):
        with taketurns.Group(endpoints[rank], rank, members, generation=0, timeout_after_death=0) as group:
            group.barrier()
            with pytest.raises(taketurns.PeerSilentError) as raised:
                group.receive(bytearray(1))
            assert raised.value.failed_ranks == (2,)
            with taketurns.Group(endpoints[rank], rank, members[:2], generation=1) as rest:
                rest.all_reduce(total := np.ones(1))
        return total[0], [event.message.split(" at ")[0] for event in endpoints[rank].events() if event.kind == "peer"]

    command = [sys.executable, "-c", DYING_RANK, key.to_text(), *members]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dying:
        members.append(dying.stdout.readline().strip())
        assert on_all([0, 1], survive) == [(2, ["rank 2"])] * 2
