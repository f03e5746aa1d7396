#!/usr/bin/env -S python3 -B
"""U4. TaketurnsRankHung and TaketurnsStraggler rest on series that only groups fill, so neither can fire under the NCCL
plugin, although `status` names the stuck rank. CONTROL=1 freezes the rank, which fires TaketurnsPeerSilent."""

import pathlib
import sys
import urllib.request
from pathlib import Path

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.nccl_ring import *

exporter = shutil.which("prometheus-node-exporter") or shutil.which("node_exporter")
if not exporter or not shutil.which("prometheus"):
    cannot("this needs Prometheus and node_exporter")
rules = Path(T).parents[1] / "monitoring/alerts.yml"
write(
    "prometheus.yml",
    f"global: {{scrape_interval: 1s, evaluation_interval: 1s}}\nrule_files: ['{rules}']\n"
    "scrape_configs: [{job_name: node, static_configs: [{targets: ['127.0.0.1:9100']}]}]\n",
)
os.mkdir("status")
collector = ["--collector.disable-defaults", "--collector.textfile", "--collector.textfile.directory=status"]
Process([exporter, "--web.listen-address=127.0.0.1:9100", *collector])
Process(
    ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=series", "--web.listen-address=127.0.0.1:9090"]
)
start_ring(fault=f"os.kill(os.getpid(), {int(signal.SIGSTOP)})" if CONTROL else "time.sleep(1000)")
time.sleep(35)
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
alerts = json.load(opener.open("http://127.0.0.1:9090/api/v1/alerts", timeout=10))["data"]["alerts"]
firing = sorted({alert["labels"]["alertname"] for alert in alerts if alert["state"] == "firing"})
verdict(not firing, f"after 35 s, status calls the job {job_status()[0]['state']}, and the firing alerts are {firing}")
