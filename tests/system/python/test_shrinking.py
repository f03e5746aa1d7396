import pickle
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import taketurns

VICTIM = """
import pickle, sys, taketurns
key, others, anchor = pickle.load(sys.stdin.buffer)
endpoint = taketurns.GroupEndpoint(key, "127.0.0.1:0")
print(endpoint.address, flush=True)
group = taketurns.Group(endpoint, 0, [endpoint.address, *others], silence=2, anchor=anchor)
group.barrier()
sys.stdin.read()
try:
    group.shrink()
except taketurns.ExcludedError as error:
    print(error)
"""


def on_all(items, action):
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(action, items))


def size_by_sum(group):
    ones = np.ones(1000)
    group.all_reduce(ones)
    return set(ones)


@pytest.fixture
def anchor():
    return None


@pytest.fixture
def job(anchor):
    """Rank 0 is a process of its own."""
    key = taketurns.Key.generate()
    endpoints = [taketurns.GroupEndpoint(key, "127.0.0.1:0", shards=1) for _ in range(2)]
    others = [endpoint.address for endpoint in endpoints]
    with subprocess.Popen([sys.executable, "-c", VICTIM], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as victim:
        pickle.dump((key, others, anchor), victim.stdin)
        victim.stdin.flush()
        members = [victim.stdout.readline().decode().strip(), *others]
        groups = [taketurns.Group(endpoints[rank - 1], rank, members, silence=2, anchor=anchor) for rank in (1, 2)]
        on_all(groups, taketurns.Group.barrier)
        yield key, others, victim, groups
        victim.kill()


def fail_and_shrink(group):
    with pytest.raises(taketurns.PeerSilentError) as failure:
        size_by_sum(group)
    assert pickle.loads(pickle.dumps(failure.value)).failed_ranks == (0,)
    with group:
        rest = group.shrink()
    assert not failure.value.operation.took_effect
    assert (rest.generation, rest.previous_ranks, rest.previous_collectives) == (1, [1, 2], 1)
    return rest


def test_survivors_go_on_and_take_in_a_replacement(job):
    key, addresses, victim, groups = job
    victim.kill()
    groups = on_all(groups, fail_and_shrink)
    assert on_all(groups, size_by_sum) == [{2}] * 2
    endpoint = taketurns.GroupEndpoint(key, "0.0.0.0:0")
    groups = on_all([*groups, None], lambda old: old.grow() if old else taketurns.Group.join(endpoint, addresses[1]))
    assert [(group.rank, group.previous_ranks) for group in groups] == [(rank, [0, 1, None]) for rank in range(3)]
    assert on_all(groups, size_by_sum) == [{3}] * 3


def test_a_rank_that_was_stopped_is_told_that_it_is_excluded(job):
    _, _, victim, groups = job
    victim.send_signal(signal.SIGSTOP)
    groups = on_all(groups, fail_and_shrink)
    victim.send_signal(signal.SIGCONT)
    assert b"rank 0 has been excluded from generation 1" in victim.communicate(timeout=60)[0]
    assert on_all(groups, size_by_sum) == [{2}] * 2


@pytest.mark.parametrize("anchor", [0])
def test_only_the_anchors_side_goes_on(job):
    _, _, victim, groups = job
    victim.send_signal(signal.SIGSTOP)
    for group in groups:
        with pytest.raises(taketurns.NoQuorumError, match="without the anchor, rank 0"):
            group.shrink()


def test_a_signal_ends_the_wait_for_a_group_to_grow(job):
    key, addresses, _, _ = job
    previous = signal.signal(signal.SIGALRM, signal.default_int_handler)
    endpoint = taketurns.GroupEndpoint(key, "127.0.0.1:0")
    signal.setitimer(signal.ITIMER_REAL, 0.3)
    with pytest.raises(KeyboardInterrupt):
        taketurns.Group.join(endpoint, addresses)
    signal.signal(signal.SIGALRM, previous)


def test_a_change_ends_the_wait_for_a_message_from_a_rank_that_has_asked(job):
    _, _, victim, groups = job
    victim.stdin.close()

    def shrink(group):
        if group.rank == 2:
            with pytest.raises(ConnectionError, match="rank 1 is waiting to shrink or grow"):
                group.receive(bytearray(1), 1, wait=False).wait(timeout=60)
        return group.shrink()

    assert on_all(on_all(groups, shrink), lambda group: group.rank) == [1, 2]
