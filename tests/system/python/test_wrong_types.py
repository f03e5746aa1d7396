"""No argument, however wrong, may crash the interpreter. The packages' tests repeat this with the newest pybind11."""

import inspect
import pickle

import pytest
import taketurns

WRONG = [None, object(), "text", "\udc80", b"bytes", -1, 1e9, float("nan"), 2**70, ("127.0.0.1", 7000), [None], {1: 2}]
CLASSES = [kind for kind in vars(taketurns._native).values() if inspect.isclass(kind)]
SETTINGS = {
    "policy": "fair",
    "nic_bits_per_second": 0,
    "mtu": 0,
    "queue_budget": 0.01,
    "paths": 1,
    "ports": None,
    "local_processes": 1,
    "ack_dscp": 0,
    "dscp": 34,
    "own_class": False,
    "gso": True,
    "shared_memory": False,
    "lanes": 1,
}


def valid_calls(folder):
    """For each class: an instance, and the arguments of each method that takes any. None of the calls blocks."""
    key = taketurns.Key.generate()
    (folder / "key").write_text(key.to_text())
    endpoint = taketurns.Endpoint(key, "127.0.0.1:0")
    sender, receiver = endpoint.open_sender(endpoint.address, "data"), endpoint.open_receiver("data")
    sender.send(b"first")
    message = receiver.receive()
    place = taketurns.GroupEndpoint(key, "127.0.0.1:0", lanes=1)
    group = taketurns.Group(place, 0, [place.address])
    waiting = {"timeout": 0, "cancel": taketurns.Cancel()}
    stream = {"name": "other", "durable": False, "seekable": False, "timeout": 1, "resume_from": None}
    either = {"declare_burst": {"size": 1}, "events": {"after": 0}, "prometheus": {"labels": {}}}
    either["set_computing"] = {"is_computing": True}
    data = {"data": bytearray(4), "wait": False}
    reducing = {"reduction": "sum", "dtype": "int8"}
    to_many = {"input": bytes(4), "outputs": [bytearray(4)], "wait": False}
    from_many = {"inputs": [bytes(4)], "output": bytearray(4), "wait": False}
    return {
        taketurns.Key: (
            key,
            {"from_text": {"text": key.to_text()}, "from_file": {"path": folder / "key"}, "derive": {"label": "job"}},
        ),
        taketurns.Cancel: (taketurns.Cancel(), {}),
        taketurns._native.Selector: (
            taketurns._native.Selector(),
            {
                "watch_receive": {"receiver": receiver, "token": 1},
                "watch_send": {"sender": sender, "size": 1, "token": 2},
                "watch_acknowledged": {"stream": sender, "place": message.end, "token": 3},
                "unwatch": {"token": 1},
                "wait": waiting,
            },
        ),
        taketurns.Message: (message, {}),
        taketurns.Operation: (group.barrier(), {"wait": waiting}),
        taketurns.Sender: (
            sender,
            {
                "send": {"data": b"", "copy": True, **waiting},
                "flush": {"place": message.end, **waiting},
                "finish": waiting,
                "try_send": {"data": b"", "copy": True},
                "is_acknowledged": {"place": message.end},
                "seek": {"place": message.end},
                "show_source": {"digest": 0, "data": b""},
                "abort": {"reason": "test"},
            },
        ),
        taketurns.Receiver: (
            receiver,
            {
                "receive": waiting,
                "receive_into": {"buffer": bytearray(8), **waiting},
                "commit": {"end": message.end, **waiting},
                "is_acknowledged": {"place": message.end},
                "start_commit": {"end": message.end},
                "abort": {"reason": "test"},
            },
        ),
        taketurns.Endpoint: (
            endpoint,
            {
                "__init__": {"key": key, "listen": "127.0.0.1:0", "state_folder": None, **SETTINGS},
                "open_sender": {
                    "peer": endpoint.address,
                    **stream,
                    "urgent": False,
                    "queue_limit": 1000,
                    "source_version": "1",
                },
                "open_receiver": {**stream, "window": 1000, "max_message": 1000, "at_least_once": False},
                "extend_digest": {"digest": 0, "data": b""},
                **either,
            },
        ),
        taketurns.GroupEndpoint: (
            place,
            {"__init__": {"key": key, "listen": "127.0.0.1:0", "shards": 1, "site": "a", **SETTINGS}, **either},
        ),
        taketurns.Group: (
            group,
            {
                "__init__": {
                    "endpoint": place,
                    "rank": 0,
                    "members": [place.address],
                    "name": "other",
                    "timeout": 1,
                    "silence": 1,
                    "all_listening": False,
                    "trust_closed_ports": True,
                },
                "shrink": {"excluded": []},
                "grow": {"newcomers": 0, "patience": 0},
                "join": {
                    "endpoint": place,
                    "members": [],
                    "name": "other",
                    "timeout": 0.01,
                    "silence": 1,
                    "public_host": "192.0.2.1",
                },
                "barrier": {"wait": False},
                "broadcast": {**data, "root": 0},
                "all_reduce": {**data, **reducing},
                "reduce": {**data, **reducing, "root": 0},
                "reduce_scatter": {**from_many, **reducing},
                "all_gather": to_many,
                "gather": {**to_many, "root": 0},
                "scatter": {**from_many, "root": 0},
                "all_to_all": {"inputs": [bytes(4)], "outputs": [bytearray(4)], "wait": False},
                "send": {**data, "destination": 0, "tag": 0},
                "receive": {**data, "source": 0, "tag": 0},
                "abort": {"reason": "test"},
            },
        ),
    }


def members_of(kind):
    return {name: member for name, member in vars(kind).items() if not name.startswith("_")}


def refuses(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except (TypeError, ValueError, taketurns.Error):
        return True
    return False


@pytest.mark.parametrize("kind", CLASSES)
def test_every_argument_of_every_method(kind, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    instance, methods = valid_calls(tmp_path)[kind]
    for name, arguments in methods.items():
        call = kind if name == "__init__" else getattr(instance, name)
        for argument, valid in arguments.items():
            for wrong in WRONG:
                if "cancel" in arguments and argument == "timeout" and wrong in (None, 1e9, 2**70):
                    continue  # A valid wait, and a long one.
                refuses(call, **{**arguments, argument: wrong})
            if not isinstance(valid, bool):
                with pytest.raises(TypeError):
                    call(**{**arguments, argument: object()})


@pytest.mark.parametrize("kind", CLASSES)
def test_a_wrong_self(kind, tmp_path):
    _, methods = valid_calls(tmp_path)[kind]
    for name, member in members_of(kind).items():
        if not isinstance(member, staticmethod):
            call = member.fget if isinstance(member, property) else getattr(kind, name)
            assert all(refuses(call, wrong, **methods.get(name, {})) for wrong in WRONG), name


@pytest.mark.parametrize("kind", CLASSES)
def test_no_method_with_arguments_is_left_out(kind, tmp_path):
    _, methods = valid_calls(tmp_path)[kind]
    for name, member in members_of(kind).items():
        if not isinstance(member, property) and "," in getattr(kind, name).__doc__.splitlines()[0]:
            assert name in methods


def test_a_damaged_pickle():
    text = (key := taketurns.Key.generate()).to_text()
    assert refuses(pickle.loads, pickle.dumps(key).replace(text.encode(), b"z" * len(text)))


@pytest.mark.parametrize("protocol", range(pickle.HIGHEST_PROTOCOL + 1))
def test_only_a_key_can_be_pickled(protocol, tmp_path):
    for kind, (instance, _) in valid_calls(tmp_path).items():
        if kind is taketurns.Key:
            assert pickle.loads(pickle.dumps(instance, protocol)).to_text() == instance.to_text()
        else:
            with pytest.raises(TypeError, match="cannot pickle"):
                pickle.dumps(instance, protocol)


@pytest.mark.parametrize("kind", CLASSES)
def test_an_object_that_was_never_initialized(kind, tmp_path):
    _, methods = valid_calls(tmp_path)[kind]
    for name, member in members_of(kind).items():
        if not isinstance(member, staticmethod):
            call = member.fget if isinstance(member, property) else getattr(kind, name)
            with pytest.raises(TypeError):
                call(kind.__new__(kind), **methods.get(name, {}))
