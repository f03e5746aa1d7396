"""With ON_DEVICE=1, runs a test's ranks or a reproducer's job, which were written for the CPU, on the tests' device.

Once the program joins a group, the tensors and layers that its own code makes go there. Those that need the CPU fail.
"""

import functools
import importlib.util
import os
import sys
from pathlib import Path

_FACTORIES = ["ones", "zeros", "empty", "full", "tensor", "arange", "rand", "randn", "randint", "eye", "linspace"]
_LAYERS = str(Path("torch", "nn", "modules"))


def _on_device(factory):
    @functools.wraps(factory)
    def make(*arguments, **options):
        made, caller = factory(*arguments, **options), sys._getframe(1).f_code.co_filename
        if options.get("device") or ("site-packages" in caller and _LAYERS not in caller):
            return made
        return made.detach().to("late").requires_grad_(made.requires_grad)

    return make


@functools.cache
def _move():
    import late_device
    import torch

    late_device.add()
    for name in _FACTORIES:
        setattr(torch, name, _on_device(getattr(torch, name)))


class _AfterTorch:
    def find_spec(self, name, *_):
        if name != "torch":
            return None
        sys.meta_path.remove(self)
        spec = importlib.util.find_spec(name)
        load = spec.loader.exec_module

        def load_and_patch(torch):
            load(torch)
            join = torch.distributed.init_process_group
            torch.distributed.init_process_group = lambda *arguments, **options: (_move(), join(*arguments, **options))[
                1
            ]

        spec.loader.exec_module = load_and_patch
        return spec


if os.environ.get("ON_DEVICE"):
    sys.meta_path.insert(0, _AfterTorch())
