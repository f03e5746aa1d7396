#!/bin/bash
# The attempts_folder is on a FUSE file system that remembers for 15 s that a name is missing, as mounts of object stores
# can. A pair is replaced while it still runs. It looks only for the name of the next attempt, and so goes on delivering
# and acknowledging after its successors have. CONTROL=1 has a mount that remembers nothing.
exec "$(dirname "$0")/../lib/programs" <<'PY'
from remote_view import RemoteView
os.mkdir("shared")
RemoteView("mount", "shared", missing_for=0 if CONTROL else 15)

def start(sending, receiving, prefix, folder):
    stated = f"durable=True, attempts_folder='{folder}', receiver_name='rank-0', resume_from=tt.Cursor()"
    target, source = Program(receiving, prefix + "-r"), Program(sending, prefix + "-s")
    target.start(f"drain(endpoint.open_receiver('steps', {stated}), got)")
    source(f"sender = endpoint.open_sender('{receiving}:7000', 'steps', {stated})")
    source("sender.send(b'step 1'); sender.flush(timeout=15)")
    return source, target

if isinstance(elders := attempt(start, A, B, "old", "mount"), str):
    require(elders == "StorageError" and not CONTROL)
    verdict(False, "the mount was refused")
source, target = elders
successor, _ = start(C, D, "new", "shared")
successor("sender.send(b'step 2'); sender.flush(timeout=10)")
outcome = attempt(source, "sender.send(b'stale step 2'); sender.flush(timeout=5)") or "success"
verdict(len(target("got")) > 1, f"the elder's flush gave {outcome}, and its receiver was handed {target('got')}")
PY
