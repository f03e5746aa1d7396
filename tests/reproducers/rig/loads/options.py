"""The options of a run. Importing this starts the script again in namespaces of its own."""

import argparse
import os
import sys
from pathlib import Path

FAULTS = (
    "kill pause cut oneway isolate deaf mute reject unplug loss unruly lag path mtu link-mtu nic nic "
    "disk slow-disk hung-disk bad-disk rekey failover rerun"
)
parser = argparse.ArgumentParser()
parser.add_argument("folder", type=Path)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=float, default=60)
parser.add_argument("--hosts", type=int, default=8)
parser.add_argument("--two-nics", type=float, default=0.6, help="the share of hosts that use both their NICs")
parser.add_argument("--elastic", type=int, default=1, help="groups that shrink and grow")
parser.add_argument("--torch", type=int, default=0, help="DDP jobs that shrink and grow")
parser.add_argument("--nccl", type=int, default=1, help="rings that drive the NCCL plugin's table")
parser.add_argument("--one-address", action="store_true", help="peers are given only a host's first address")
parser.add_argument("--nic-scale", type=float, default=1, help="scales the time for which a NIC is broken")
parser.add_argument("--first", type=float, default=4, help="when the first fault comes")
parser.add_argument(
    "--quick-exit", action="store_true", help="a rank ends with _exit() as soon as its last call has succeeded"
)
parser.add_argument("--descriptors", type=int, default=0, help="each node's limit on open files")
parser.add_argument("--shards", default="1 1 2 3 4")
parser.add_argument("--group-timeout", type=float, default=25)
parser.add_argument("--one-name", action="store_true", help="a job's groups have one name, and differ in generation")
parser.add_argument("--calm", type=float, default=12, help="how long to run after the last fault, beyond the timeouts")
parser.add_argument("--streams", type=int, default=24)
parser.add_argument("--jobs", type=int, default=3)
parser.add_argument("--transfers", type=int, default=2)
parser.add_argument("--bursts", type=int, default=0, help="periodic jobs on host 0's link, which needs no other load")
parser.add_argument("--policy", default="taketurns", help="that of those jobs")
parser.add_argument("--every", type=float, default=1.0, help="the mean time between faults")
parser.add_argument("--longest", type=float, default=13, help="the longest fault")
parser.add_argument("--shortest", type=float, default=0, help="the shortest fault, and time between two")
parser.add_argument("--stream-timeout", type=float, default=6)
parser.add_argument("--silence", type=float, default=6)
parser.add_argument("--lanes", type=int, default=0, help="the default is a mixture")
parser.add_argument("--rests", type=float, default=1, help="scales the senders' idle time")
parser.add_argument("--length", type=int, default=1, help="scales the number of messages in a stream")
parser.add_argument("--unshaped", action="store_true")
parser.add_argument("--profiles", default="tiny mixed mixed large")
parser.add_argument("--group-size", type=int)
parser.add_argument("--largest", type=float, default=20, help="a call has up to 2 to this power of bytes")
parser.add_argument("--calls", default="", help="the kinds of call that groups make; the default is all")
parser.add_argument("--placements", default="", help="the hosts of each job's ranks, such as '001122 0123'")
parser.add_argument("--nic-rates", default="0", help="the NIC rates that the jobs state in turn, in Gbit/s")
parser.add_argument("--subgroups", type=int, default=0, help="further groups on each job's endpoints")
parser.add_argument("--threads", type=int, default=0, help="PyTorch jobs with two threads in one group")
parser.add_argument("--churn", type=int, default=0, help="a member aborts, leaves or is named within so many steps")
parser.add_argument("--named", action="store_true", help="nodes have names that can move, and one NIC")
parser.add_argument("--accepting", type=float, default=0, help="the share of durable streams with accepts_new_peer")
parser.add_argument("--proxies", action="store_true", help="each host passes its TCP through a proxy")
parser.add_argument("--long-path", action="store_true", help="every packet takes 1 ms longer")
parser.add_argument("--mtu", type=int, default=0)
parser.add_argument("--one-host", action="store_true", help="the streams' nodes share a host, and most share memory")
parser.add_argument("--incast", action="store_true", help="all streams go to host 0")
parser.add_argument("--faults", default=FAULTS)
args = parser.parse_args()
if not os.environ.get("INSIDE"):
    os.execvpe(
        "unshare",
        ["unshare", "-rnpf", "--mount-proc", "--kill-child", sys.executable, "-B", *sys.argv],
        {**os.environ, "INSIDE": "1"},
    )
