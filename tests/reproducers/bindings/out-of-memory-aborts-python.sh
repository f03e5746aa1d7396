#!/bin/bash
# A Python receiver is at its memory limit when a sender connects. The endpoint's thread throws its first exception. In a
# library that was loaded with dlopen(), that needs memory for the thread's own variables, so the C library ends the process.
# The promise is an error on every stream, and a process that lives.
# CONTROL=1 lifts the limit before the sender connects.
. "$(dirname "$0")/../lib/probe.sh"
PY=${TORCH_PYTHON:?set it to a Python with the wheel}
cat > worker.py <<'PY'
import ctypes, os, resource, sys, time, taketurns
key = taketurns.Key.from_text("7" * 64)
if sys.argv[1] == "sender":
    time.sleep(1.5)
    endpoint = taketurns.Endpoint(key); sender = endpoint.open_sender("127.0.0.1:7000", "data")
    sender.send(b"x"); time.sleep(20)
endpoint = taketurns.Endpoint(key, listen="127.0.0.1:7000"); receiver = endpoint.open_receiver("data")
time.sleep(0.2)
malloc = ctypes.CDLL(None).malloc; malloc.restype, malloc.argtypes = ctypes.c_void_p, [ctypes.c_size_t]
unlimited, size = (resource.RLIM_INFINITY,) * 2, 1 << 20
mapped = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (mapped + (8 << 20), resource.RLIM_INFINITY))
if os.environ.get("CONTROL") == "1": size = 0; resource.setrlimit(resource.RLIMIT_AS, unlimited)
while size > 0:
    while malloc(size): pass
    size = size // 2 if size > 1024 else size - 8
time.sleep(3)
resource.setrlimit(resource.RLIMIT_AS, unlimited)
try: print("received", bytes(receiver.receive(timeout=3).data))
except (taketurns.Error, MemoryError) as error: print("raised", repr(error))
PY
"$PY" worker.py sender 2> /dev/null &
"$PY" worker.py receiver 2>&1; code=$?
echo "the receiver exited $code"
[ $code = 0 ]
