"""Keeps torch.compile out of this package's wrappers, which it would try to compile with a warning for each."""

from __future__ import annotations

import functools
import sys
from collections.abc import Iterator
from types import CodeType, FunctionType

import torch

from . import held_signals


def _code_in(item: object) -> Iterator[CodeType]:
    if type(item) is CodeType:
        yield item
        for constant in item.co_consts:
            yield from _code_in(constant)
    elif type(item) is FunctionType and item.__globals__.get("__package__") == __package__:
        yield from _code_in(item.__code__)
    elif type(item) is type and item.__module__.startswith(f"{__package__}."):
        for member in vars(item).values():
            yield from _code_in(member)


@functools.cache
def install() -> None:
    """This does what torch._dynamo's skip_code() does, which would take seconds to import."""
    frames = vars(torch._C)["_dynamo"].eval_frame
    skip = frames._FrameExecStrategy(frames._FrameAction.SKIP, frames._FrameAction.DEFAULT)
    for name, module in list(sys.modules.items()):
        for item in list(vars(module).values()) if name.startswith(f"{__package__}.") else ():
            for code in _code_in(item):
                frames.set_code_exec_strategy(code, skip)
    # A signal can come in the middle of a compiled function, so this goes for all that its handler calls.
    skip_all = frames._FrameExecStrategy(frames._FrameAction.SKIP, frames._FrameAction.SKIP)
    for handler in (held_signals._Wrapper.__call__, held_signals._release):
        frames.set_code_exec_strategy(handler.__code__, skip_all)
