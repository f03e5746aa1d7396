"""New processes of a durable stream on real folders. Each endpoint stands for a process."""

import contextlib
import shutil

import pytest
import taketurns

PATIENCE = 120
DURABLE = {"durable": True, "no_rivals": True, "resume_from": taketurns.Cursor()}


@pytest.fixture
def start(tmp_path):
    key = taketurns.Key.generate()
    with contextlib.ExitStack() as stack:
        yield lambda folder: stack.enter_context(taketurns.Endpoint(key, "127.0.0.1:0", state_folder=tmp_path / folder))


def open_ends(here, there, **options):
    options = DURABLE | options
    return here.open_sender(there.address, "data", **options), there.open_receiver("data", **options)


def deliver(sender, receiver, data):
    sender.send(data)
    message = receiver.receive(timeout=PATIENCE)
    receiver.commit(message.end, timeout=PATIENCE)
    sender.flush(timeout=PATIENCE)
    assert message.data == data


def repeat_first(endpoint, there, **options):
    sender = endpoint.open_sender(there.address, "data", **(DURABLE | options))
    sender.send(b"first")
    sender.flush(timeout=PATIENCE)
    return sender


@pytest.mark.parametrize("statement", [{"attempt": 1}, {"accepts_new_peer": True}], ids=str)
def test_a_copy_takes_over_only_with_a_statement(start, tmp_path, statement):
    there = start("there")
    old, receiver = open_ends(start("here"), there)
    deliver(old, receiver, b"first")
    shutil.copytree(tmp_path / "here", tmp_path / "copy")
    with start("copy") as refused, pytest.raises(taketurns.FencedError, match="`attempt`.*`accepts_new_peer`"):
        repeat_first(refused, there)
    deliver(repeat_first(start("copy"), there, **statement), receiver, b"second")
    with pytest.raises(taketurns.FencedError):
        old.finish(timeout=PATIENCE)


def test_a_folder_that_was_renamed_is_still_its_own(start, tmp_path):
    there = start("there")
    with start("here") as here:
        sender, receiver = open_ends(here, there)
        deliver(sender, receiver, b"first")
    (tmp_path / "here").rename(tmp_path / "renamed")
    deliver(repeat_first(start("renamed"), there), receiver, b"second")


def test_a_shared_folder_ends_a_pair_that_meets_no_successor(start, tmp_path):
    sender, receiver = open_ends(start("here"), start("there"), attempts_folder=tmp_path)
    deliver(sender, receiver, b"first")
    deliver(*open_ends(start("new here"), start("new there"), attempts_folder=str(tmp_path)), b"first")
    with pytest.raises(taketurns.FencedError, match="later attempt"):
        deliver(sender, receiver, b"stale")
    assert sender.acknowledged.messages == 1


def test_a_shared_folder_must_exist_and_stay(start, tmp_path):
    shared = tmp_path / "shared"
    with pytest.raises(taketurns.StorageError, match="shared"):
        deliver(*open_ends(start("a"), start("b"), attempts_folder=shared), b"first")
    shared.mkdir()
    sender, receiver = open_ends(start("c"), start("d"), attempts_folder=shared)
    deliver(sender, receiver, b"first")
    for attempt in shared.glob("*.receiver/*"):
        attempt.unlink()
    with pytest.raises(taketurns.StorageError, match="shared"):
        deliver(sender, receiver, b"second")


def test_attempts_come_from_one_place(start, tmp_path):
    with pytest.raises(ValueError, match="either the attempts or a folder"):
        open_ends(start("here"), start("there"), attempt=1, attempts_folder=tmp_path)


def test_a_sender_takes_only_the_receiver_that_it_names(start):
    here, there = start("here"), start("there")
    receiver = there.open_receiver("data", **DURABLE, receiver_name="rank-1")
    with pytest.raises(taketurns.PeerSilentError, match="`receiver_name`"):
        repeat_first(here, there, receiver_name="rank-2", timeout=2)
    deliver(
        start("other").open_sender(there.address, "data", durable=True, no_rivals=True, receiver_name="rank-1"),
        receiver,
        b"own",
    )


def test_a_durable_stream_needs_a_statement(start):
    here, there = start("here"), start("there")
    with pytest.raises(taketurns.InvalidArgumentError, match="`no_rivals`.*`attempt` and `peer_attempt`"):
        here.open_sender(there.address, "data", durable=True)
    with pytest.raises(taketurns.InvalidArgumentError, match="`no_rivals`"):
        there.open_receiver("data", durable=True, at_least_once=True, receiver_name="rank-1")
    deliver(*open_ends(here, there, no_rivals=False, attempt=0, peer_attempt=0, receiver_name="rank-1"), b"first")
