"""Checks a record of load.py against the promises. It exits 1 if one was broken. See README.md."""

import json
import sys

from checks import bursts, changes, files, forgeries, groups, nccl, progress, streams
from checks.record import args, broken, totals

forgeries.plant(args.plant)
for part in (streams, groups, changes, nccl, progress, files, bursts):
    part.check()

print("; ".join(f"{name} {count:,}" for name, count in sorted(totals.items())))
(args.folder / "totals.json").write_text(json.dumps(totals)) if not args.plant else None
for what, cases in sorted(broken.items()):
    print(f"{len(cases)} x {what}", *cases[: args.show], sep="\n    ")
print(f"kinds of broken promise: {len(broken)}")
sys.exit(bool(broken))
