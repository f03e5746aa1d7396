"""A small scenario, and the hosts of a run on one machine."""

from pathlib import Path

from lib.rig import PROGRAM, Process, cannot


def scenario(seconds, racks=4):
    """A ring of racks, with a job from each to the next. So every host of a run gets some workers."""
    text = f"""seed = 1
duration = "{seconds}s"
[fabric]
nic = "40Mbit"
buffer = "40ms"
leaf_spine = {{ racks = {racks}, spines = 1, uplink = "40Mbit" }}
"""
    for rack in range(racks):
        text += f"""[[job]]
name = "job{rack}"
workers = ["rack{rack}", "rack{(rack + 1) % racks}"]
pattern = "pairs"
compute = "200ms"
burst = "300KB"
"""
    return text


def lone_job(seconds, burst="300KB", compute="200ms", fabric=""):
    """One flow over three links. `fabric` is more keys of that table."""
    return f"""duration = "{seconds}s"
[fabric]
nic = "40Mbit"
buffer = "40ms"
links = [{{ between = ["left", "right"], rate = "40Mbit" }}]
{fabric}
[[job]]
name = "job"
workers = ["left", "right"]
pattern = "pairs"
compute = "{compute}"
burst = "{burst}"
"""


def cut(at, length, link=("left", "right")):
    return f'[[event]]\nat = "{at}"\nfor = "{length}"\ndo = "cut"\nlink = {list(link)}\n'


def verdict(audit, promise):
    """What an audit said of the promise with that number, up to its first breach or note."""
    lines = audit.out.partition(f"\n{promise}. ")[2].partition(f"\n{promise + 1}. ")[0].splitlines()
    return " ".join(" ".join(lines[:2]).split()) or cannot(f"no verdict: {audit.err}")


def start_host(index, count, file="scenario.toml", out=None):
    Path("hosts.new").write_text("".join(f"127.0.0.{host + 2}\n" for host in range(count)))
    Path("hosts.new").rename("hosts")  # An earlier host may be reading it.
    place = ["--hosts", "hosts", "--host-index", index, "--listen", f"127.0.0.{index + 2}", "--wait", "8s"]
    return Process(PROGRAM, "run", file, *place, "--out", out or f"host{index}")


def logged_bursts(folder):
    logs = [log.read_text() for log in Path(folder).glob("logs/*.csv")]
    return sum(log.count(",sent,") + log.count(",held,") for log in logs)
