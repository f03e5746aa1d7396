#!/usr/bin/env -S python3 -B
"""The disk that `--state` names is full, so every stream fails with `storage` and nothing is delivered. `run` exits
0, marks the run complete and trusted, and never names the disk. CONTROL=1 leaves room on it."""

from lib.two_jobs import *

os.mkdir("disk")
prepare = "mount -t tmpfs -o size=1m none disk" + ("" if CONTROL else " && head -c 1048576 /dev/zero > disk/filler")
run = Process(
    [
        "unshare",
        "-m",
        "sh",
        "-c",
        f'{prepare} || exit 99; exec "$@"',
        "sh",
        T,
        "run",
        scenario(3, "300KB", "20Mbit"),
        "--out",
        "out",
        "--state",
        "disk",
    ]
)
if run.wait() in (None, 99):
    cannot("there is no small disk: " + run.err)
failed = sum(read(name).count(b"_failed,") for name in glob.glob("out/logs/*.csv"))
verdict(
    run.code == 0 and failed > 0,
    f"run exited {run.code}; promise 1 is {outcome(run, 1)}; streams that failed: {failed}",
)
