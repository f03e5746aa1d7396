"""Taketurns as a backend of torch.distributed: `init_process_group("taketurns")`.

PyTorch imports this package by itself at start-up, so nothing here may be slow or import torch at once.
"""

from __future__ import annotations

from collections.abc import Iterator
from datetime import timedelta
from typing import Any

from .options import Options

__all__ = [
    "Options",
    "declare_burst",
    "events",
    "process_group",
    "prometheus",
    "register",
    "set_computing",
    "statistics",
]

NAME = "taketurns"


class _Devices:
    """The CPU and PyTorch's accelerator, which another package may add after this one has been loaded."""

    def __iter__(self) -> Iterator[str]:
        import torch

        return iter(dict.fromkeys(["cpu", torch._C._get_accelerator().type]))


def register() -> None:
    """Makes the backend known. PyTorch calls this, unless TORCH_DEVICE_BACKEND_AUTOLOAD is 0."""
    import torch.distributed as dist

    if dist.is_available() and NAME not in dist.Backend.backend_list:
        dist.Backend.register_backend(NAME, _create, extended_api=True, devices=["cpu"])
        # Naming other devices above would make this their default backend.
        dist.Backend.backend_capability[NAME] = _Devices()


def process_group(
    timeout: timedelta, options: Options | None = None, *, store: Any = None, rank: int = 0, size: int = 1
) -> Any:
    """Makes a process group beside the default one, which may be NCCL's, for a coordinator such as torchft.

    Without a store it awaits `reconfigure()`, which needs PyTorch 2.14. With one, its ranks meet there at once.
    It outlasts the default group, unless that shrinks or grows. Its members may come from several jobs, so
    name them by `group_src` and `group_dst`.
    """
    from .standalone import make_group

    return make_group(timeout, options or Options(), store, rank, size)


def declare_burst(size: int, group: Any = None) -> None:
    """Says that a burst begins, in which this rank will send `size` bytes. Without this, bursts are learned."""
    _endpoint(group).declare_burst(size)


def set_computing(is_computing: bool, group: Any = None) -> None:
    """Say True with each call that you overlap with computing, and False before you wait. backward() does so itself."""
    _endpoint(group).set_computing(is_computing)


def statistics(group: Any = None) -> dict[str, Any]:
    """What this process's endpoint knows of its flows, streams and bursts. Times are in seconds."""
    endpoint = _endpoint(group)
    return {**endpoint.statistics(), "lanes": endpoint.lanes}


def prometheus(group: Any = None, labels: dict[str, str] | None = None) -> str:
    """The same in Prometheus's text format."""
    return str(_endpoint(group).prometheus(labels or {}))


def events(group: Any = None, after: int = 0) -> list[dict[str, Any]]:
    """The endpoint's recent events whose numbers are above `after`. They show why a flow slowed down or fell silent."""
    return list(_endpoint(group).events(after))


def _create(request: Any, options: object) -> Any:
    from .elastic import serve_shrink_group
    from .join import join

    # PyTorch gives a group's one pg_options to all its backends, so an object of another class is another backend's.
    if options is not None and type(options).__module__ == "builtins":
        raise TypeError(f"taketurns: pg_options must be a taketurns_torch.Options, not {type(options).__name__}")
    serve_shrink_group()
    return join(request, options if isinstance(options, Options) else Options())


def _endpoint(group: Any) -> Any:
    import torch.distributed as dist

    from .lookup import native_group

    group = dist.group.WORLD if group is None else group
    if not isinstance(group, dist.ProcessGroup):
        raise ValueError("taketurns: there is no such process group on this rank")
    if NAME not in (backends := dist.distributed_c10d._world.pg_backend_config.get(group, NAME)):
        raise ValueError(f"taketurns: this process group uses {backends}")
    if (ours := native_group(group)) is None or (endpoint := ours.endpoint()) is None:
        raise ValueError("taketurns: the process group has been destroyed")
    return endpoint
