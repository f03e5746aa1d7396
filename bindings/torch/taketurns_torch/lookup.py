"""Finds the backend's side of a process group."""

from __future__ import annotations

from typing import Any

from torch.distributed import distributed_c10d as c10d

from . import NAME, extension


def native_group(group: Any = None) -> Any:
    """None unless the group, by default the default one, uses this backend and has not been destroyed or aborted."""
    group = c10d.GroupMember.WORLD if group is None else group
    if NAME not in c10d._world.pg_backend_config.get(group, ""):
        return None
    return extension.load().group_named(group.group_name)


def backends_of(group: Any = None) -> dict[str, str]:
    """By the type of device. It is empty if the group has been destroyed or aborted."""
    config = c10d._world.pg_backend_config.get(c10d.GroupMember.WORLD if group is None else group, "")
    return dict(pair.split(":") for pair in config.split(",") if ":" in pair)


def is_ours_alone(group: Any = None) -> bool:
    return set(backends_of(group).values()) == {NAME}
