"""Signals, shutdown, types and the examples, each in an interpreter of its own."""

import ast
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from taketurns import _native

ROOT = Path(__file__).parents[3]
SETUP = """
import signal, threading, time, taketurns
signal.signal(signal.SIGINT, signal.default_int_handler)
key = taketurns.Key.generate()
endpoint = taketurns.Endpoint(key, "127.0.0.1:0")
receiver = endpoint.open_receiver("data", timeout=600)
ranks = [taketurns.GroupEndpoint(key, "127.0.0.1:0") for _ in range(2)]
group = taketurns.Group(ranks[0], 0, [rank.address for rank in ranks], timeout=600, silence=600)
"""
BLOCKING = ["receiver.receive()", "receiver.receive_into(bytearray(9))", "group.all_reduce(bytearray(9))"]


def run(*arguments):
    return subprocess.run([sys.executable, "-B", *arguments], capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize("call", BLOCKING)
def test_ctrl_c_ends_a_blocked_call(call):
    # The timer's thread can only run if the call has let go of the GIL.
    result = run("-c", f"{SETUP}\nthreading.Timer(0.3, signal.raise_signal, [signal.SIGINT]).start()\n{call}")
    assert result.returncode == -signal.SIGINT
    assert result.stderr.endswith("KeyboardInterrupt\n")


def test_a_wait_for_a_message_asks_for_no_threads_frames():
    """Python 3.11 can deadlock if it collects garbage meanwhile."""
    script = """
import sys
other = taketurns.Group(ranks[1], 1, [rank.address for rank in ranks])
sys.addaudithook(lambda event, _: event.startswith("sys._current_") and print(event))
threading.Timer(1.5, other.send, [b"late", 0]).start()
group.receive(message := bytearray(4), 1)
print(message.decode())
"""
    assert run("-c", SETUP + script).stdout == "late\n"


def test_a_signal_handler_that_returns_leaves_the_call_waiting():
    script = """
sender = taketurns.Endpoint(key, "127.0.0.1:0").open_sender(endpoint.address, "data")
signal.signal(signal.SIGALRM, lambda *_: sender.send(b"woken"))
signal.setitimer(signal.ITIMER_REAL, 0.2)
print(bytes(receiver.receive_into(bytearray(9)).data))
"""
    assert run("-c", SETUP + script).stdout == "b'woken'\n"


@pytest.mark.parametrize("call", BLOCKING)
def test_the_interpreter_exits_cleanly_past_a_blocked_daemon_thread(call):
    script = f"""
class SlowToDie:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)
time.keeps_shutdown_going = SlowToDie()
threading.Thread(target=lambda: {call}, daemon=True).start()
time.sleep(0.1)
"""
    result = run("-c", SETUP + script)
    assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("call", ["endpoint.statistics()", "receiver.committed"])
def test_the_interpreter_exits_cleanly_past_a_daemon_thread_that_is_building_a_result(call):
    script = f"""
import sys
class SlowToDie:
    def __del__(self, sleep=time.sleep):
        sleep(0.2)
time.keeps_shutdown_going = SlowToDie()
def stay_in_a_constructor(frame, event, _):
    while event == "call" and frame.f_code.co_name in ("__init__", "__new__", "<lambda>"):
        has_come.set()
        time.sleep(0.001)
def call():
    sys.setprofile(stay_in_a_constructor)
    {call}
has_come = threading.Event()
threading.Thread(target=call, daemon=True).start()
assert has_come.wait(60)
"""
    result = run("-c", SETUP + script)
    assert (result.returncode, result.stderr) == (0, "")


def test_a_forked_child_leaves_its_parents_endpoints_alone(tmp_path):
    script = f"""
import os, sys
def refuses(kind, call):
    try:
        call()
    except kind:
        return True
durable = taketurns.Endpoint(key, "127.0.0.1:0", state_folder={str(tmp_path)!r})
sender = durable.open_sender(endpoint.address, "data")
other = taketurns.Group(ranks[1], 1, [rank.address for rank in ranks])
def exchange():
    sender.send(b"next")
    receiver.commit(receiver.receive().end)
    pending = other.barrier(wait=False)
    group.barrier()
    pending.wait()
exchange()
if (child := os.fork()) == 0:
    signal.alarm(60)
    for call in (lambda: sender.send(b"no"), receiver.receive, group.barrier, ranks[0].statistics):
        assert refuses(taketurns.InvalidArgumentError, call)
    sender.close()
    durable.close()
    own = taketurns.Endpoint(key, "127.0.0.1:0")
    own.statistics()
    sys.exit()
assert os.waitpid(child, 0)[1] == 0
exchange()
assert refuses(taketurns.StorageError, lambda: taketurns.Endpoint(key, state_folder={str(tmp_path)!r}))
"""
    result = run("-c", SETUP + script)
    assert result.returncode == 0, result.stderr


def test_no_network_thread_takes_a_signal_that_the_program_waits_for():
    script = """
import os
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
os.kill(os.getpid(), signal.SIGTERM)
print(signal.sigwait([signal.SIGTERM]) == signal.SIGTERM)
"""
    assert run("-c", SETUP + script).stdout == "True\n"


@pytest.mark.parametrize("example", sorted(ROOT.glob("examples/python/*.py")), ids=lambda path: path.name)
def test_example(example):
    result = run(example)
    assert result.returncode == 0, result.stderr


def test_the_stub_has_the_modules_members_and_arguments():
    stub = ast.parse((ROOT / "bindings/python/taketurns/_native.pyi").read_text())
    classes = {node.name: node for node in stub.body if isinstance(node, ast.ClassDef)}

    def members(node):
        inherited = [member for base in node.bases for member in members(classes[base.id])]
        return inherited + [member for member in node.body if not member.name.startswith("__e")]

    for name, kind in vars(_native).items():
        if not isinstance(kind, type):
            continue
        declared = {member.name: member.args for member in members(classes[name])}
        assert {member for member in declared if not member.startswith("_")} == {
            member for member in vars(kind) if not member.startswith("_")
        }
        for member, arguments in declared.items():
            signature = (getattr(kind, member).__doc__ or "").partition("\n")[0]
            places = [signature.find(f"{each.arg}: ") for each in arguments.args[1:] + arguments.kwonlyargs]
            assert -1 not in places, (name, member)
            assert len(places) == signature.count(": ") - bool(arguments.args and ": " in signature), (name, member)
