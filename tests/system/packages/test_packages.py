"""Each package does its main job from a folder of its own. Run by `make test-packages`, after `make package`."""

import re
import shutil
from pathlib import Path

import pytest
from built import BUILD, LOAD_AS_NCCL, PYTHON, ROOT, newest, run

CONSUMER = """
cmake_minimum_required(VERSION 3.20)
project(consumer {language})
find_package(taketurns 0.1 REQUIRED)
add_executable(app {source})
target_link_libraries(app PRIVATE taketurns::taketurns)
"""
CARRIED = r"/lib(fmt|gcrypt|gpg-error|mbedcrypto)\."
EXAMPLES = {"C": ROOT / "examples/c/send_bursts.c", "CXX": ROOT / "examples/cpp/bursts.cpp"}


@pytest.fixture(scope="module", params=["deb", "cmake"])
def prefix(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp(request.param)
    if request.param == "deb":
        run("dpkg-deb", "--extract", newest("*.deb"), folder)
        return folder / "usr"
    run("cmake", "--install", BUILD, "--prefix", folder / "first")
    return (folder / "first").rename(folder / "moved")


def test_the_program_plays_a_scenario_on_real_processes_and_reports(prefix):
    program = prefix / "bin/taketurns"
    scenario = (prefix / "share/taketurns/scenarios/two-jobs.toml").read_text()
    Path("short.toml").write_text(re.sub(r"duration = .*", 'duration = "2s"', scenario))
    run(program, "run", "short.toml", "--out", "out", "--scale", "2000")
    assert re.search(r"^1\. Exactly once.* kept$", run(program, "report", "out"), re.M)
    assert "<script>" in Path("out/report.html").read_text()
    assert str(ROOT) not in run("ldd", program)


@pytest.mark.parametrize("language", EXAMPLES)
def test_find_package(prefix, language):
    source = Path(shutil.copy(EXAMPLES[language], "."))
    Path("CMakeLists.txt").write_text(CONSUMER.format(language=language, source=source.name))
    run("cmake", "-GNinja", "-B", "build", f"-DCMAKE_PREFIX_PATH={prefix}")
    run("cmake", "--build", "build")
    run("build/app")
    assert str(prefix) in run("ldd", "build/app")


@pytest.mark.parametrize(("language", "compiler"), [("C", "cc -std=c99"), ("CXX", "c++ -std=c++20")])
def test_pkg_config(prefix, language, compiler):
    (folder,) = prefix.rglob("pkgconfig")
    flags = run("pkg-config", "--cflags", "--libs", "taketurns", PKG_CONFIG_PATH=str(folder)).split()
    run(*compiler.split(), shutil.copy(EXAMPLES[language], "."), "-o", "app", *flags)
    run("./app")
    assert str(prefix) in run("ldd", "app")


def test_the_headers_need_only_each_other_and_the_standard_library(prefix):
    for header in (prefix / "include/taketurns").iterdir():
        for name in re.findall(r'#include [<"](.*)[>"]', header.read_text()):
            assert re.fullmatch(r"\w+|std\w+\.h", name) or (prefix / "include" / name).exists(), header


def test_the_deb_depends_on_every_library_that_it_needs():
    run("dpkg-deb", "--extract", newest("*.deb"), ".")
    depends = re.findall(r"(?:^|, )([^ ,]+)", run("dpkg-deb", "--field", newest("*.deb"), "Depends").strip())
    provided = {Path(file).name for file in run("dpkg-query", "--listfiles", *depends).splitlines()}
    for binary in ("usr/bin/taketurns", next(Path("usr").rglob("libtaketurns.so"))):
        assert set(re.findall(r"NEEDED +(\S+)", run("objdump", "-p", binary))) <= provided
    run("apt-get", "install", "--simulate", newest("*.deb"))


def test_nccl_finds_the_plugin_in_the_deb():
    run("dpkg-deb", "--extract", newest("*.deb"), ".")
    (plugin,) = Path("usr").rglob("libnccl-net-taketurns.so")
    assert f"/{plugin.parent} (system search path)" in run("ld.so", "--help")
    loaded = run(PYTHON, "-c", LOAD_AS_NCCL, NCCL_NET_PLUGIN="taketurns", LD_LIBRARY_PATH=str(plugin.parent))
    assert loaded.startswith("Taketurns ") and str(plugin.resolve()) in loaded


def test_nccl_finds_the_plugin_in_the_wheel():
    run(PYTHON, "-m", "venv", "venv")
    run("venv/bin/pip", "install", "--no-index", "--no-cache-dir", "--disable-pip-version-check", newest("*.whl"))
    assert "taketurns/lib" not in run("venv/bin/python", "-c", "print(open('/proc/self/maps').read())")
    set_by_script = "import os, taketurns_nccl; os.environ['NCCL_NET_PLUGIN'] = 'taketurns'"
    for loaded in (
        run("venv/bin/python", "-c", LOAD_AS_NCCL, NCCL_NET_PLUGIN="taketurns"),
        run("venv/bin/python", "-c", set_by_script + LOAD_AS_NCCL),
    ):
        assert loaded.startswith("Taketurns ")
        assert "/site-packages/taketurns/lib/libnccl-net-taketurns.so" in loaded
        assert not re.search(CARRIED, loaded)


def git_url():
    """Of the working tree, so that changes are tested before they are committed."""
    for file in run("git", "-C", ROOT, "ls-files", "-z", "--cached", "--others", "--exclude-standard").split("\0"):
        if (ROOT / file).is_file():
            Path("source", file).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(ROOT / file, Path("source", file))
    for command in ("init", "add .", "-c user.name=test -c user.email=test@example.invalid commit -m test"):
        run("git", "-C", "source", *command.split())
    return f"git+{Path('source').resolve().as_uri()}"


def test_pip_builds_from_the_source_against_the_newest_pybind11():
    packages = ["python", "pip", "pytest", "pybind11>=3.1", "scikit-build-core"]
    run("micromamba", "create", "-q", "-y", "-p", Path("conda").resolve(), "-c", "conda-forge", *packages)
    run("conda/bin/pip", "install", "--no-index", "--no-cache-dir", "--no-build-isolation", git_url())
    assert re.fullmatch(r"[0-9a-f]{64}\n", run("conda/bin/taketurns", "keygen"))
    run(
        "conda/bin/python",
        "-B",
        "-m",
        "pytest",
        "-p",
        "no:cacheprovider",
        ROOT / "tests/system/python/test_wrong_types.py",
    )


def test_pip_installs_a_working_typed_module():
    run(PYTHON, "-m", "venv", "venv")
    run("venv/bin/pip", "install", "--no-index", "--no-cache-dir", "--disable-pip-version-check", newest("*.whl"))
    for example in ROOT.glob("examples/python/*.py"):
        run("venv/bin/python", shutil.copy(example, "."))
    loaded = run("venv/bin/python", "-c", "import taketurns; print(open('/proc/self/maps').read())")
    assert "/site-packages/taketurns/lib/libtaketurns.so" in loaded
    assert not re.search(CARRIED, loaded)
    (package,) = Path("venv/lib").glob("*/site-packages/taketurns")
    assert (package / "py.typed").exists() and (package / "_native.pyi").exists()
