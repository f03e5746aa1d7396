"""Importing this lets NCCL find the wheel's plugins, whose folder is not on the library path.

NCCL asks the loader for the plugin by name, and the loader first looks among the libraries that are already loaded.
Python imports this module as it starts, if NCCL_NET_PLUGIN names one of them.
"""

from __future__ import annotations

import ctypes
import functools
import os
import sys
import traceback
import weakref
from collections.abc import Callable
from typing import Any

PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "taketurns", "lib", "libnccl-net-taketurns.so")

_plugin = ctypes.CDLL(PATH)
ctypes.CDLL(os.path.join(os.path.dirname(PATH), "libnccl-net-taketurns-classes.so"))
# Without this, NCCL 2.28 and 2.29 forget the plugin once their last communicator is destroyed.
os.environ.setdefault("NCCL_NET_PLUGIN_REF_COUNT", "1")


def give_hints(model: Any, hook: Callable[[Any, Any], Any] | None = None, state: Any = None) -> None:
    """Makes a DistributedDataParallel model tell the plugin when it computes and when it waits.

    It leaves the model's reduction as it is. A `hook` and its `state` are passed on to register_comm_hook().
    """
    import torch

    model = getattr(model, "_orig_mod", model)  # Inside what torch.compile returns.
    if not isinstance(model, torch.nn.parallel.DistributedDataParallel):
        raise TypeError(f"taketurns: give_hints needs a DistributedDataParallel model, not {type(model).__name__}")
    if hook is not None:
        model.register_comm_hook(state, hook)
    if model._use_python_reducer:  # It overlaps its sums only inside a compiled graph, where no hint can go.
        return
    parameters = [each for each in model._module_parameters if each.requires_grad]
    hints = _Hints(model, len(parameters))
    for parameter in parameters:
        for earlier in list((parameter._post_accumulate_grad_hooks or {}).values()):
            if isinstance(owner := getattr(earlier, "__self__", None), _Hints):
                owner.remove()  # They are those of an earlier call, or of a wrapper that this one replaces.
        hints.handles.append(parameter.register_post_accumulate_grad_hook(hints.on_gradient))
    weakref.finalize(model, hints.remove)


class _Hints:
    """Follows a model's backward passes. Each hint holds up the GPU's stream, so there is only one for each bucket.

    DDP shows its buckets only to a hook that replaces its reduction. So this fills them as DDP does, by their sizes.
    """

    def __init__(self, model: Any, parameters: int) -> None:
        import torch

        self.handles: list[Any] = []
        self._torch = torch
        self._model = weakref.ref(model)
        self._parameters = parameters
        first = [torch.distributed._DEFAULT_FIRST_BUCKET_BYTES] if model.bucket_bytes_cap_default else []
        self._bucket_sizes = getattr(model, "bucket_bytes_cap_list", None) or [*first, model.bucket_bytes_cap]
        self._ready: set[int] = set()  # The parameters that have their gradients in this pass.
        self._buckets = 0
        self._bytes_in_bucket = 0
        self._graph_task = -1

    def remove(self) -> None:
        while self.handles:
            self.handles.pop().remove()

    def on_gradient(self, parameter: Any) -> None:
        """It runs just before DDP's own hook."""
        if self._torch.compiler.is_compiling():
            return
        if (model := self._model()) is None or not model.require_forward_param_sync:  # As under no_sync().
            return
        if id(parameter) in self._ready:  # The last pass has failed, or its end went unseen.
            self._reset()
        self._ready.add(id(parameter))
        self._bytes_in_bucket += parameter.nbytes
        if len(self._ready) == self._parameters:
            self._end_pass(parameter.device)
            return
        if self._bytes_in_bucket >= self._bucket_sizes[min(self._buckets, len(self._bucket_sizes) - 1)]:
            self._hand_over(parameter.device)
        if (task := self._torch._C._current_graph_task_id()) != self._graph_task:
            self._graph_task = task
            if not _is_in_nested_pass():  # Some parameters may be unused. DDP queues its wait after this.
                engine = self._torch.autograd.Variable._execution_engine
                engine.queue_callback(functools.partial(self._end_pass, parameter.device))

    def _hand_over(self, device: Any) -> None:
        if self._buckets == 0:
            set_computing(False, device)
        set_computing(True, device)
        self._buckets += 1
        self._bytes_in_bucket = 0

    def _end_pass(self, device: Any) -> None:
        if self._bytes_in_bucket:
            self._hand_over(device)
        if self._buckets:
            set_computing(False, device)
        self._reset()

    def _reset(self) -> None:
        self._ready.clear()
        self._buckets = self._bytes_in_bucket = 0


def _is_in_nested_pass() -> bool:
    """As under reentrant checkpointing, where the backward() of an autograd.Function runs a pass of its own."""
    frames = traceback.walk_stack(sys._getframe())
    return any(frame.f_globals.get("__name__") == "torch.autograd.function" for frame, _ in frames)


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
