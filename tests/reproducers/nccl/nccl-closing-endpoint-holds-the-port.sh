#!/bin/bash
# A rank has one port, which suffices. One thread closes its last connection, which lingers for its sender, while
# another communicator's thread listens. That should succeed. The control listens once the close has returned.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
cat > job.py <<'J'
import threading
from proxy import *
from check import *
communicator = Communicator()
if os.environ["RANK"] == "1":
    sender = communicator.connect("handle"); finish(sender.send(sender.register(100))); hear("over"); os._exit(0)
receiver = communicator.accept(communicator.listen("handle")); finish(receiver.receive(receiver.register(100)))
(closing := threading.Thread(target=receiver.close)).start()
closing.join(None if CONTROL else 0.3)
try: Communicator().listen("second"); verdict(False, "the second communicator listens")
except NetError as error: verdict(True, str(error))
closing.join(); tell("over")
J
TAKETURNS_PORTS=20000-20000 LOCAL_WORLD_SIZE=1 host_ranks
conclude
