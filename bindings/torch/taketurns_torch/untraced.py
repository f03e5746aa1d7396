"""Keeps torch.compile out of this package's wrappers, which it would try to compile with a warning for each."""

from __future__ import annotations

import functools
import sys
from collections.abc import Callable, Iterator
from types import CodeType, FunctionType
from typing import Any, TypeVar

import torch

from . import held_signals

Function = TypeVar("Function", bound=Callable[..., Any])

_with_callees: set[CodeType] = set()


def _code_in(item: object) -> Iterator[CodeType]:
    if type(item) is CodeType:
        yield item
        for constant in item.co_consts:
            yield from _code_in(constant)
    elif type(item) is FunctionType and item.__globals__.get("__package__") == __package__:
        yield from _code_in(item.__code__)
    elif type(item) in (FunctionType, type(install)):  # Behind another package's decorator.
        yield from _code_in(vars(item).get("__wrapped__"))
    elif type(item) is type and item.__module__.startswith(f"{__package__}."):
        for member in vars(item).values():
            yield from _code_in(member)


def _skip(code: CodeType, *, with_callees: bool) -> None:
    """This does what torch._dynamo's skip_code() does, which would take seconds to import."""
    frames = vars(torch._C)["_dynamo"].eval_frame
    callees = frames._FrameAction.SKIP if with_callees else frames._FrameAction.DEFAULT
    frames.set_code_exec_strategy(code, frames._FrameExecStrategy(frames._FrameAction.SKIP, callees))


def with_callees(function: Function) -> Function:
    """Keeps the compiler out of all that the function calls, too."""
    _with_callees.add(function.__code__)
    _skip(function.__code__, with_callees=True)
    return function


@functools.cache
def install() -> None:
    for name, module in list(sys.modules.items()):
        for item in list(vars(module).values()) if name.startswith(f"{__package__}.") else ():
            for code in _code_in(item):
                _skip(code, with_callees=code in _with_callees)
    # A signal can come in the middle of a compiled function, so this goes for all that its handler calls.
    with_callees(held_signals._Wrapper.__call__)
    with_callees(held_signals._release)
