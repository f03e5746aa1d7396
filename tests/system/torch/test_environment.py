"""The user's key, and what else a job takes from its surroundings."""

import os
import re
import warnings
from pathlib import Path

import pytest
import ranks
import taketurns
import taketurns_torch
import torch
import torch.distributed as dist
from taketurns_torch import Options, extension


def move_home(folder):
    os.makedirs(folder, exist_ok=True)
    os.environ["HOME"] = os.environ["XDG_CONFIG_HOME"] = folder


def broadcast_between_homes(folder):
    move_home(f"{folder}/{os.environ['RANK']}")
    dist.init_process_group("taketurns")
    dist.broadcast(secret := torch.tensor(42 * (dist.get_rank() == 0)), 0)
    print(f"read {secret.item()}")


def fail_between_homes(folder):
    try:
        broadcast_between_homes(folder)
    except ValueError as error:
        print(error, flush=True)
        os._exit(0)


def test_a_stranger_cannot_take_the_place_of_a_rank_and_every_rank_says_what_to_copy(tmp_path):
    outputs = ranks.run(fail_between_homes, 3, str(tmp_path))
    assert not any("read 42" in output for output in outputs)
    (source,) = {re.search(r"key files differ.* Copy (\S+) from .*TAKETURNS_KEY_FILE", text)[1] for text in outputs}
    for rank in "12":
        (tmp_path / rank / "taketurns" / "key").write_text(Path(source).read_text())
    assert all("read 42" in output for output in ranks.run(broadcast_between_homes, 3, str(tmp_path)))


def watch_the_store(folder, launch):
    move_home(f"{folder}/home")
    native, keys = extension.load(), set()
    share_endpoint = native.share_endpoint
    native.share_endpoint = lambda key, *more: (keys.add(key), share_endpoint(key, *more))[1]
    dist.init_process_group("taketurns", f"file://{folder}/{launch}", world_size=3, rank=int(os.environ["RANK"]))
    dist.barrier(dist.new_group())
    (key,) = keys
    written = Path(folder, launch).read_bytes()
    assert b'"nonce"' in written
    for secret in (key, taketurns.Key.of_user().to_text()):
        assert secret[:16].encode() not in written and bytes.fromhex(secret[:16]) not in written
    dist.barrier()
    print(f"key {key}")


def test_each_launch_has_a_key_of_its_own_that_the_store_never_holds(tmp_path):
    launches = [ranks.run(watch_the_store, 3, str(tmp_path), launch) for launch in "ab"]
    (first,), (second,) = ({re.search("key (.{64})", output)[1] for output in outputs} for outputs in launches)
    assert len({first, second, (tmp_path / "home/taketurns/key").read_text().strip()}) == 3


def replace_the_key_file(folder, backend):
    rank = int(os.environ["RANK"])
    file = Path(folder, str(rank))
    file.write_text("7" * 64)
    os.environ["TAKETURNS_KEY_FILE"] = str(file)
    dist.init_process_group(backend, f"file://{folder}/first", world_size=2, rank=rank)
    for _ in range(2):
        dist.barrier(dist.new_group(backend="taketurns"))
        file.write_text(f"a{rank}" * 32)
    dist.destroy_process_group()
    with pytest.raises(ValueError, match="key files differ"):
        dist.init_process_group(backend, f"file://{folder}/second", world_size=2, rank=rank)
        dist.new_group(backend="taketurns")


@pytest.mark.parametrize("backend", ["taketurns", "gloo"])
def test_a_key_lasts_as_long_as_the_default_group(tmp_path, backend):
    ranks.run(replace_the_key_file, 2, str(tmp_path), backend, GLOO_SOCKET_IFNAME="lo")


def pass_the_options_of_another_backend():
    with pytest.raises(TypeError, match="not dict"):
        taketurns_torch._create(None, {"policy": "fair"})
    dist.init_process_group("cpu:taketurns,cuda:gloo", pg_options=dist.ProcessGroupGloo._Options())
    dist.all_reduce(total := torch.ones(1), group=dist.new_group(pg_options=dist.ProcessGroupGloo._Options()))
    assert total == 2


def test_another_backend_s_options_are_left_to_it():
    ranks.run(pass_the_options_of_another_backend, 2, GLOO_SOCKET_IFNAME="lo")


def join_quietly():
    warnings.simplefilter("ignore")
    dist.init_process_group("taketurns")
    dist.new_group()
    print(f"{taketurns_torch.statistics()['lanes']} lanes")


def test_only_a_misspelt_variable_is_named():
    real = {f"TAKETURNS_{name.upper()}": "" for name in Options().texts()}
    (output,) = ranks.run(join_quietly, 1, TAKETURNS_KEYFILE="key", **real)
    assert re.findall(r"TAKETURNS_\w+", output) == ["TAKETURNS_KEYFILE", "TAKETURNS_KEY_FILE"]


def test_ranks_that_slurm_started_divide_the_cores():
    (output,) = ranks.run(join_quietly, 1, SLURM_STEP_TASKS_PER_NODE="1(x2),999", SLURM_NODEID="2")
    assert "1 lanes" in output
