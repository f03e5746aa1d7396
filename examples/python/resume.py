"""Both ends of a durable stream stop halfway and resume. They share a process here, but could be on two machines."""

import json
import tempfile
from pathlib import Path

import taketurns

KEY = taketurns.Key.generate()


def run(folder: Path, lines: list[bytes]) -> None:
    saved = folder / "received.json"  # What the receiver has done, and its cursor, in one file.
    text, cursor = json.loads(saved.read_text()) if saved.exists() else ("", taketurns.Cursor())
    with (
        taketurns.Endpoint(KEY, "127.0.0.1:0", state_folder=folder / "sender") as here,
        taketurns.Endpoint(KEY, "127.0.0.1:0", state_folder=folder / "receiver") as there,
    ):
        receiver = there.open_receiver("lines", durable=True, no_rivals=True, resume_from=cursor)
        sender = here.open_sender(there.address, "lines", durable=True, no_rivals=True)

        digest = 0
        for line in lines[: sender.queued.messages]:  # Without this, send() is refused.
            digest = sender.show_source(digest, line)
        if digest != sender.queued.digest:
            print("the source has changed")
            return
        for line in lines[sender.queued.messages :]:
            sender.send(line)

            message = receiver.receive(timeout=30)
            text += bytes(message.data).decode()
            saved.write_text(json.dumps([text, message.end]))  # See running_total.cpp for a write that bears crashes.
            receiver.commit(message.end, timeout=30)
    print(text)


with tempfile.TemporaryDirectory() as name:
    run(Path(name), [b"one ", b"two "])
    run(Path(name), [b"ONE ", b"two ", b"three"])
    run(Path(name), [b"one ", b"two ", b"three"])
