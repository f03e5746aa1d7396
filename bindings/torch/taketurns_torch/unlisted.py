"""Has PyTorch's tables of process groups answer for groups that they do not list.

A listed group would live until it is destroyed, and end with the default group. It would also change the names of later
groups, on only the ranks that have it.
"""

from __future__ import annotations

import dataclasses
import functools
import threading
import weakref
from collections.abc import Callable, Iterator, MutableMapping, Sequence
from typing import Any

from torch.distributed import distributed_c10d as c10d

from . import NAME

_FIRST_FOREIGN_RANK = 10**9


@dataclasses.dataclass
class _Entry:
    store: Any
    global_ranks: Sequence[int | None]  # By rank, what each member's default group called it. Empty if that is unknown.
    dropped_from: set[str] = dataclasses.field(default_factory=set)  # PyTorch destroys a group table by table.


_entries: weakref.WeakKeyDictionary[Any, _Entry] = weakref.WeakKeyDictionary()
_installing = threading.RLock()


def add(group: Any, store: Any, global_ranks: Sequence[int | None]) -> None:
    with _installing:
        _install()
    _entries[group] = _Entry(store, global_ranks)
    c10d._register_process_group(group.group_name, group)  # It keeps only a weak reference.
    weakref.finalize(group, c10d._unregister_process_group, group.group_name).atexit = False


def groups() -> list[Any]:
    return [group for each in _entries.keyrefs() if (group := each()) is not None and group in c10d._world.pg_map]


def _ranks_of(group: Any) -> dict[int, int]:
    """By global rank. Members from several jobs may share one, and then each names the others by ranks of no job."""
    world, ranks = c10d.GroupMember.WORLD, _entries[group].global_ranks
    own = group.rank() if world is None else world.rank()
    known = {each: rank for rank, each in enumerate(ranks) if each is not None}
    if len(known) == group.size() and known.get(own) == group.rank():
        return known
    return {own if rank == group.rank() else _FIRST_FOREIGN_RANK + rank: rank for rank in range(group.size())}


_TABLES: dict[str, Callable[[Any], Any]] = {
    "pg_map": lambda group: (c10d.Backend(NAME), _entries[group].store),
    "pg_names": lambda group: group.group_name,
    "pg_group_ranks": _ranks_of,
    "pg_backend_config": lambda group: ",".join(f"{device.type}:{NAME}" for device in group._device_types),
    "pg_to_tag": lambda group: f"ptd:{group.group_name}",
}


class _Table(MutableMapping[Any, Any]):
    """One of PyTorch's. Only questions about a single group see the unlisted ones."""

    def __init__(self, name: str, listed: dict[Any, Any]) -> None:
        self._name = name
        self._listed = listed

    def _has_unlisted(self, group: Any) -> bool:
        return group in _entries and self._name not in _entries[group].dropped_from

    def __getitem__(self, group: Any) -> Any:
        return _TABLES[self._name](group) if self._has_unlisted(group) else self._listed[group]

    def __setitem__(self, group: Any, value: Any) -> None:
        self._listed[group] = value

    def __delitem__(self, group: Any) -> None:
        if self._has_unlisted(group):
            _entries[group].dropped_from.add(self._name)
        else:
            del self._listed[group]

    def __iter__(self) -> Iterator[Any]:
        return iter(self._listed)

    def __len__(self) -> int:
        return len(self._listed)


@functools.cache
def _install() -> None:
    for name in _TABLES:
        setattr(c10d, f"_{name}", _Table(name, getattr(c10d, f"_{name}")))
    unregister_all = c10d._unregister_all_process_groups

    def unregister_listed() -> None:
        """Functional collectives find a group by its name, also once the default group is gone."""
        unregister_all()
        for group in groups():
            c10d._register_process_group(group.group_name, group)

    c10d._unregister_all_process_groups = unregister_listed
