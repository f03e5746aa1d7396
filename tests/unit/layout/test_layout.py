"""What the shared library exports, and which layer may include which."""

import os
import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[3]
BUILD = Path(os.environ["TAKETURNS_PROGRAM"]).parent
HEADERS = re.sub("//.*", "", "".join(path.read_text() for path in (ROOT / "include/taketurns").glob("*.h")))
DEFINED = set(re.findall(r"(?:class|struct) (\w+)(?: :[^;{]*)? \{", HEADERS))


def symbols(*arguments, kinds):
    listing = subprocess.check_output(["nm", "--demangle", "--defined-only", *arguments], text=True)
    return {name for kind, name in re.findall(r"^\w+ (\w) (.*)", listing, re.MULTILINE) if kind in kinds}


def is_public(symbol):
    """A C function, or a function or a class's member that the headers declare, with arguments of their types."""
    symbol = re.sub(r"\[abi:\w+\]|^[a-z ]+ for ", "", symbol)
    name, _, arguments = symbol.partition("(")
    if name.startswith("taketurns_"):
        return re.search(rf"\b{name}\(", HEADERS) is not None
    if not name.startswith("taketurns::"):
        return False
    if not all(re.search(rf"(class|struct) {kind}\b", HEADERS) for kind in re.findall(r"taketurns::(\w+)", arguments)):
        return False
    *scopes, last = name.split("::")[1:]
    if scopes:
        return set(scopes) <= DEFINED
    return last in DEFINED or re.search(rf"^\w.* {re.escape(last)}\(", HEADERS, re.MULTILINE) is not None


def test_the_library_exports_all_of_its_public_interface_and_nothing_else():
    exported = symbols("--dynamic", BUILD / "libtaketurns.so", kinds="BDRTVWu")
    assert [symbol for symbol in exported if not is_public(symbol)] == []
    archives = [*BUILD.glob("src/*/*.a"), *BUILD.glob("bindings/c/*.a")]
    assert {symbol for symbol in symbols(*archives, kinds="T") if is_public(symbol)} - exported == set()
    assert {"taketurns_endpoint_free", "typeinfo for taketurns::Error", "taketurns::Endpoint::close()"} <= exported


@pytest.mark.parametrize(
    ("header", "is_allowed"),
    [('"base/text.h"', True), ("<fmt/core.h>", True), ('"sim/host.h"', False), ('"../os/poller.h"', False)],
)
def test_an_include_from_a_higher_layer_is_refused(tmp_path, header, is_allowed):
    (tmp_path / "law.cpp").write_text(f"#include {header}\n")
    options = [f"-Droot={ROOT}", f"-Dfolder={tmp_path}", "-Dallowed=base;control"]
    result = subprocess.run(["cmake", *options, "-P", ROOT / "cmake/check-includes.cmake"], capture_output=True)
    assert (result.returncode == 0) == is_allowed


def test_no_wait_is_timed_by_the_wall_clock():
    """See base/steady_condition.h. The variant for any lock may stay in a file that times no wait."""
    sources = [
        path for folder in ("src", "bindings") for kind in ("h", "cpp") for path in ROOT.glob(f"{folder}/**/*.{kind}")
    ]
    standard = re.compile(r"std::condition_variable\b|std::condition_variable_any.*\.wait_(for|until)\(", re.DOTALL)
    assert [path for path in sources if standard.search(path.read_text())] == []
