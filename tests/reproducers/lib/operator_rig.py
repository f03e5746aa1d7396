"""What the scripts about the operator's tools share. Importing it isolates the script."""

import json
import os
import re
import urllib.parse
import urllib.request
from pathlib import Path

from lib.commands import *

# These name programs and are no settings, so the product must not warn of them.
RELEASES = {name: os.environ.pop(f"RELEASE_{name.replace('.', '_')}", None) for name in ("0.1", "0.2", "0.3")}

PRELUDE = """
import os, signal, sys, threading, time
from array import array
import taketurns
rank, size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
control = os.environ.get("CONTROL", "") not in ("", "0")
members = os.environ["MEMBERS"].split()
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
group = taketurns.Group(endpoint, rank, members)
data = array("f", [0]) * 10_000
def note(name, text=""):
    with open(f"{name}.{rank}.new", "w") as file:
        file.write(str(text))
    os.rename(f"{name}.{rank}.new", name)
"""


def python():
    return os.environ.get("TORCH_PYTHON") or cannot("set TORCH_PYTHON to a Python with PyTorch and the wheel")


def release(name):
    return RELEASES[name] or cannot(f"set RELEASE_{name.replace('.', '_')} to the program of release {name}")


def start_job(text, size, port=7000, prelude=PRELUDE, first_env=None, **env):
    """Starts the ranks of a Python job, which write their status files to the folder `status`."""
    members = " ".join(f"127.0.0.1:{port + rank}" for rank in range(size))
    env = {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "job", "WORLD_SIZE": str(size), "MEMBERS": members, **env}
    own = [{"RANK": str(rank), **(first_env if first_env and rank == 0 else {})} for rank in range(size)]
    return [Process([python(), "-c", prelude + text], {**env, **each}) for each in own]


def status_jobs(folder="status"):
    done = taketurns("status", folder, "--json")
    return json.loads(done.out)["jobs"] if done.code == 0 else cannot(f"status failed: {done.err}")


def summary(job):
    """Such as `hung, stuck [2]`."""
    findings = [f"{one['kind']} {[rank['rank'] for rank in one['ranks']]}" for one in job["findings"]]
    return ", ".join([job["state"], *findings])


def start_prometheus():
    """Serves the folder `status` as docs/status.md says, with the project's own rules."""
    exporter = shutil.which("prometheus-node-exporter") or shutil.which("node_exporter")
    if not exporter or not shutil.which("prometheus"):
        cannot("this needs Prometheus and node_exporter")
    rules = Path(T).parents[1] / "monitoring/alerts.yml"
    write(
        "prometheus.yml",
        f"global: {{scrape_interval: 1s, evaluation_interval: 1s}}\nrule_files: ['{rules}']\n"
        "scrape_configs: [{job_name: node, static_configs: [{targets: ['127.0.0.1:9100']}]}]\n",
    )
    os.makedirs("status", exist_ok=True)
    collector = ["--collector.disable-defaults", "--collector.textfile", "--collector.textfile.directory=status"]
    Process([exporter, "--web.listen-address=127.0.0.1:9100", *collector])
    Process(
        [
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=series",
            "--web.listen-address=127.0.0.1:9090",
        ]
    )


def query(expression):
    """Returns the labels of each series."""
    address = "http://127.0.0.1:9090/api/v1/query?query=" + urllib.parse.quote(expression)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(address, timeout=10) as answer:
        return [series["metric"] for series in json.load(answer)["data"]["result"]]


def firing_alerts():
    if not query("taketurns_rank_running"):
        cannot("Prometheus has no series of the job")
    return query('ALERTS{alertstate="firing"}')


def start_python(program, text, *arguments):
    """Runs Python with the module in the build folder of `program`."""
    build = Path(program).parent
    found = re.search(r"^_Python_EXECUTABLE:INTERNAL=(.*)", (build / "CMakeCache.txt").read_text(), re.MULTILINE)
    if not found:
        cannot(f"{build} has no Python module")
    return Process([found[1], "-c", text, *arguments], {"PYTHONPATH": str(build / "python")})


def make_hosts(count, net=0):
    """Joins hosts by a bridge. Returns the command that enters each one, whose interface is eth0."""
    sh(f"ip link add switch{net} type bridge && ip link set switch{net} up")
    for host in range(count):
        name = f"host{net}-{host}"
        sh(f"ip netns add {name} && ip link add {name} type veth peer name eth0 netns {name}")
        sh(f"ip link set {name} master switch{net} up && ip -n {name} address add 10.0.{net}.{host + 1}/24 dev eth0")
        sh(f"ip -n {name} link set eth0 up && ip -n {name} link set lo up")
    return [f"ip netns exec host{net}-{host}" for host in range(count)]


def shape(host, rate):
    sh(f"{host} tc qdisc replace dev eth0 root tbf rate {rate} burst 32k latency 20ms")


def start_job_on(hosts, text, net=0, **env):
    """As start_job(), with one rank on each host."""
    members = " ".join(f"10.0.{net}.{rank + 1}:7000" for rank in range(len(hosts)))
    env = {
        "TAKETURNS_STATUS_DIR": "status",
        "TAKETURNS_JOB": "job",
        "WORLD_SIZE": str(len(hosts)),
        "MEMBERS": members,
        **env,
    }
    command = [python(), "-c", PRELUDE + text]
    return [Process([*host.split(), *command], {**env, "RANK": str(rank)}) for rank, host in enumerate(hosts)]
