"""A flush against a receiver that commits only after its next message, each in a process of its own."""

import subprocess
import sys
from pathlib import Path

import pytest
import taketurns

RECEIVER = """
import sys, threading, taketurns
endpoint = taketurns.Endpoint(taketurns.Key.from_file(sys.argv[1]), "127.0.0.1:0")
receiver = endpoint.open_receiver("s", timeout=60)
print(endpoint.address, flush=True)
end = receiver.receive().end
threading.Thread(target=threading.Event().wait, daemon=True).start()
if sys.argv[2] == "timer":
    threading.Timer(7, receiver.commit, [end]).start()
receiver.receive()
"""

SENDER = """
import sys, taketurns
sender = taketurns.Endpoint(taketurns.Key.from_file(sys.argv[1])).open_sender(sys.argv[2], "s", timeout=4)
sender.send(b"step")
try:
    sender.flush()
    print("flushed")
except taketurns.AbortedError as error:
    print(error)
"""


@pytest.mark.parametrize(("other_thread", "outcome"), [("none", "waits for a commit"), ("timer", "flushed")])
def test_a_flush_fails_only_if_nothing_could_end_it(tmp_path: Path, other_thread: str, outcome: str) -> None:
    key = tmp_path / "key"
    key.touch(0o600)
    key.write_text(taketurns.Key.generate().to_text())
    command = [sys.executable, "-c", RECEIVER, key, other_thread]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as receiver:
        try:
            address = receiver.stdout.readline().strip()
            assert outcome in subprocess.check_output(
                [sys.executable, "-c", SENDER, key, address], text=True, timeout=60
            )
        finally:
            receiver.kill()
