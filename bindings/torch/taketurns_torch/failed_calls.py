"""Notes the collective calls that raise before PyTorch has dispatched them, since those take no effect."""

from __future__ import annotations

import contextlib
import functools
import inspect
from collections.abc import Callable
from types import CellType, FunctionType
from typing import Any

from torch.distributed import distributed_c10d as c10d

from . import extension, held_signals
from .lookup import is_ours_alone, native_group

_COLLECTIVES = ("all_gather", "all_reduce", "all_to_all", "barrier", "broadcast", "gather", "reduce", "scatter")


def _module_of(function: Any) -> str:
    """Where its code is, whatever functools.wraps says."""
    return str(function.__globals__.get("__name__")) if type(function) is FunctionType else ""


def _cell_with(name: str, decorated: Any) -> CellType | None:
    """The variable through which it calls PyTorch's function of that name."""
    for cell in decorated.__closure__ or () if type(decorated) is FunctionType else ():
        with contextlib.suppress(ValueError):  # The cell is empty.
            inner = inspect.unwrap(cell.cell_contents) if type(cell.cell_contents) is FunctionType else None
            if inner and _module_of(inner) == c10d.__name__ and inner.__name__ == name:
                return cell
    return None


def wrap_in_place(name: str, wrap: Callable[[Any], Callable[..., Any]]) -> None:
    """A program may have imported PyTorch's function already, so this replaces what its outermost decorator calls."""
    exported = getattr(c10d, name)  # The program may have wrapped it too, as a tracer does.
    for decorated in (inspect.unwrap(exported, stop=lambda each: _module_of(each).startswith("torch.")), exported):
        if cell := _cell_with(name, decorated):
            cell.cell_contents = functools.wraps(cell.cell_contents)(wrap(cell.cell_contents))
            return


def _by_name(names: list[str], arguments: tuple[Any, ...], options: dict[str, Any]) -> dict[str, Any]:
    return dict(zip(names, arguments, strict=False)) | options


def _ours(given: dict[str, Any]) -> Any:
    group = given.get("group")
    return native_group(group) if group is None or isinstance(group, c10d.ProcessGroup) else None


def _will_block(given: dict[str, Any]) -> bool:
    if given.get("async_op") or _ours(given) is None:
        return False
    group = given.get("group") or c10d.GroupMember.WORLD
    return is_ours_alone(group) and group not in c10d._world.pg_coalesce_state


def _noting_failure(function: Callable[..., Any]) -> Callable[..., Any]:
    calls_so_far = extension.load().calls_of_this_thread
    names = list(inspect.signature(function).parameters)

    def call(*arguments: Any, **options: Any) -> Any:
        before = calls_so_far()
        try:
            if held_signals.is_put_off() and _will_block(given := _by_name(names, arguments, options)):
                held_signals.run_before_a_blocking_call(_ours(given))
            return function(*arguments, **options)
        except BaseException:
            if calls_so_far() == before and (ours := _ours(_by_name(names, arguments, options))) is not None:
                ours.note_call_that_never_began()
            raise

    return call


@functools.cache
def install() -> None:
    for name in c10d.__all__:
        if name.startswith(_COLLECTIVES) and type(vars(c10d)[name]) is FunctionType:
            wrap_in_place(name, _noting_failure)
