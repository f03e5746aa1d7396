#!/bin/bash
# With default settings, another user's process that has only a copy of a listener's handle connects first. Its bytes
# must not be delivered as the rank's.
# The control gives the job a key file, and the outsider another.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
"$TAKETURNS" keygen > key0 && "$TAKETURNS" keygen > key1 || exit 2
cat > job.py <<'J'
from proxy import *
from check import *
if CONTROL: os.environ["TAKETURNS_KEY_FILE"] = "key" + os.environ["RANK"]
if os.environ["RANK"] == "1":
    os.environ.update(dict.fromkeys(["HOME", "XDG_CONFIG_HOME"], os.path.abspath("outsider")))
    try:
        sender = Communicator().connect("handle", limit=4); buffer = sender.register(8); buffer.raw = b"outsider"
        finish(sender.send(buffer), 4)
    except (NetError, TimeoutError): pass
    os._exit(0)
try:
    communicator = Communicator(); receiver = communicator.accept(communicator.listen("handle"), limit=5)
    buffer = receiver.register(8); finish(receiver.receive(buffer), 4)
    verdict(True, f"the rank was handed {buffer.raw} from a process that had only read the handle")
except (NetError, TimeoutError) as error:
    verdict(False, f"the outsider was not accepted: {error}")
    if not was_told("handle"): tell("handle")
J
host_ranks
conclude
