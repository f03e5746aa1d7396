"""Runs a program that was written for the CPU on the tests' accelerator, if this folder is on its PYTHONPATH.

When it first joins a group, the tensors and layers that its own code makes from then on go to that device.
`ON_DEVICE=1` does that for the ranks of the tests, and for the reproducers. Some of those need the CPU, and fail.
"""

import functools
import importlib.util
import sys
from pathlib import Path

_FACTORIES = "ones zeros empty full tensor arange rand randn randint eye linspace".split()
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
            torch.distributed.init_process_group = lambda *arguments, **options: (_move(), join(*arguments, **options))[1]

        spec.loader.exec_module = load_and_patch
        return spec


sys.path.append(str(Path(__file__).parents[1]))
sys.meta_path.insert(0, _AfterTorch())
