"""Finds out, without running a callback, whether its code names a collective on any branch."""

from __future__ import annotations

import contextlib
import dis
import functools
import inspect
import sys
from collections.abc import Iterator
from types import CodeType, FunctionType, MethodType
from typing import Any

import torch.distributed as dist

_PREFIXES = ("all_", "allgather", "allreduce", "alltoall", "barrier", "broadcast", "gather", "reduce", "scatter")
_COLLECTIVES = {
    id(value): name
    for owner in (dist.distributed_c10d, dist.ProcessGroup)
    for name, value in vars(owner).items()
    if name.lstrip("_").startswith(_PREFIXES) and callable(value)
}
_TELLING_NAMES = set(_COLLECTIVES.values()) - {"gather", "reduce", "scatter"}  # Those also name local functions.


def names_a_collective(callback: Any) -> bool:
    """It follows variables and attributes into other functions, but not the items of containers or results of calls."""
    pending = [callback]
    seen: dict[Any, Any] = {}  # It holds the values, so that no id is used again.
    while pending:
        if id(value := pending.pop()) in _COLLECTIVES:
            return True
        identity = (id(value.__func__), id(value.__self__)) if type(value) is MethodType else id(value)
        if identity in seen:
            continue
        seen[identity] = value
        function = value.__func__ if type(value) in (MethodType, staticmethod, classmethod) else value
        if type(value) is functools.partial:
            pending += [value.func, *value.args, *value.keywords.values()]
        elif type(function) is not FunctionType:
            pending.append(_attribute(value, "__call__"))
        elif not _is_library(function):
            variables = _variables_of(function)
            if type(value) is MethodType:
                variables.update(dict.fromkeys(function.__code__.co_varnames[:1], value.__self__))
            for code in _with_nested(function.__code__):
                if _TELLING_NAMES.intersection(code.co_names):
                    return True
                pending.extend(_named_in(code, variables))
    return False


def _is_library(function: FunctionType) -> bool:
    """Whether it is from a library that starts no collectives. A decorator's wrapper has its function's module."""
    module = function.__module__ or ""
    package = module.partition(".")[0]
    return package in sys.stdlib_module_names or (package == "torch" and not module.startswith("torch.distributed"))


def _variables_of(function: FunctionType) -> dict[str, Any]:
    parameters = inspect.signature(function, follow_wrapped=False).parameters
    variables = function.__globals__ | {name: parameter.default for name, parameter in parameters.items()}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It is not assigned yet.
            variables[name] = cell.cell_contents
    return variables


def _with_nested(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from _with_nested(constant)


def _named_in(code: CodeType, variables: dict[str, Any]) -> Iterator[Any]:
    """The value at the end of each chain such as `torch.distributed.barrier`."""
    value = None
    for instruction in dis.get_instructions(code):
        name = instruction.argval
        if instruction.opname in ("LOAD_ATTR", "LOAD_METHOD"):
            value = _attribute(value, name)
        elif instruction.opname.startswith(("LOAD_GLOBAL", "LOAD_DEREF", "LOAD_FAST")):
            for each in name if isinstance(name, tuple) else (name,):
                yield value
                value = variables.get(each)
    yield value


def _attribute(value: Any, name: str) -> Any:
    """It runs none of the program's code."""
    attribute = inspect.getattr_static(value, name, None)
    is_method = type(attribute) is FunctionType and attribute is inspect.getattr_static(type(value), name, None)
    return MethodType(attribute, value) if is_method else attribute
