"""A C program that ends without freeing its endpoint must keep its own exit code, though its peer is dead."""

import subprocess
from pathlib import Path

from rig import Rig, free_address, wait_for

HERE = Path(__file__).resolve().parent


def check(rig: Rig) -> None:
    client, build = rig.folder / "exit_client", rig.program.parent
    linking = [f"-L{build}", f"-Wl,-rpath,{build}", "-ltaketurns"]
    subprocess.check_call(["cc", f"-I{HERE.parents[2]}/include", HERE / "exit_client.c", "-o", client, *linking])
    children = [rig.start([client, rig.key, free_address()], rig.folder / f"{number}.log") for number in range(10)]
    wait_for(lambda: all(child.poll() is not None for child in children), 20)
    codes = [child.returncode for child in children]
    rig.expect(set(codes) == {0}, f"exits with an open endpoint gave {codes}")
    rig.counts["exits"] += len(children)
