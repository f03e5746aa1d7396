#!/usr/bin/env -S python3 -B
"""The folder that `compare --out` names holds a file of the user's, called estimate.json. `compare` removes it without
a word, although the lab refuses to replace any other file that it did not write. CONTROL=1 gives the file another
name."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.lab import lone_job
from lib.operator_rig import *

name, text = "costs.json" if CONTROL else "estimate.json", '{"gpus": 512, "price": 1200000}\n'
write(name, text)
write("job.toml", lone_job(5))
code = taketurns("compare", "job.toml", "--out", ".", "--seeds", "1").code
is_kept = os.path.exists(name) and read(name) == text.encode()
verdict(not is_kept, f"compare exited {code}, and the user's {name} is {'kept' if is_kept else 'gone'}")
