"""The user's key and misspelt variables, through each interface."""

import ctypes
import os
import subprocess
import sys
from pathlib import Path

import pytest
import taketurns

PROGRAM = Path(os.environ["TAKETURNS_PROGRAM"])


def test_python_and_c_find_and_derive_the_same_keys(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    key = taketurns.Key.of_user()
    assert key.to_text() == (tmp_path / "taketurns/key").read_text().strip()
    library = ctypes.CDLL(taketurns._native.__file__)
    found, derived = ctypes.create_string_buffer(32), ctypes.create_string_buffer(32)
    assert library.taketurns_key_of_user(found) == library.taketurns_key_derive(found, b"job", derived) == 0
    assert (found.raw.hex(), derived.raw.hex()) == (key.to_text(), key.derive("job").to_text())
    assert library.taketurns_key_derive(None, b"job", derived) != 0
    assert library.taketurns_key_derive(found, None, derived) != 0
    monkeypatch.setenv("TAKETURNS_KEY", "password")
    assert library.taketurns_key_of_user(found) != 0
    with pytest.raises(taketurns.Error, match="TAKETURNS_KEY: a key is 64"):
        taketurns.Key.of_user()


def test_a_lonely_doctor_says_which_key_to_copy(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    command = [PROGRAM, "doctor", "--to", "127.0.0.1:24099", "--timeout", "100ms"]
    assert f"Copy {tmp_path}/taketurns/key" in subprocess.run(command, capture_output=True, text=True).stderr


OPEN_ENDPOINTS = "from taketurns import *; [Endpoint(Key.generate(), '127.0.0.1:0') for _ in range(2)]"


@pytest.mark.parametrize("command", [[PROGRAM, "keygen"], [sys.executable, "-c", OPEN_ENDPOINTS]])
def test_a_misspelt_variable_is_named_once(command, monkeypatch):
    monkeypatch.setenv("TAKETURNS_KEYFILE", "key")
    (line,) = subprocess.run(command, capture_output=True, text=True, check=True).stderr.splitlines()
    assert "TAKETURNS_KEYFILE" in line and line.endswith("TAKETURNS_KEY_FILE")
