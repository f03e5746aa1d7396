"""The wheel and the plugin's single file on the oldest system that they claim: glibc 2.28 and GCC 7's C++ runtime."""

import os
import re
import shutil
import socket
import subprocess
import zipfile
from pathlib import Path

import pytest
from built import BUILD, LOAD_AS_NCCL, ROOT, newest, run

TOOLCHAIN = Path(os.environ.get("WHEEL_TOOLCHAIN", BUILD / "wheel-toolchain")).resolve()
GLIBC = TOOLCHAIN / "compiler/x86_64-conda-linux-gnu/sysroot/lib64"
RUNTIME = TOOLCHAIN / "runtime/lib"
OLD_SYSTEM = [
    *("env", "LD_BIND_NOW=1", GLIBC / "ld-linux-x86-64.so.2", "--inhibit-cache"),
    *("--library-path", f"{GLIBC}:{RUNTIME}"),
]
# The runtime is preloaded, since conda's Python would find a newer one on its own run path.
PRELOAD = f"import ctypes; [ctypes.CDLL('{RUNTIME}/' + name) for name in ('libgcc_s.so.1', 'libstdc++.so.6')]\n"
# What the rules of manylinux_2_28 allow.
NEWEST_VERSIONS = {"GLIBC": (2, 28), "GLIBCXX": (3, 4, 24), "CXXABI": (1, 3, 11), "GCC": (7, 0, 0)}
SYSTEM_LIBRARIES = {"libc", "libm", "libdl", "librt", "libpthread", "libgcc_s", "libstdc++", "ld-linux-x86-64"}


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    """Holds the wheel, in a Python that can run under the old loader. Debian's cannot."""
    folder = tmp_path_factory.mktemp("old") / "conda"
    version = re.search(r"-cp3(\d+)-", newest("*.whl").name)[1]
    run("micromamba", "create", "-q", "-y", "-p", folder, "-c", "conda-forge", f"python=3.{version}", "pip")
    run(folder / "bin/pip", "install", "--no-index", "--no-cache-dir", newest("*.whl"))
    (folder / f"lib/python3.{version}/site-packages/old_runtime.pth").write_text(PRELOAD)
    return folder


@pytest.fixture
def python(environment):
    return [*OLD_SYSTEM, environment / "bin/python"]


@pytest.fixture
def program(environment):
    return [*OLD_SYSTEM, next(environment.glob("lib/*/site-packages/taketurns/lib/taketurns"))]


@pytest.fixture(scope="module")
def binaries(tmp_path_factory):
    folder = tmp_path_factory.mktemp("wheel")
    with zipfile.ZipFile(newest("*.whl")) as wheel:
        wheel.extractall(folder)
    files = (file for file in (folder / "taketurns").rglob("*") if file.is_file())
    found = [file for file in files if file.read_bytes().startswith(b"\x7fELF")]
    assert len(found) >= 4
    return found


def assert_has_only_old_libraries(maps):
    libraries = set(re.findall(r"/\S+\.so\S*$", maps, re.M))
    assert not {name for name in libraries if name.startswith(("/usr/", "/lib"))}
    assert {Path(name).name for name in libraries if re.search(r"/lib(c[-.]|stdc)", name)} == {
        "libc-2.28.so",
        "libstdc++.so.6.0.24",
    }


def test_the_wheel_keeps_the_rules_of_its_tag(binaries):
    assert newest("*.whl").name.endswith("-manylinux_2_28_x86_64.whl")
    for binary in binaries:
        text = run("readelf", "-dVW", binary)
        assert set(re.findall(r"NEEDED.*\[([^.]*)", text)) <= SYSTEM_LIBRARIES | {"libtaketurns"}, binary
        assert set(re.findall(r"R(?:UN)?PATH.*\[(.*)\]", text)) <= {"$ORIGIN", "$ORIGIN/lib"}, binary
        for kind, version in re.findall(r"Name: ([A-Z]+)_([\d.]+)", text):
            assert tuple(map(int, version.split("."))) <= NEWEST_VERSIONS[kind], binary


def test_no_carried_library_can_clash_with_another_copy(binaries):
    for library in (binary for binary in binaries if ".so" in binary.name):
        assert not re.findall(r" _?(?:gcry|gpg|mbedtls|lzma|ZN3fmt)\w*", run("nm", "-D", library)), library
        exported = run("nm", "-DC", "--defined-only", library)
        # The others are weak copies of templates, of which any will do.
        assert not re.findall(r" [TDBR] (?!.*taketurns|ncclNetPlugin|PyInit).*", exported), library


def test_the_state_of_the_cxx_runtime_stays_in_the_system_s_library():
    """A second copy of it would miscount the exceptions in flight, or have other locales and error categories."""
    state = r"__cxa_get_globals|__cxa_throw|_Unwind_Resume|std::locale::_S_global|std::_V2::\w+_category\(\)"
    state += r"|.*_(?:terminate|unexpected|new)_handler"
    unstripped = [file for file in BUILD.glob("wheel-portable-*/**/*.so") if "torch" not in file.parent.name]
    assert unstripped
    for library in unstripped:
        assert not re.findall(f" [a-zA-TV-Z] ({state})$", run("nm", "-C", library), re.M), library


def test_the_module_runs_the_examples(python):
    assert_has_only_old_libraries(run(*python, "-c", "import taketurns; print(open('/proc/self/maps').read())"))
    for example in ROOT.glob("examples/python/*.py"):
        run(*python, shutil.copy(example, "."))


def test_an_error_crosses_from_the_library_into_python(python):
    script = "import taketurns\ntry: taketurns.Key.of_user()\nexcept taketurns.Error as error: print(error)"
    assert "absent.key" in run(*python, "-c", script, TAKETURNS_KEY_FILE="absent.key")


def test_the_plugin_is_one_file(python):
    plugin = Path(shutil.copy(BUILD / "plugins/libnccl-net-taketurns.so", ".")).resolve()
    script = f"import ctypes, os; ctypes.CDLL('{plugin}'); os.environ['NCCL_NET_PLUGIN'] = 'taketurns'" + LOAD_AS_NCCL
    loaded = run(*python, "-c", script)
    assert loaded.startswith("Taketurns ") and "site-packages/taketurns" not in loaded
    assert_has_only_old_libraries(loaded)


def free_address():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


@pytest.fixture
def key(program, monkeypatch):
    monkeypatch.setenv("TAKETURNS_KEY", run(*program, "keygen"))


def test_the_program_sends_a_file_to_debian_s_build(program, key):
    Path("source").write_bytes(os.urandom(3_000_000))
    address = free_address()
    receive = [BUILD / "taketurns", "recv", "--listen", address, "--name", "n", "--state", "r", "--out", "copy"]
    with subprocess.Popen(receive) as receiver:
        run(*program, "send", "--to", address, "--name", "n", "--state", "s", "source")
    assert receiver.returncode == 0 and Path("copy").read_bytes() == Path("source").read_bytes()


def test_the_doctor_examines_the_console_command(program, environment, key):
    address = free_address()
    with subprocess.Popen([environment / "bin/taketurns", "doctor", "--listen", address]):
        report = subprocess.run([*program, "doctor", "--to", address, "--no-load", "--json"], capture_output=True)
    assert b'"findings"' in report.stdout, report.stderr


def test_the_trial_plays_against_the_console_command(program, environment, key):
    trial = f"trial --hosts 127.0.0.1,127.0.0.1 --port {free_address().split(':')[1]} --size 1MB --compute 20ms".split()
    trial += ["--rounds", "1", "--duration", "3s"]
    with subprocess.Popen([environment / "bin/taketurns", *trial, "--rank", "0"]):
        report = subprocess.run([*program, *trial, "--rank", "1"], capture_output=True)
    assert b"Every sum was right" in report.stdout, report.stderr


def test_the_notices_go_with_the_wheel_and_the_plugin():
    with zipfile.ZipFile(newest("*.whl")) as wheel:
        notices = wheel.read("taketurns/lib/NOTICES").decode()
    assert notices == (BUILD / "plugins/NOTICES").read_text()
    for needed in ("package libgcrypt20=", "package libgpg-error=", "GNU LESSER GENERAL PUBLIC LICENSE", "To relink"):
        assert needed in notices
