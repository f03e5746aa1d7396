"""Goes on without ranks that have failed, and takes in new ones. None of it needs the store."""

from __future__ import annotations

import dataclasses
import functools
import weakref
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import Any, NoReturn

from torch.distributed import distributed_c10d as c10d

from . import NAME, caches, extension, gloo_groups, held_signals, network, objects, standalone, unlisted, untraced
from . import join as joining
from .lookup import is_ours_alone, native_group
from .options import Options

__all__ = ["Generation", "address", "generation", "grow", "join", "newcomers_waiting", "shrink"]

_NAMES_PER_GENERATION = 10**9


@dataclasses.dataclass(frozen=True)
class Generation:
    """How a process group came from the one before it."""

    number: int
    previous_ranks: list[int | None]  # For each rank, its rank in that group, or None for a newcomer.
    _last_call: bool | str  # Whether it took effect, or why neither answer is true.
    # Whether a rank was left out, or had been out of reach for too long although it is back.
    follows_a_loss: bool = dataclasses.field(default=False, compare=False)

    @property
    def last_call_took_effect(self) -> bool:
        """Whether this rank's last collective call in that group counts. If so, all survivors have its result."""
        if isinstance(self._last_call, str):
            raise RuntimeError(f"taketurns: the last call may have succeeded on other ranks, but {self._last_call}")
        return self._last_call


# The last two fields of each group's Generation.
_histories: weakref.WeakKeyDictionary[Any, tuple[bool | str, bool]] = weakref.WeakKeyDictionary()


@untraced.with_callees
def shrink(excluded: Sequence[int] = (), group: Any = None) -> Any:
    """Replaces the group by one without the ranks that have failed or are excluded, and returns that."""
    return _change(group, excluded, 0, None)


@untraced.with_callees
def grow(newcomers: int = 1, patience: timedelta | None = None) -> Any:
    """Shrinks the default group, and takes in processes that wait in join(). After `patience` it takes fewer."""
    return _change(None, (), newcomers, patience)


def address() -> str:
    """What a newcomer needs in order to join through this rank. It holds no secret."""
    first, _, name = _ours(None).address().partition("/")
    others = network.other_addresses(_ours(None).endpoint(), network.host_in(first))
    return f"{network.member([first, *others], joining.public_address())}/{name}/{joining.launch_nonce()}"


@untraced.with_callees
def join(
    address: str, timeout: timedelta = c10d.default_pg_timeout, options: Options | None = None, store: Any = None
) -> Any:
    """In place of init_process_group(): waits until the job grows. Only a later new_group() needs the job's store."""
    if c10d.is_initialized():
        raise ValueError("taketurns: destroy the default process group before joining another")
    member, _, rest = address.strip().partition("/")
    name, _, nonce = rest.rpartition("/")
    if not (member and name and nonce):
        raise ValueError(f"taketurns: {address!r} is not what elastic.address() returns on a member")
    serve_shrink_group()
    with held_signals.hold():
        carrier = joining.join_running(member, name, nonce, timeout.total_seconds(), options or Options())
        return _register(joining.backend_in(carrier), carrier.id, _no_store() if store is None else store, None)


def newcomers_waiting() -> int:
    """How many processes are asking this rank to let them join."""
    return int(_ours(None).newcomers_waiting())


def generation(group: Any = None) -> Generation:
    number, previous = _ours(group).generation()
    history = _histories.get(group or c10d.GroupMember.WORLD, (False, False))
    return Generation(number, [rank if rank >= 0 else None for rank in previous], *history)


def _ours(group: Any) -> Any:
    group = c10d._get_default_group() if group is None else group
    if (backends := c10d._world.pg_backend_config.get(group)) is None:
        raise ValueError("taketurns: there is no such process group on this rank")
    if not is_ours_alone(group):
        raise ValueError(f"taketurns: only a group with this backend alone can change, and this one uses {backends}")
    return native_group(group)


def _settle_last_call(group: Any) -> bool | str:
    """Call it once the ranks have agreed on the change."""
    try:
        return _ours(group).last_call_took_effect() and objects.finish_last_call(group)
    except Exception as error:  # It may come from the program's own unpickling.
        return f"cannot be finished on this one: {error}"


@held_signals.hold()  # A handler would find no group.
def _change(group: Any, excluded: Sequence[int], newcomers: int, patience: timedelta | None) -> Any:
    group = c10d._get_default_group() if group is None else group
    is_default = group is c10d.GroupMember.WORLD
    seconds = None if patience is None else patience.total_seconds()
    ours, gloo = _ours(group), gloo_groups.Connections(list(c10d._world.pg_map) if is_default else [group])
    carrier = extension.load().change(ours, list(excluded), newcomers, seconds, is_default, gloo.release)
    last_call, size = _settle_last_call(group), group.size()
    was_out_of_reach = ours.has_failed_by_silence() or ours.has_deaths()
    was_out_of_reach |= extension.load().group_named(carrier.id).follows_unreached_ranks()
    backend, store = joining.backend_in(carrier), c10d._get_process_group_store(group)
    is_listed = group not in unlisted.groups()
    job_ranks = None if is_default else c10d.get_process_group_ranks(group)
    if job_ranks is None:  # The ranks get new numbers, so no other group can stay.
        for other in c10d._world.pg_map:
            other.abort()
    c10d.destroy_process_group(group)
    successor = _register(backend, carrier.id, store, job_ranks, is_listed)
    survivors = {rank for rank in generation(successor).previous_ranks if rank is not None}
    _histories[successor] = last_call, was_out_of_reach or len(survivors) < size
    gloo.release_from_the_lost(survivors)
    return successor


def _register(backend: Any, name: str, store: Any, last_job_ranks: list[int] | None, is_listed: bool = True) -> Any:
    """As PyTorch's shrink_group() does, which would connect to the store again. None makes it the default group."""
    while hasattr(store, "underlying_store"):  # Members and newcomers hold it under different prefixes.
        store = store.underlying_store
    store = c10d.PrefixStore(f"{name}/", store)
    group = standalone.around(backend, name, store)
    number, previous = extension.load().group_named(name).generation()
    job_ranks = list(range(backend.size())) if last_job_ranks is None else [last_job_ranks[rank] for rank in previous]
    (_list if is_listed else unlisted.add)(group, store, job_ranks)
    if last_job_ranks is None:
        c10d._update_default_pg(group)
        # What still names an earlier generation's group must fail, and not find a new one. Newcomers count alike.
        c10d._world.group_count = number * _NAMES_PER_GENERATION
        joining.continue_job()
    caches.forget_groups(name)
    return group


def _list(group: Any, store: Any, job_ranks: Sequence[int]) -> None:
    world, name = c10d._world, group.group_name
    c10d._register_process_group(name, group)
    world.pg_map[group] = (c10d.Backend(NAME), store)
    world.pg_names[group] = name
    world.pg_backend_config[group] = str(c10d.BackendConfig(NAME))
    world.pg_to_tag[group] = f"ptd:{name}"
    for tag in ("", world.pg_to_tag[group]):
        world.tags_to_pg.setdefault(tag, []).append(group)
    world.pg_group_ranks[group] = {job_rank: rank for rank, job_rank in enumerate(job_ranks)}


class _NoStore(c10d.Store):  # type: ignore[misc]
    def refuse(self, *_: Any) -> NoReturn:
        raise RuntimeError("taketurns: this rank has no store; give elastic.join() the job's")

    set = get = add = check = wait = compare_set = delete_key = num_keys = refuse


_no_store = functools.cache(_NoStore)  # PyTorch does not keep a store's Python half alive.


@dataclasses.dataclass
class _Shrinking:
    """Stands in for the backend within PyTorch's shrink_group()."""

    group: Any

    def shrink(self, excluded: list[int], flags: int, options: Any) -> _Shrinking:
        if isinstance(options, Options):
            raise ValueError("taketurns: a group keeps its options when it shrinks")
        if flags == c10d.SHRINK_ABORT and _ours(self.group).is_busy():
            _ours(self.group).abort("it is shrinking")
        return _Shrinking(shrink(excluded, self.group))


@functools.cache
def serve_shrink_group() -> None:
    """Its steps are replaced, since a program may have imported the function itself already."""
    if not hasattr(c10d, "shrink_group"):
        return
    find_backend: Callable[..., Any] = c10d._validate_shrink_backend_requirements
    finish: Callable[..., Any] = c10d._finalize_shrunk_group

    def find_ours(info: Any) -> Any:
        group = info["process_group"]
        return _Shrinking(group) if is_ours_alone(group) else find_backend(info)

    def finish_ours(info: Any, excluded: Any, backend: Any) -> Any:
        return backend.group if isinstance(backend, _Shrinking) else finish(info, excluded, backend)

    c10d._validate_shrink_backend_requirements, c10d._finalize_shrunk_group = find_ours, finish_ours
