"""One end of many streams, as an application would write it. It reports what it sends and gets, and judges nothing."""

import contextlib
import json
import os
import random
import sys
import threading
import time
import zlib
from pathlib import Path
from typing import Any

import content
import taketurns
from interface import api
from rig import events, note

ZEROS = bytes(4 << 20)

plan: dict[str, Any] = json.loads(sys.argv[1])
pool = memoryview(content.pool(plan["seed"]))
durable, seekable = plan["kind"] != "ephemeral", plan["kind"] == "seekable"
settings: dict[str, Any] = {"state_folder": plan["state"], "mtu": plan["mtu"]} | plan.get("settings", {})
endpoint = api.Endpoint(api.Key.from_file(plan["key"]), plan["listen"], **settings)
options: dict[str, Any] = {"durable": durable, "seekable": seekable, "timeout": plan["timeout"]}
options |= plan.get("statement", {"no_rivals": True})
options["accepts_new_peer"] = plan.get("loses_state", False)  # Each process is killed before its successor starts.
opened: dict[int, taketurns.Sender | taketurns.Receiver] = {}


def payload(stream: int, number: int) -> memoryview:
    offset, size = content.extent(stream, number, plan["largest"], plan["volleys"])
    return pool[offset : offset + size]


def digest_before(sender: taketurns.Sender, place: taketurns.Cursor, stream: int) -> int:
    digest = 0
    for number in range(place.messages - place.ended):
        digest = sender.show_source(digest, payload(stream, number))
    return digest


def open_sender(stream: int, **own: Any) -> taketurns.Sender:
    """Every other stream shows its source again. The rest name its version."""
    shows = stream % 2 == 1
    version = "" if shows else f"seed {plan['seed']}"
    sender: taketurns.Sender = endpoint.open_sender(
        plan["peer"], f"s{stream}", queue_limit=plan["queue_limit"], source_version=version, **own, **options
    )
    if shows or plan.get("loses_state"):
        digest_before(sender, sender.queued, stream)
    return sender


def seek(sender: taketurns.Sender, stream: int) -> None:
    wanted = sender.seek_request
    if wanted is not None:
        digest = digest_before(sender, wanted, stream)
        with contextlib.suppress(taketurns.InvalidArgumentError):  # The request has changed meanwhile.
            sender.seek(wanted._replace(digest=digest))


def send_volley(sender: taketurns.Sender, stream: int) -> None:
    """Nothing comes between the calls, so that they share packets, or make quick round trips."""
    first = sender.queued.messages
    end = first + random.randrange(1, 200)
    if plan["totals"]:
        end = min(end, plan["totals"][stream])
    volley = [payload(stream, number) for number in range(first, end)]
    note("queued", stream=stream, number=end - 1, acked=sender.acknowledged.messages)
    round_trips = not durable and random.random() < 0.1
    for data in volley:
        sender.send(data)
        if round_trips:
            sender.flush()
    if durable:  # A flush would wait for ever while a restarted sender is behind the receiver's commit.
        time.sleep(0.02)
    elif random.random() < 0.2:
        sender.flush()


def end_step(sender: taketurns.Sender, stream: int, count: int) -> None:
    if plan["step"] and count % plan["step"] == 0 and count > plan.get("flush_after", {}).get(str(stream), 0):
        sender.flush()
        note("flushed", stream=stream, acked=count, cursor=sender.queued)


def send(stream: int) -> None:
    checkpoint = plan.get("checkpoints", {}).get(str(stream))
    resume = taketurns.Cursor(*checkpoint) if checkpoint else None
    sender = opened[stream] = open_sender(stream, resume_from=resume)
    reused = bytearray(plan["largest"] if plan["kind"] == "ephemeral" else 0)
    while True:
        try:
            number = sender.queued.messages
            if plan["totals"] and number >= plan["totals"][stream]:
                sender.finish()
                break
            if plan["volleys"]:
                send_volley(sender, stream)
                continue
            data = payload(stream, number)
            if plan.get("altered") == [stream, number]:
                data = memoryview(bytes(data[:-1]) + bytes([data[-1] ^ 1]))
            if "statement" in plan and Path(plan["ledgers"]).with_name(f"{os.getpid()}.replaced").exists():
                data = memoryview(b"from a replaced sender")
            note("queued", stream=stream, number=number, acked=sender.acknowledged.messages)
            if (
                reused and number % 8 == 7 and not plan["step"]
            ):  # The transport must have let go of it by the time that flush returns.
                reused[: len(data)] = data
                sender.send(memoryview(reused)[: len(data)], copy=False)
                sender.flush()
                reused[: len(data)] = bytes(len(data))
            else:
                sender.send(data, copy=number % 5 == 0)
            end_step(sender, stream, number + 1)
            time.sleep(plan["pause"])
        except taketurns.SeekRequestedError:
            seek(sender, stream)
    note("finished", stream=stream, acked=sender.acknowledged.messages)


def take(receiver: taketurns.Receiver, buffers: list[bytearray], post: bool) -> tuple[taketurns.Message, memoryview]:
    if not post:
        message = receiver.receive()
        return message, message.data
    while True:
        try:
            message = receiver.receive_into(buffers[0], timeout=random.choice([0.001, 0.02, 1]))
            return message, memoryview(buffers[0])[: message.size]
        except taketurns.DeadlineError:  # It has let go of the buffer, and must lose nothing.
            buffers[0][::512] = bytes(len(buffers[0][::512]))
            buffers.reverse()


def receive(stream: int) -> None:
    """The ledger is the application's effect and its saved cursor, in one write."""
    ledger = Path(plan["ledgers"]) / str(stream)
    resume = None
    if plan["kind"] in ("cursor", "seekable"):
        saved = events(ledger, "got")
        resume = taketurns.Cursor(*saved[-1]["end"]) if saved else taketurns.Cursor()
    posted_only = stream % 3 == 2
    window = 0 if posted_only else 16 << 20
    receiver = opened[stream] = endpoint.open_receiver(
        f"s{stream}", resume_from=resume, at_least_once=resume is None, window=window, **options
    )
    buffers = [bytearray(plan["largest"]) for _ in range(2)]
    file = os.open(ledger, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    end = resume or receiver.committed
    time.sleep(plan["nap"])
    while not end.ended:
        message, data = take(receiver, buffers, posted_only or random.random() < 0.5)
        end = message.end
        entry = {"what": "got", "at": time.monotonic(), "pid": os.getpid(), "end": end, "crc": zlib.crc32(data)}
        os.write(file, json.dumps(entry | {"size": len(data)}).encode() + b"\n")
        if plan["largest"] <= len(ZEROS):
            for buffer in buffers:
                buffer[: len(data)] = ZEROS[: len(data)]
                if not ZEROS.startswith(buffer):
                    note("overrun", stream=stream, end=end)
                    buffer[:] = bytes(len(buffer))
        if end.messages % (plan["step"] or 1) == 0:
            receiver.start_commit(end)
    receiver.commit(end)
    note("finished", stream=stream, acked=receiver.acknowledged.messages)


def run(stream: int) -> None:
    try:
        (send if plan["peer"] else receive)(stream)
    except taketurns.Error as error:
        note("failed", stream=stream, error=type(error).__name__, text=str(error))


def start_streams() -> None:
    for stream in range(plan["streams"]):
        threading.Thread(target=run, args=(stream,), daemon=True).start()


def main() -> None:
    start_streams()
    shown = ""
    while True:
        if 0 in opened and (state := opened[0].status.state) != shown:
            note("state", state=state)
            shown = state
        time.sleep(0.005)


if __name__ == "__main__":
    main()
