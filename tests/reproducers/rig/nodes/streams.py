"""A process that holds many ends of streams."""

import json
import os
import random
import struct
import threading
import time
import zlib
from pathlib import Path

import taketurns as tt
import workload
from nodes.common import ADDRESS, FOLDER, KEY, NODE, PLAN, NextRound, await_round, record, round_of, watch

HISTORY = 8192  # A sender that repeats its messages can flush only at so many of the last.


class End:
    """One opening of one end of a stream."""

    def __init__(self, endpoint, spec, role):
        self.endpoint, self.spec, self.role = endpoint, spec, role
        self.round = round_of(spec["name"]) if spec["kind"] != "ephemeral" else 0
        self.name = f"{spec['name']}.{self.round}"
        self.id = random.getrandbits(48)
        self.options = {
            "timeout": PLAN["stream_timeout"],
            "durable": spec["kind"] != "ephemeral",
            "no_rivals": not PLAN["attempts"],
            "seekable": spec["kind"] == "seekable",
        }
        if spec["accepts"]:
            self.options["accepts_new_peer"] = True
        if PLAN["attempts"] and self.options["durable"]:
            peer = spec["receiver" if role == "sender" else "sender"]
            self.options |= {"attempt": int(os.environ["ATTEMPT"]), "peer_attempt": round_of(f"streams-{peer}")}
            self.options["receiver_name"] = f"streams-{spec['receiver']}"
        self.saved_path = Path("app") / f"{self.name}.{role}"
        self.stream = None

    def record(self, event, **fields):
        record(event, stream=self.name, role=self.role, id=self.id, **fields)

    def patiently(self, call, *arguments, **options):
        """Short deadlines are part of the test: a call that misses one must have changed nothing."""
        while True:
            self.called = time.monotonic()
            try:
                return call(*arguments, timeout=random.choice([0.001, 0.05, 0.3]), **options)
            except tt.DeadlineError:
                if self.options["durable"] and round_of(self.spec["name"]) != self.round:
                    raise NextRound from None

    def load(self, default):
        return json.loads(self.saved_path.read_text()) if self.saved_path.exists() else default

    def save(self, value):
        Path(f"{self.saved_path}.new").write_text(json.dumps(value))
        os.rename(f"{self.saved_path}.new", self.saved_path)

    def source(self, index):
        if self.options["durable"]:
            return workload.message(self.spec["profile"], self.name, index)
        return struct.pack("QQ", self.id, index) + workload.message(self.spec["profile"], self.id, index)

    def place_after(self, messages, count):
        """This also shows the source to the library."""
        size = digest = 0
        for earlier in range(min(messages, count)):
            size += len(data := self.source(earlier))
            digest = self.stream.show_source(digest, data)
        return tt.Cursor(messages, size, digest, messages > count)

    def send_all(self):
        spec = self.spec
        start = {"state": None, "start": tt.Cursor(), "checkpoint": tt.Cursor(*self.load([]))}[spec["resumes"]]
        sender = self.stream = self.endpoint.open_sender(
            spec["to"], self.name, resume_from=start, urgent=spec["urgent"], queue_limit=spec["queue"], **self.options
        )
        index = sender.queued.messages
        self.record("open", at=index)
        count = (
            workload.message_count(spec["profile"], self.name if self.options["durable"] else self.id) * PLAN["length"]
        )
        self.place_after(index, count)
        while True:
            try:
                while index < count:
                    data = self.source(index)
                    self.record("send", n=index + 1, size=len(data), crc=zlib.crc32(data))
                    self.patiently(sender.send, data)
                    index += 1
                    if random.random() < 0.05:
                        may_flush = spec["resumes"] == "state" or count <= HISTORY
                        if spec["flushes"] and may_flush and random.random() < 0.3:
                            self.patiently(sender.flush)
                            self.record("acked", n=index, by="flush")
                        place = sender.acknowledged
                        self.record("acked", n=place.messages, bytes=place.bytes)
                        if spec["resumes"] == "checkpoint":
                            self.save(place)
                    if random.random() < spec["rests"]:
                        time.sleep(random.expovariate(1 / 0.15))
                self.record("send", n=count + 1, size=0, crc=0, end=True)
                self.patiently(sender.finish)
                return self.record("acked", n=count + 1, by="finish")
            except tt.SeekRequestedError:
                asked = sender.seek_request
                place = self.place_after(asked.messages, count)
                self.record("seek", at=asked.messages)
                sender.seek(place)
                index = asked.messages

    def receive_all(self):
        spec = self.spec
        cursor, chain = self.load([[], 0]) if spec["saves"] else (None, None)
        receiver = self.stream = self.endpoint.open_receiver(
            self.name,
            resume_from=tt.Cursor(*cursor) if spec["saves"] else None,
            at_least_once=not spec["saves"],
            window=spec["window"],
            **self.options,
        )
        self.record("open", at=receiver.committed.messages, chain=chain)
        buffer = bytearray(5 << 20)
        while True:
            if spec["window"] == 0 or random.random() < 0.3:
                message = self.patiently(receiver.receive_into, buffer)
                data = memoryview(buffer)[: message.size]
            else:
                data = (message := self.patiently(receiver.receive)).data
            crc = zlib.crc32(data)
            origin = struct.unpack_from("QQ", data)[0] if not self.options["durable"] and len(data) >= 16 else None
            self.record(
                "recv",
                n=message.end.messages,
                bytes=message.end.bytes,
                size=len(data),
                crc=crc,
                end=message.ended,
                origin=origin,
                called=self.called,
            )
            if spec["saves"]:
                chain = chain if message.ended else workload.chained(chain, len(data), crc)
                self.save([message.end, chain])
            if message.ended or spec["flushes"] or random.random() < 0.2:
                self.record("commit", n=message.end.messages)
                if message.ended or random.random() < 0.02 and spec["resumes"] == "state":
                    self.patiently(receiver.commit, message.end)
                    self.record("acked", n=message.end.messages, by="commit")
                else:
                    receiver.start_commit(message.end)
            if message.ended:
                return
            if random.random() < 0.1:
                self.record("committed", n=receiver.committed.messages)
            if random.random() < spec["rests"] / 10:
                time.sleep(random.expovariate(1 / 0.3))


def run_end(endpoint, spec, role):
    while os.getcwd().endswith(NODE):  # A node that has a successor opens nothing more.
        end = End(endpoint, spec, role)
        is_over = True
        try:
            end.send_all() if role == "sender" else end.receive_all()
        except NextRound:
            pass
        except tt.Error as error:
            end.record("error", code=type(error).__name__, text=str(error))
            is_over = isinstance(error, (tt.HistoryLostError, tt.DivergedError))
            time.sleep(random.choice([0.001, 0.001, 0.05, 0.3]))
        end.record("close")
        if end.stream:
            end.stream.close()
        if is_over and end.options["durable"] and os.getcwd().endswith(NODE):
            await_round(spec["name"], end.round, role)


def run_streams(host):
    (FOLDER / "disks" / NODE / "app").mkdir(parents=True, exist_ok=True)
    os.chdir(FOLDER / "disks" / NODE)
    listen = f"{ADDRESS or '0.0.0.0'}:{os.environ.get('PORT', 7000 + host)}"
    try:
        endpoint = tt.Endpoint(KEY, listen, state_folder="state", **PLAN["settings"][host])
    except tt.StorageError as error:
        return record("unopened", text=str(error))
    record("started")
    threading.Thread(target=watch, args=(endpoint.events,), daemon=True).start()
    for spec in PLAN["streams"]:
        for role in ("sender", "receiver"):
            if spec[role] == host:
                threading.Thread(target=run_end, args=(endpoint, spec, role), daemon=True).start()
    states, last = {}, time.monotonic()
    while True:
        time.sleep(0.04)
        statistics = endpoint.statistics()
        if time.monotonic() - last > 0.2:
            record("late", since=last)
        last = time.monotonic()
        now = {
            (role, status.name): status
            for role, statuses in (("sender", statistics.senders), ("receiver", statistics.receivers))
            for status in statuses
        }
        for (role, name), status in now.items():
            if states.get((role, name)) != (status.state, status.stall_cause):
                record("state", stream=name, role=role, state=status.state, cause=status.stall_cause)
        states = {key: (status.state, status.stall_cause) for key, status in now.items()}
