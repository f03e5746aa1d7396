#!/bin/bash
# A durable stream goes to the name "worker-a". Two workers of the job restart and swap addresses, as pods do, and the
# name is updated before they are back. The stream must resume, at the latest when the sender opens it again after a
# failure. The other worker has the job's key, but no stream of that name. CONTROL=1 leaves the old address empty.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
import taketurns as tt
from fabric import Host, Router, sh
from procs import *

def worker(key, name):
    endpoint = tt.Endpoint(tt.Key.from_text(key), "0.0.0.0:7000", state_folder=name)
    stream = endpoint.open_receiver(f"for {name}", durable=True, no_rivals=True, timeout=100, at_least_once=True)
    while True:
        stream.commit(stream.receive().end)

def sender(key):
    endpoint = tt.Endpoint(tt.Key.from_text(key), state_folder="sender")
    while True:
        with endpoint.open_sender("worker-a:7000", "for worker-a", durable=True, no_rivals=True, timeout=6) as stream:
            try:
                while True:
                    stream.send(b"step")
                    stream.flush()
                    say("acknowledged")
                    hear()
            except tt.Error as error:
                say("error", str(error))

def name(host):
    with open("hosts", "w") as hosts:
        hosts.write(f"{host.address} worker-a\n")

dispatch(globals())
Router()
own, first, second, key = Host(1), Host(2), Host(3), tt.Key.generate().to_text()
name(first)
sh("mount --bind hosts /etc/hosts")
workers = [Child(worker, key, "worker-a", host=first), Child(worker, key, "worker-b", host=second)]
stream = Child(sender, key, host=own)
stream.expect("acknowledged")
for each in workers:
    each.kill()
name(second)
Child(worker, key, "worker-a", host=second)
if not CONTROL:
    Child(worker, key, "worker-b", host=first)
stream.tell()
began, failures = time.monotonic(), 0
while failures < 3 and (result := stream.hear()) != ["acknowledged"]:
    print(f"after {time.monotonic() - began:.1f} s: {result}")
    failures += 1
verdict(failures, f"openings of the stream that failed, of at most 3: {failures}")
PY
