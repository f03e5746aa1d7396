"""What member_client.py asks of a Group, done through the C interface. Its arrays hold uint64, and are summed."""

import functools
import math
from ctypes import POINTER, byref, c_bool, c_char_p, c_double, c_int, c_size_t, c_uint64, c_void_p, pointer
from typing import Any, Self

import numpy as np
from c_interface import SUM, Blocks, GroupEndpoint, GroupOptions, call, create, library, size_of, struct

UINT64 = 8
Info = struct(rank=c_int, size=c_int, generation=c_uint64, previous_ranks=POINTER(c_int), previous_collectives=c_uint64)
# How each argument is passed.
FORMS = {
    "span": lambda array: [c_void_p(array.ctypes.data), c_size_t(array.nbytes)],
    "summed": lambda array: [*FORMS["span"](array), UINT64, SUM],
    "blocks": lambda array: [Blocks(array.ctypes.data, array.nbytes)],
    "root": lambda rank: [rank],
}


class Operation:
    def __init__(self, handle: c_void_p, buffers: object) -> None:
        self.handle, self.buffers = handle, buffers

    def __del__(self) -> None:
        library.taketurns_operation_free(self.handle)

    def wait(self) -> None:
        call("operation_wait", self.handle, c_double(math.inf))

    @property
    def took_effect(self) -> bool:
        call("operation_took_effect", self.handle, byref(answer := c_bool()))
        return answer.value


def opened(how: str, endpoint: GroupEndpoint, rank: int, members: list[str], **limits: Any) -> c_void_p:
    addresses = (c_char_p * len(members))(*(member.encode() for member in members))
    options = GroupOptions(rank, len(members), addresses, **limits)
    return create(f"group_{how}_sized", size_of(options), endpoint.handle, byref(options))


class Generation:
    def __init__(self, handle: c_void_p) -> None:
        self.handle = handle
        call("group_describe", handle, byref(info := Info()))
        self.rank, self.size, self.generation = info.rank, info.size, info.generation
        previous = info.previous_ranks[: info.size] if info.previous_ranks else []
        self.previous_ranks = [None if rank < 0 else rank for rank in previous]
        self.previous_collectives = info.previous_collectives

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        library.taketurns_group_free(self.handle)
        self.handle = c_void_p()

    def abort(self, reason: str) -> None:
        call("group_abort", self.handle, reason.encode())

    def shrink(self, excluded: list[int]) -> "Generation":
        ranks = (c_int * len(excluded))(*excluded)
        return Generation(create("group_shrink", self.handle, ranks, c_size_t(len(excluded))))

    def grow(self, newcomers: int, patience: float) -> "Generation":
        return Generation(create("group_grow", self.handle, newcomers, c_double(patience)))

    @property
    def newcomers_waiting(self) -> int:
        call("group_newcomers_waiting", self.handle, byref(count := c_int()))
        return count.value

    def start(self, name: str, forms: str, *arguments: np.ndarray | int, wait: bool) -> Operation:
        assert not wait
        passed = [part for form, each in zip(forms.split(), arguments, strict=True) for part in FORMS[form](each)]
        return Operation(create(name, self.handle, *passed), arguments)

    barrier = functools.partialmethod(start, "barrier", "")
    broadcast = functools.partialmethod(start, "broadcast", "span root")
    all_reduce = functools.partialmethod(start, "all_reduce", "summed")
    reduce = functools.partialmethod(start, "reduce", "summed root")
    reduce_scatter = functools.partialmethod(start, "reduce_scatter", "blocks summed")
    all_gather = functools.partialmethod(start, "all_gather", "span blocks")
    gather = functools.partialmethod(start, "gather", "span blocks root")
    scatter = functools.partialmethod(start, "scatter", "blocks span root")
    all_to_all = functools.partialmethod(start, "all_to_all", "blocks blocks")


class Group(Generation):
    def __init__(
        self, endpoint: GroupEndpoint, rank: int, members: list[str], anchor: int | None, **limits: float
    ) -> None:
        named = None if anchor is None else pointer(c_int(anchor))
        super().__init__(opened("open", endpoint, rank, members, anchor=named, **limits))

    @staticmethod
    def join(endpoint: GroupEndpoint, members: list[str], **limits: float) -> Generation:
        return Generation(opened("join", endpoint, 0, members, **limits))
