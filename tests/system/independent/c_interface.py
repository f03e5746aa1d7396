"""The calls that the clients make, made through <taketurns/taketurns.h> as another language would make them.

It has the names of the Python module, so the same clients and judges serve both. It adds the checks of what only C
promises: a loan is released exactly once, and not before the library has done with it.
"""

import ctypes
import itertools
import math
import os
from ctypes import POINTER, Structure, byref, c_bool, c_char_p, c_double, c_int, c_size_t, c_uint64, c_void_p
from types import SimpleNamespace
from typing import Any, Self

from rig import note
from taketurns import Cursor, InvalidArgumentError, SeekRequestedError, errors

UINT8, SUM = 2, 0
library = ctypes.CDLL(os.environ["TAKETURNS_LIBRARY"])
library.taketurns_last_error.restype = c_char_p
Buffer = bytes | bytearray | memoryview


def struct(**fields: Any) -> Any:
    return type("Struct", (Structure,), {"_fields_": list(fields.items())})


Wait = struct(timeout=c_double, cancel=c_void_p)
Place = struct(messages=c_uint64, bytes=c_uint64, digest=c_uint64, ended=c_bool, issuer=ctypes.c_uint8 * 7)
Message = struct(bytes=c_void_p, size=c_size_t, end=Place, owner=c_void_p)
Blocks = struct(bytes=c_void_p, size=c_size_t, block_sizes=c_void_p)
Status = struct(name=c_char_p, state=c_char_p, peer=c_char_p, error=c_int, error_message=c_char_p)
EndpointOptions = struct(
    key=c_void_p,
    listen=c_char_p,
    state_folder=c_char_p,
    policy=c_char_p,
    nic_bits_per_second=c_double,
    mtu=ctypes.c_uint32,
    queue_budget=c_double,
)
StreamOptions = struct(
    durable=c_bool,
    seekable=c_bool,
    timeout=c_double,
    resume_from=POINTER(Place),
    urgent=c_bool,
    queue_limit=c_uint64,
    posted_only=c_bool,
    window=c_uint64,
    max_message=c_uint64,
    accepts_new_peer=c_bool,
    uncommitted_limit=c_uint64,
    attempt=ctypes.c_uint32,
    peer_attempt=ctypes.c_uint32,
    source_version=c_char_p,
    checks_source=c_bool,
    at_least_once=c_bool,
    attempts_folder=c_char_p,
    receiver_name=c_char_p,
    counts_attempts=c_bool,
    no_rivals=c_bool,
)
GroupOptions = struct(
    rank=c_int,
    size=c_int,
    members=POINTER(c_char_p),
    name=c_char_p,
    timeout=c_double,
    silence=c_double,
    all_listening=c_bool,
    ignore_closed_ports=c_bool,
    generation=c_void_p,
    timeout_after_death=c_double,
    anchor=POINTER(c_int),
)
StatisticsHead = struct(
    flows=c_void_p,
    flow_count=c_size_t,
    senders=POINTER(Status),
    sender_count=c_size_t,
    receivers=POINTER(Status),
    receiver_count=c_size_t,
)
FOREVER = Wait(math.inf)


def call(name: str, *arguments: object) -> None:
    if code := getattr(library, f"taketurns_{name}")(*arguments):
        raise errors.BY_CODE[code](library.taketurns_last_error().decode())


def create(name: str, *arguments: object) -> c_void_p:
    handle = c_void_p()
    call(name, *arguments, byref(handle))
    return handle


def size_of(options: Any) -> c_size_t:
    return c_size_t(ctypes.sizeof(options))


def span(data: Buffer) -> tuple[Any, c_size_t]:
    """A bytearray is given in place, and anything else as a copy."""
    array = ctypes.c_char * len(data)
    return array.from_buffer(data) if isinstance(data, bytearray) else array.from_buffer_copy(data), c_size_t(len(data))


def blocks(array: Any) -> Any:
    return Blocks(ctypes.addressof(array), len(array))


def cursor(place: Any) -> Cursor:
    return Cursor(place.messages, place.bytes, place.digest, place.ended, int.from_bytes(place.issuer, "little"))


def c_cursor(place: Cursor) -> Any:
    return Place(*place[:4], tuple(Cursor(*place).issuer.to_bytes(7, "little")))


loans: dict[int, tuple["Sender", Any]] = {}
loan_numbers = itertools.count(1)


@ctypes.CFUNCTYPE(None, c_void_p)
def release(number: int) -> None:
    """Spoils the bytes, so that a release that comes too soon shows as a corrupt message."""
    if number in loans:
        _, array = loans.pop(number)
        ctypes.memset(array, 0xEE, len(array))
    else:
        note("mishandled loan", how="released twice")


class Key:
    @staticmethod
    def from_file(path: str) -> Any:
        key = (ctypes.c_uint8 * 32)()
        call("key_from_file", path.encode(), key)
        return key


class Endpoint:
    def __init__(self, key: Any, listen: str, state_folder: str | None, mtu: int) -> None:
        folder = state_folder.encode() if state_folder else None
        options = EndpointOptions(ctypes.addressof(key), listen.encode(), folder, mtu=mtu)
        self.handle = create("endpoint_open_sized", size_of(options), byref(options))

    def open_sender(self, peer: str, name: str, source_version: str = "", **options: object) -> "Sender":
        given = StreamOptions(source_version=source_version.encode(), **options)
        handle = create("sender_open_sized", size_of(given), self.handle, peer.encode(), name.encode(), byref(given))
        return Sender(self, name, handle)

    def open_receiver(self, name: str, resume_from: Cursor | None, window: int, **options: object) -> "Receiver":
        place = None if resume_from is None else ctypes.pointer(c_cursor(resume_from))
        given = StreamOptions(resume_from=place, window=window, posted_only=not window, **options)
        return Receiver(
            self, name, create("receiver_open_sized", size_of(given), self.handle, name.encode(), byref(given))
        )

    def states(self) -> dict[str, str]:
        snapshot = create("endpoint_statistics", self.handle)
        head = ctypes.cast(snapshot, POINTER(StatisticsHead)).contents
        streams = head.senders[: head.sender_count] + head.receivers[: head.receiver_count]
        states = {stream.name.decode(): stream.state.decode() for stream in streams}
        library.taketurns_statistics_free(snapshot)
        return states


class Stream:
    def __init__(self, endpoint: Endpoint, name: str, handle: c_void_p) -> None:
        self.endpoint, self.name, self.handle = endpoint, name, handle

    def place(self, getter: str) -> Cursor:
        place = Place()
        call(getter, self.handle, byref(place))
        return cursor(place)

    @property
    def status(self) -> SimpleNamespace:
        return SimpleNamespace(state=self.endpoint.states().get(self.name, "failed"))  # Only a failed one is freed.


class Sender(Stream):
    queued = property(lambda self: self.place("sender_queued"))
    acknowledged = property(lambda self: self.place("sender_acknowledged"))

    @property
    def seek_request(self) -> Cursor | None:
        try:
            return self.place("sender_seek_request")
        except InvalidArgumentError:
            return None

    def show_source(self, digest: int, data: Buffer) -> int:
        extended = c_uint64(digest)
        call("sender_show_source", self.handle, *span(data), byref(extended))
        return extended.value

    def seek(self, place: Cursor) -> None:
        call("sender_seek", self.handle, c_cursor(place))

    def send(self, data: Buffer, copy: bool = True) -> None:
        array, size = span(bytes(data))
        if copy:
            self.block("sender_send", array, size)
            ctypes.memset(array, 0xEE, len(array))
        else:
            number = next(loan_numbers)
            loans[number] = self, array
            self.block("sender_lend", array, size, release, c_void_p(number))

    def flush(self) -> None:
        self.block("sender_flush")

    def finish(self) -> None:
        self.block("sender_finish")

    def block(self, name: str, *arguments: object) -> None:
        try:
            call(name, self.handle, *arguments, FOREVER)
        except SeekRequestedError:
            raise
        except errors.Error:
            library.taketurns_sender_free(self.handle)
            if any(lender is self for lender, _ in list(loans.values())):
                note("mishandled loan", how="never released")
            raise


class Receiver(Stream):
    committed = property(lambda self: self.place("receiver_committed"))
    acknowledged = property(lambda self: self.place("receiver_acknowledged"))

    def receive(self) -> SimpleNamespace:
        message = Message()
        call("receiver_receive", self.handle, FOREVER, byref(message))
        data = ctypes.string_at(message.bytes, message.size)
        library.taketurns_message_release(byref(message))
        return SimpleNamespace(data=data, end=cursor(message.end))

    def receive_into(self, buffer: bytearray, timeout: float) -> SimpleNamespace:
        message = Message()
        call("receiver_receive_into", self.handle, *span(buffer), Wait(timeout), byref(message))
        size = message.size
        library.taketurns_message_release(byref(message))
        return SimpleNamespace(size=size, end=cursor(message.end))

    def start_commit(self, end: Cursor) -> None:
        call("receiver_start_commit", self.handle, c_cursor(end))

    def commit(self, end: Cursor) -> None:
        call("receiver_commit", self.handle, c_cursor(end), FOREVER)


class GroupEndpoint:
    def __init__(self, key: Any, listen: str, lanes: int, mtu: int) -> None:
        options = EndpointOptions(ctypes.addressof(key), listen.encode(), mtu=mtu)
        self.handle = create("group_endpoint_open_sized", size_of(options), byref(options), lanes)


class Operation:
    def __init__(self, handle: c_void_p, buffer: Any) -> None:
        self.handle, self.buffer = handle, buffer

    def wait(self) -> None:
        try:
            call("operation_wait", self.handle, c_double(math.inf))
        finally:
            library.taketurns_operation_free(self.handle)


class Group:
    """Its reductions add bytes, which is all that the client asks for."""

    def __init__(self, endpoint: GroupEndpoint, rank: int, members: list[str], timeout: float, silence: float) -> None:
        addresses = (c_char_p * len(members))(*(member.encode() for member in members))
        options = GroupOptions(rank, len(members), addresses, timeout=timeout, silence=silence)
        self.handle = create("group_open_sized", size_of(options), endpoint.handle, byref(options))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        library.taketurns_group_free(self.handle)

    def send(self, data: Buffer, destination: int, tag: int, wait: bool) -> Operation:
        assert not wait
        array, size = span(data)
        return Operation(create("group_send", self.handle, array, size, destination, tag), array)

    def receive(self, data: bytearray, source: int, tag: int) -> None:
        call("group_receive", self.handle, *span(data), source, tag, None)

    def all_reduce(self, data: bytearray, reduction: str) -> None:
        call("all_reduce", self.handle, *span(data), UINT8, SUM, None)

    def broadcast(self, data: bytearray, root: int) -> None:
        call("broadcast", self.handle, *span(data), root, None)

    def all_gather(self, mine: Buffer, outputs: bytearray) -> None:
        call("all_gather", self.handle, *span(mine), blocks(span(outputs)[0]), None)

    def all_to_all(self, inputs: Buffer, outputs: bytearray) -> None:
        array, _ = span(inputs)
        call("all_to_all", self.handle, blocks(array), blocks(span(outputs)[0]), None)

    def reduce_scatter(self, inputs: Buffer, output: bytearray, reduction: str) -> None:
        array, _ = span(inputs)
        call("reduce_scatter", self.handle, blocks(array), *span(output), UINT8, SUM, None)
