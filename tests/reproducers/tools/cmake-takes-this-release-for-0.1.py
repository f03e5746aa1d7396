#!/usr/bin/env -S python3 -B
"""A project that asks CMake for release 0.1 is given this one, whose ABI differs. CONTROL=1 asks for 1.0."""

import shutil
from pathlib import Path

from lib.rig import CONTROL, PROGRAM, Process, play


def script():
    wanted = "1.0" if CONTROL else "0.1"
    Path("package").mkdir()
    # Only the version file decides, so the build need not be installed.
    shutil.copy(PROGRAM.parent / "packaging/taketurns-config-version.cmake", "package")
    Path("package/taketurns-config.cmake").touch()
    Path("CMakeLists.txt").write_text(f"""cmake_minimum_required(VERSION 3.20)
project(user NONE)
find_package(taketurns {wanted} QUIET PATHS ${{CMAKE_SOURCE_DIR}}/package NO_DEFAULT_PATH)
file(WRITE ${{CMAKE_SOURCE_DIR}}/found "${{taketurns_VERSION}}")
""")
    Process("cmake", "-S", ".", "-B", "build").wait()
    found = Path("found").read_text()
    return bool(found), f"find_package(taketurns {wanted}) found: {found or 'nothing'}"


play(script)
