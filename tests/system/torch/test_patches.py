"""The manual lists all that the backend replaces in PyTorch, and it reads neither the heap nor other threads."""

import ast
import contextlib
import fnmatch
import graphlib
import re
import sys
from pathlib import Path
from types import FunctionType

import ranks
import taketurns_torch
import torch
import torch.distributed as dist
from taketurns_torch import elastic
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks
from torch.distributed.tensor import init_device_mesh

PACKAGE = Path(taketurns_torch.__file__).parent
PAGE = Path(__file__).parents[3] / "docs" / "internals" / "pytorch.md"


def calls_our_code(item, depth=4):
    """Some patches sit within PyTorch's own decorators."""
    if type(item) is not FunctionType or depth == 0:
        return False
    for cell in item.__closure__ or ():
        with contextlib.suppress(ValueError):  # The cell is empty.
            if calls_our_code(cell.cell_contents, depth - 1):
                return True
    return Path(item.__code__.co_filename).parent == PACKAGE


def find_patches():
    for module in [module for name, module in list(sys.modules.items()) if name.partition(".")[0] == "torch"]:
        for name, item in list(vars(module).items()):
            if calls_our_code(item):
                yield item.__name__ if vars(dist).get(item.__name__) is item else name  # It may have an alias.
            elif issubclass(type(item), type):
                yield from (f"{item.__name__}.{key}" for key, member in vars(item).items() if calls_our_code(member))


def compare_with_the_table():
    dist.init_process_group("taketurns")
    init_device_mesh("cpu", (1,))
    elastic.shrink()
    model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(1, 1))
    model.register_comm_hook(None, default_hooks.allreduce_hook)
    model(torch.ones(1)).backward()
    found, listed = set(find_patches()), set()
    for names, condition in re.findall(r"^\| (`.*?) \|.*\|(.*)\|$", PAGE.read_text().partition("## Patches")[2], re.M):
        for pattern in re.findall("`(.*?)`", names):
            listed.update(matches := fnmatch.filter(found, pattern))
            assert matches or condition.strip(), pattern
    assert found == listed, found - listed


def test_the_manual_lists_each_patch():
    ranks.run(compare_with_the_table, 1)


def test_nothing_scans_the_heap_or_the_frames_of_other_threads():
    files = [*PACKAGE.glob("*.py"), *PACKAGE.glob("csrc/*")]
    assert [
        file.name for file in files if re.search("get_referrers|get_objects|_current_frames", file.read_text())
    ] == []


def test_no_modules_import_each_other():
    """Imports within functions count too."""
    modules = {file.stem: ast.walk(ast.parse(file.read_text())) for file in PACKAGE.glob("*.py")}
    imports = {
        name: [node for node in nodes if type(node) is ast.ImportFrom and node.level] for name, nodes in modules.items()
    }
    needs = {
        name: {node.module or each.name for node in nodes for each in node.names} for name, nodes in imports.items()
    }
    assert len(list(graphlib.TopologicalSorter(needs).static_order())) >= len(modules)
