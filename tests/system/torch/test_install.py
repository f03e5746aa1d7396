"""The wheel beside PyTorch, and the backend's compile cache for a wheel that was built elsewhere."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from taketurns_torch import compiler, extension

JOIN = """
import torch, torch.distributed as dist
dist.init_process_group("taketurns", store=dist.HashStore(), rank=0, world_size=1)
dist.all_reduce(torch.ones(1))
"""


def python(*arguments, **variables):
    command = [sys.executable, "-B", *arguments]
    return subprocess.run(command, env=os.environ | variables, stdout=subprocess.PIPE, text=True, check=True).stdout


def test_the_two_packages_import_in_either_order():
    python("-c", "import taketurns" + JOIN)
    python("-c", JOIN + "import taketurns")


def test_no_compiler_and_no_writable_folder_are_needed():
    python("-c", JOIN, CXX="/nonexistent", XDG_CACHE_HOME="/dev/null")


def test_the_wheel_s_backend_keeps_the_rules_of_manylinux_2_28():
    (backend,) = extension.PREBUILT.glob("*.so")
    needs = re.findall(r"Name: ([A-Z]+)_([\d.]+)", subprocess.check_output(["readelf", "-VW", backend], text=True))
    newest = {"GLIBC": (2, 28), "GLIBCXX": (3, 4, 24), "CXXABI": (1, 3, 11), "GCC": (7, 0, 0)}
    assert needs and all(tuple(map(int, version.split("."))) <= newest[kind] for kind, version in needs), needs


def test_a_wheel_that_was_built_without_pytorch_compiles_at_first_use(tmp_path):
    package = extension.PREBUILT.parent
    shutil.copytree(package, tmp_path / package.name, ignore=shutil.ignore_patterns(extension.PREBUILT.name))
    python("-c", JOIN, PYTHONPATH=str(tmp_path), XDG_CACHE_HOME=str(tmp_path / "cache"))
    found = python("-m", package.name, PYTHONPATH=str(tmp_path), XDG_CACHE_HOME=str(tmp_path / "cache"), CXX="false")
    assert found.startswith(str(tmp_path / "cache"))


@pytest.fixture
def builds(tmp_path, monkeypatch):
    """Hides the wheel's backend, and stands in for the compiler. Lists each run of it."""
    runs = []

    def run(*arguments):
        Path(arguments[-1]).write_text("compiled")
        runs.extend(argument for argument in arguments if argument == "-shared")

    monkeypatch.setattr(compiler, "_run", run)
    monkeypatch.setattr(extension, "PREBUILT", tmp_path / "none")
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return runs


@pytest.mark.parametrize("damage", ["", "comp", "compiler"])
def test_a_damaged_file_is_compiled_again(builds, damage):
    extension.find_or_compile().write_text(damage)
    for _ in range(2):
        assert extension.find_or_compile().read_text() == "compiled"
    assert len(builds) == 2


def test_a_file_system_without_locks(builds, monkeypatch):
    def refuse(*_):
        raise OSError("no locks available")

    monkeypatch.setattr("fcntl.flock", refuse)
    assert extension.find_or_compile().read_text() == "compiled"


def test_a_cache_that_cannot_be_written(builds, monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", "/dev/null")
    spare = extension.find_or_compile().parent
    assert spare.parent == tmp_path and extension.find_or_compile().parent == spare and len(builds) == 1
    spare.chmod(0o777)
    with pytest.raises(RuntimeError, match="set XDG_CACHE_HOME"):
        extension.find_or_compile()


def test_an_old_pytorch_is_refused_in_one_line(monkeypatch):
    monkeypatch.setattr("torch.__version__", type(compiler.torch.__version__)("2.6.0+cpu"))
    with pytest.raises(
        RuntimeError, match=r"^taketurns: the backend needs PyTorch 2.7 or later, and this is 2.6.0\+cpu$"
    ):
        extension.find_or_compile()


def test_a_compiler_s_errors_go_to_a_file(tmp_path, monkeypatch):
    monkeypatch.setenv("CXX", "sh -c 'echo error: no; exit 1'")
    with pytest.raises(RuntimeError, match=f"^[^\n]* is in {tmp_path}/log$"):
        compiler.build(tmp_path, tmp_path / "log")
    assert (tmp_path / "log").read_text() == "error: no\n"
