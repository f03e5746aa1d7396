"""Carries the result of a call that has taken effect to its caller, with no signal handler in between.

Python runs handlers straight after calling a native function, and an exception then discards the result. It runs none
after unpacking an iterator, nor on the return from a Python function.
"""

import functools
import operator
from collections.abc import Callable
from typing import Any

from ._native import Group, Operation, Receiver, Sender

# Calling one of these again would repeat its effect.
_METHODS = {
    Sender: "send try_send",
    Receiver: "receive receive_into try_receive",
    Operation: "wait",
    Group: "barrier broadcast all_reduce reduce reduce_scatter all_gather gather scatter all_to_all send receive",
}


def _keeping_its_result(native: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(native)
    def method(*arguments: Any, **options: Any) -> Any:
        (result,) = map(operator.call, [functools.partial(native, *arguments, **options)])
        return result

    return method


def protect_results() -> None:
    for kind, names in _METHODS.items():
        for name in names.split():
            setattr(kind, name, _keeping_its_result(getattr(kind, name)))
