"""Runs scenarios of scenarios.toml one after another, and checks their records. It exits 1 if a promise was broken."""

import argparse
import shlex
import subprocess
import sys
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
SCENARIOS = tomllib.loads((HERE / "scenarios.toml").read_text())
NO_LOAD = "--streams 0 --jobs 0 --elastic 0 --nccl 0 --transfers 0"

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path, help="each run gets a new folder in this one")
parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), help=f"any of {', '.join(SCENARIOS)}")
parser.add_argument("--seed", default="1")
parser.add_argument("--seconds", default="40")
args = parser.parse_args()

broken = []
for name in args.scenarios:
    print(f"== {name}, seed {args.seed}", flush=True)
    folder = args.folder / f"{name}-{args.seed}"
    options = shlex.split(f"--seed {args.seed} --seconds {args.seconds} {NO_LOAD} {SCENARIOS[name]}")
    if subprocess.run([sys.executable, "-B", HERE / "load.py", folder, *options]).returncode != 0:
        print("cannot be set up: the load did not run to its end")
        sys.exit(2)
    if subprocess.run([sys.executable, "-B", HERE / "check.py", folder]).returncode != 0:
        broken.append(name)
print(f"scenarios with a broken promise: {len(broken)} of {len(args.scenarios)}", *broken)
sys.exit(bool(broken))
