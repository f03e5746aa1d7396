import pickle

import pytest
import taketurns


@pytest.fixture
def ends(tmp_path):
    key = taketurns.Key.generate()
    with (
        taketurns.Endpoint(key, "127.0.0.1:0", state_folder=tmp_path / "here") as here,
        taketurns.Endpoint(pickle.loads(pickle.dumps(key)), "127.0.0.1:0", state_folder=tmp_path / "there") as there,
    ):
        yield here, there
