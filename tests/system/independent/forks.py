"""Forked children exit, close their parent's endpoint or try to use it, while its streams are busy."""

import itertools
import time

from relay import Relay
from rig import Rig, free_address, wait_for
from streams import ENDS, Pair


def check(rig: Rig) -> None:
    for kind in itertools.cycle(["ephemeral", "cursor"]):
        if not rig.running():
            return
        with Relay(free_address(), rig.seed, harm=0.002) as relay:
            pair = Pair(rig, relay, kind, 3, 2 << 20, pause=0.002, script="fork_client.py")
            time.sleep(4)
            for end in ENDS:
                before = len(pair.log(end, "child"))
                going = wait_for(lambda e=end, b=before, p=pair: len(p.log(e, "child")) > b, 10)  # type: ignore[misc]
                rig.expect(going, f"a child of {end} hangs")
                for child in pair.log(end, "child"):
                    rig.expect(child["code"] == 0, f"a child of {end} gave {child}")
                    rig.counts[f"children that {child['how']}"] += 1
                rig.expect(not pair.log(end, "failed"), f"a stream of {end} failed")
            rig.expect(pair.moves(10), "no data")
            pair.judge(complete=False)
