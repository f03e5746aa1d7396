"""Programs that wait for each other, each in a process of its own."""

import subprocess
import sys
from pathlib import Path

import pytest
import taketurns

RECEIVER = """
import signal, sys, threading, taketurns
endpoint = taketurns.Endpoint(taketurns.Key.from_file(sys.argv[1]), "127.0.0.1:0")
receiver = endpoint.open_receiver("s", timeout=60)
print(endpoint.address, flush=True)
end = receiver.receive().end
threading.Thread(target=threading.Event().wait, daemon=True).start()
if sys.argv[2] == "timer":
    threading.Timer(7, receiver.commit, [end]).start()
if sys.argv[2] == "handler":
    signal.signal(signal.SIGALRM, lambda *_: receiver.start_commit(end))
    signal.alarm(7)
if sys.argv[2] == "endpoint":
    other = taketurns.Endpoint(taketurns.Key.generate())
receiver.receive()
"""

SENDER = """
import sys, taketurns
sender = taketurns.Endpoint(taketurns.Key.from_file(sys.argv[1])).open_sender(sys.argv[2], "s", timeout=4)
sender.send(b"step")
try:
    sender.flush(timeout=float(sys.argv[3]))
    print("flushed")
except taketurns.Error as error:
    print(type(error).__name__, error)
"""


@pytest.mark.parametrize(
    ("beside", "limit", "outcome"),
    [
        ("nothing", "inf", "DeadlineError"),
        ("nothing", "7", "DeadlineError"),
        ("timer", "inf", "flushed"),
        ("handler", "inf", "flushed"),
        ("endpoint", "7", "DeadlineError"),
    ],
)
def test_a_flush_waits_for_a_commit_or_its_deadline(tmp_path: Path, beside: str, limit: str, outcome: str) -> None:
    key = tmp_path / "key"
    key.touch(0o600)
    key.write_text(taketurns.Key.generate().to_text())
    command = [sys.executable, "-c", RECEIVER, key, beside]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as receiver:
        try:
            address = receiver.stdout.readline().strip()
            assert outcome in subprocess.check_output(
                [sys.executable, "-c", SENDER, key, address, limit], text=True, timeout=60
            )
        finally:
            receiver.kill()
