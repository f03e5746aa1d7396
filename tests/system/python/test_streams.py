import gc
import json
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import taketurns

PATIENCE = 120


def open_stream(ends, **options):
    here, there = ends
    return here.open_sender(there.address, "data", **options), there.open_receiver("data", **options)


def deliver(sender, receiver, data):
    sender.send(data)
    message = receiver.receive(timeout=PATIENCE)
    receiver.commit(message.end, timeout=PATIENCE)
    sender.flush(timeout=PATIENCE)
    return message


@pytest.mark.parametrize("data", [b"", b"abc", bytearray(b"xyz" * 99_999), np.arange(12.0).reshape(3, 4)], ids=len)
def test_any_buffer_arrives_whole(ends, data):
    message = deliver(*open_stream(ends), data)
    assert message.data == bytes(data)
    assert (message.size, message.ended) == (len(bytes(data)), False)


def test_the_end_is_explicit(ends):
    sender, receiver = open_stream(ends)
    with ThreadPoolExecutor() as pool:
        finished = pool.submit(sender.finish, timeout=PATIENCE)
        end = receiver.receive_into(bytearray(10), timeout=PATIENCE)
        assert end.ended
        receiver.start_commit(end.end)
        finished.result()
    assert sender.status.state == "finished"
    assert receiver.receive_into(bytearray(10), timeout=PATIENCE).ended


@pytest.mark.parametrize(("copy", "arrives"), [(True, 1), (False, 2)])
def test_a_buffer_is_read_in_place_only_when_asked(ends, copy, arrives):
    here, there = ends
    sender = here.open_sender(there.address, "data")
    source, target = np.ones(1 << 20, np.uint8), np.zeros(1 << 20, np.uint8)
    sender.send(source, copy=copy)
    source[-1] = 2  # Nothing can have left yet, since there is no receiver.
    message = there.open_receiver("data", window=0).receive_into(target, timeout=PATIENCE)
    assert target[-1] == arrives
    assert np.shares_memory(np.frombuffer(message.data, np.uint8), target)


@pytest.mark.parametrize(("kind", "copied"), [(bytes, False), (bytearray, True)])
def test_a_read_only_view_is_copied_only_if_what_lies_under_it_can_change(ends, kind, copied):
    sender, receiver = open_stream(ends)
    view = memoryview(kind(range(200))).toreadonly()[100:]
    alive = weakref.ref(view)
    sender.send(view)
    del view
    assert (alive() is None) == copied
    assert receiver.receive(timeout=PATIENCE).data == bytes(range(100, 200))


def test_a_lent_buffer_lives_until_it_is_acknowledged_and_no_longer(ends):
    sender, receiver = open_stream(ends)
    source = np.arange(1 << 18)
    alive = weakref.ref(source)
    sender.send(source, copy=False)
    del source
    gc.collect()
    assert alive() is not None
    message = receiver.receive(timeout=PATIENCE)
    receiver.commit(message.end, timeout=PATIENCE)
    sender.flush(timeout=PATIENCE)
    assert alive() is None
    assert message.data == np.arange(1 << 18).tobytes()


def test_a_message_outlives_its_endpoint(ends):
    data = deliver(*open_stream(ends), b"kept" * 1000).data
    for endpoint in ends:
        endpoint.close()
    assert data == b"kept" * 1000


def test_a_stream_keeps_its_endpoint_alive():
    key = taketurns.Key.generate()
    there = taketurns.Endpoint(key, "127.0.0.1:0")
    sender = taketurns.Endpoint(key, "127.0.0.1:0").open_sender(there.address, "data")
    gc.collect()
    assert deliver(sender, there.open_receiver("data"), b"x").data == b"x"


def test_a_deadline_gives_the_buffer_back_and_the_stream_lives_on(ends):
    sender, receiver = open_stream(ends)
    buffer = bytearray(3)
    with pytest.raises(TimeoutError, match="data"):
        receiver.receive_into(buffer, timeout=0.12)
    buffer.extend(b"!")  # Refused for as long as anything holds it.
    assert deliver(sender, receiver, b"abc").data == b"abc"
    assert buffer == b"\0\0\0!"


def test_another_thread_can_cancel_or_close(ends):
    _, receiver = open_stream(ends)
    cancel = taketurns.Cancel()
    with ThreadPoolExecutor() as pool:
        for token, end_it in [(cancel, cancel.trigger), (None, receiver.close)]:
            blocked = pool.submit(receiver.receive_into, bytearray(1), cancel=token)
            with pytest.raises(TimeoutError):
                blocked.result(0.1)
            end_it()
            assert isinstance(blocked.exception(PATIENCE), taketurns.CancelledError)


def test_threads_that_share_a_receiver_each_get_a_message_in_their_own_buffer(ends):
    sender, receiver = open_stream(ends)

    def receive(_):
        buffer = bytearray(5000)
        return receiver.receive_into(buffer, timeout=PATIENCE).end.messages, bytes(buffer)

    with ThreadPoolExecutor(4) as pool:
        results = pool.map(receive, range(100))
        for number in range(1, 101):
            sender.send(bytes([number]) * 5000)
        assert sorted(results) == [(number, bytes([number]) * 5000) for number in range(1, 101)]


def test_errors_are_typed_and_name_their_cause(ends):
    sender, receiver = open_stream(ends)
    deliver(sender, receiver, b"hello")
    sender.abort("x" + "é" * 200)  # The peer sees it cut in the middle of a letter.
    with pytest.raises(taketurns.AbortedError, match="xéé"):
        receiver.receive(timeout=PATIENCE)
    assert receiver.status.state == "failed"
    assert isinstance(receiver.status.error, taketurns.AbortedError)
    with pytest.raises(OSError, match=ends[0].address):
        taketurns.Endpoint(taketurns.Key.generate(), ends[0].address)


def test_a_silent_peer_fails_the_stream(ends):

    with taketurns.Endpoint(taketurns.Key.generate(), "127.0.0.1:0") as wrong_key:
        sender = ends[0].open_sender(wrong_key.address, "other", timeout=0.3)
        sender.send(b"x")
        with pytest.raises(taketurns.PeerSilentError, match=wrong_key.address):
            sender.flush(timeout=PATIENCE)


def test_unusable_arguments_are_refused_and_change_nothing(ends):
    sender, receiver = open_stream(ends)
    for call, cause in [
        (lambda: sender.send(np.arange(10)[::2]), "contiguous"),
        (lambda: sender.send(np.array([object()])), "objects"),
        (lambda: sender.send(b"x", timeout=float("nan")), "timeout"),
        (lambda: receiver.receive_into(b"fixed"), "read-only"),
        (lambda: taketurns.Key.from_text("short"), "64"),
    ]:
        with pytest.raises(taketurns.InvalidArgumentError, match=cause):
            call()
    with pytest.raises(TypeError):
        sender.send("text")
    assert deliver(sender, receiver, b"x").end.messages == 1


def test_a_saved_cursor_resumes_a_durable_stream(ends):
    sender, receiver = open_stream(ends, durable=True, no_rivals=True, resume_from=taketurns.Cursor())
    saved = json.dumps(deliver(sender, receiver, b"one").end)
    assert receiver.committed == taketurns.Cursor(1, 3, ends[0].extend_digest(0, b"one"))
    receiver.close()
    receiver = ends[1].open_receiver("data", durable=True, no_rivals=True, resume_from=json.loads(saved))
    assert deliver(sender, receiver, b"two").end.messages == 2


def test_a_durable_receiver_must_say_where_it_resumes(ends):
    with pytest.raises(taketurns.InvalidArgumentError, match="`resume_from`.*`at_least_once`"):
        ends[1].open_receiver("data", durable=True, no_rivals=True)
    assert (
        ends[1].open_receiver("data", durable=True, no_rivals=True, at_least_once=True).committed == taketurns.Cursor()
    )


def reopened_sender(ends, first, **options):
    receiver = ends[1].open_receiver("data", durable=True, no_rivals=True, at_least_once=True)
    sender = ends[0].open_sender(ends[1].address, "data", durable=True, no_rivals=True, **first)
    deliver(sender, receiver, b"one")
    sender.close()
    return ends[0].open_sender(ends[1].address, "data", durable=True, no_rivals=True, **options), receiver


def test_a_sender_resumes_only_once_it_has_shown_its_source(ends):
    sender, receiver = reopened_sender(ends, {})
    ends[0].extend_digest(0, b"one")
    with pytest.raises(taketurns.InvalidArgumentError, match="`show_source`.*`extend_digest`.*`source_version`"):
        sender.send(b"two")
    sender.show_source(0, b"ONE")
    for call in (lambda: sender.send(b"two"), sender.flush):
        with pytest.raises(taketurns.InvalidArgumentError, match="are not the ones"):
            call()
    assert sender.show_source(0, b"one") == sender.queued.digest
    assert deliver(sender, receiver, b"two").end.messages == 2


@pytest.mark.parametrize("statement", [{"source_version": "run 7"}, {"checks_source": True}])
def test_a_sender_may_vouch_for_its_source(ends, statement):
    assert deliver(*reopened_sender(ends, statement, **statement), b"two").end.messages == 2


def test_another_source_version_diverges(ends):
    sender, _ = reopened_sender(ends, {"source_version": "run 7"}, source_version="run 8")
    with pytest.raises(taketurns.DivergedError, match="another `source_version`"):
        sender.send(b"two")


def test_a_seekable_stream_repairs_a_receiver_that_forgot(ends):
    sender, receiver = open_stream(ends, durable=True, no_rivals=True, seekable=True)
    deliver(sender, receiver, b"one")
    receiver.close()
    sender.send(b"two")
    receiver = ends[1].open_receiver(
        "data", durable=True, no_rivals=True, seekable=True, resume_from=taketurns.Cursor()
    )
    with pytest.raises(taketurns.SeekRequestedError):
        sender.flush(timeout=PATIENCE)
    sender.seek(sender.seek_request)
    assert deliver(sender, receiver, b"one").end.messages == 1


def test_a_failure_reaches_the_logger_and_the_events(ends, caplog):
    caplog.set_level("INFO", "taketurns")
    here, there = ends
    sender, receiver = open_stream(ends, timeout=2)
    deliver(sender, receiver, b"x")
    before = here.events()
    receiver.close()
    with taketurns.Endpoint(taketurns.Key.generate()) as other, pytest.raises(taketurns.PeerSilentError):
        other.open_sender(there.address, "100%s", timeout=1).finish()
    deadline = time.monotonic() + PATIENCE
    while not (found := [record for record in caplog.records if "100%s" in record.getMessage()]):
        assert time.monotonic() < deadline
        time.sleep(0.01)
    assert (found[0].levelname, found[0].event.kind, found[0].event.peer) == ("WARNING", "stream", there.address)
    assert 0 <= time.monotonic() - found[0].event.time < PATIENCE
    assert before[0].kind == "session"
    assert any("closed before its end" in event.message for event in here.events(after=before[-1].number))


def test_statistics_come_as_values_and_as_prometheus_text(ends):
    here, there = ends
    sender, receiver = open_stream(ends)
    here.declare_burst(50_000)
    deliver(sender, receiver, bytes(50_000))
    statistics = here.statistics()
    assert [(flow.peer, flow.bytes_sent >= 50_000) for flow in statistics.flows] == [(there.address, True)]
    assert [stream.name for stream in statistics.senders] == ["data"]
    assert statistics.bursts.completed == 1
    assert 'job="gpt"' in here.prometheus({"job": "gpt"})


def test_a_deadline_names_the_whole_timeout():
    endpoint = taketurns.Endpoint(taketurns.Key.generate(), "127.0.0.1:0")
    with endpoint, pytest.raises(taketurns.DeadlineError, match="within 230ms"):
        endpoint.open_receiver("data").receive(timeout=0.23)


def test_ports_and_paths():
    key = taketurns.Key.generate()
    with pytest.raises(taketurns.InvalidArgumentError, match="9-1"):
        taketurns.Endpoint(key, "127.0.0.1:0", ports="9-1")
    ours = taketurns.Endpoint(key, "127.0.0.1:0", ports="20000-20999", paths=1)
    with ours, taketurns.Endpoint(key, "127.0.0.1:0") as theirs:
        sender, receiver = ours.open_sender(theirs.address, "data"), theirs.open_receiver("data")
        sender.send(bytes(1_000_000))
        receiver.receive()
        assert 20000 <= int(ours.address.rpartition(":")[2]) <= 20999
        (flow,) = ours.statistics().flows
        assert (flow.paths, flow.slow_paths) == (1, 0)
