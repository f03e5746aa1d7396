#!/bin/bash
# A communicator that is split or shrunk with shared resources keeps its parent's proxy. NCCL 2.28.3 finalizes the
# parent's context with the parent, and that proxy goes on passing it to the plugin. A rank makes those calls under the
# two-class plugin, and should not crash. The control keeps the parent.
. "$(dirname "$0")/../lib/two_classes.sh"
cat > job.py <<'J'
import two_classes
from check import *
from proxy import Communicator, NetError, c_void_p, call, ctypes, table
table["set_attributes"] = (c_void_p * 22).in_dll(two_classes.library, "ncclNetPlugin_v11")[21]

def connect(name):
    listener = parent.listen(name)
    if table["set_attributes"]: call("set_attributes", *parent.context, ctypes.create_string_buffer(64))
    return parent.connect(name), parent.accept(listener)

parent, child = Communicator(), Communicator()
ring = connect("ring")
tell("ready")
if not CONTROL: call("finalize", *parent.context)
try: connect("tree")
except NetError as error: print(error)
J
{ timeout 20 "$PY" job.py; } 2> /dev/null
status=$?
[ -e note-ready ] || exit 2
echo "the rank ended with status $status"
exit $((status != 0))
