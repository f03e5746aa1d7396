"""Importing this lets NCCL find the wheel's plugins, whose folder is not on the library path.

NCCL asks the loader for the plugin by name, and the loader first looks among the libraries that are already loaded.
Python imports this module as it starts, if NCCL_NET_PLUGIN names one of them.
"""

from __future__ import annotations

import ctypes
import functools
import os
from collections.abc import Callable
from typing import Any

PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "taketurns", "lib", "libnccl-net-taketurns.so")

_plugin = ctypes.CDLL(PATH)
ctypes.CDLL(os.path.join(os.path.dirname(PATH), "libnccl-net-taketurns-classes.so"))
# Without this, NCCL 2.28 and 2.29 forget the plugin once their last communicator is destroyed.
os.environ.setdefault("NCCL_NET_PLUGIN_REF_COUNT", "1")


def give_hints(model: Any, hook: Callable[[Any, Any], Any] | None = None, state: Any = None) -> None:
    """Makes a DistributedDataParallel model tell the plugin when it computes and when it waits.

    It registers the model's communication hook, so pass your own `hook` and its `state` here, if you have one.
    """
    import torch
    from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook

    if not isinstance(model, torch.nn.parallel.DistributedDataParallel):
        raise TypeError(f"taketurns: give_hints needs a DistributedDataParallel model, not {type(model).__name__}")
    reduce = hook or allreduce_hook

    def hinting_hook(state: Any, bucket: Any) -> Any:
        device = bucket.buffer().device
        if bucket.index() == 0:  # DDP may have skipped the last bucket of the pass before.
            set_computing(False, device)
        set_computing(True, device)
        future = reduce(state, bucket)
        if bucket.is_last():
            set_computing(False, device)
        return future

    hinting_hook.__annotations__.clear()  # DDP accepts only its own classes there.
    model.register_comm_hook(state if hook else model.process_group, hinting_hook)


def set_computing(is_computing: bool, device: Any) -> None:
    """Tells the plugin once the work that is queued in this device's current stream is done."""
    import torch

    tell, argument = _plugin.taketurns_nccl_set_computing, ctypes.c_void_p(is_computing)
    if torch.device(device).type != "cuda":
        tell(argument)
    elif error := _launch_host_function()(
        ctypes.c_void_p(torch.cuda.current_stream(device).cuda_stream), tell, argument
    ):
        raise RuntimeError(f"taketurns: the GPU's driver has refused to queue a hint, with the error {error}")


@functools.cache
def _launch_host_function() -> Any:
    import torch

    if torch.version.hip:  # Its runtime may be PyTorch's own copy.
        return ctypes.CDLL(os.path.join(os.path.dirname(torch.__file__), "lib", "libtorch_hip.so")).hipLaunchHostFunc
    return ctypes.CDLL("libcuda.so.1").cuLaunchHostFunc
