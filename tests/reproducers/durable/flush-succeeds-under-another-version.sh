#!/bin/bash
# A sender delivers three records under a true source_version. The records are rewritten, and the program runs again with
# the new version. It sends from queued(), which leaves nothing to send, and flushes. Only send, finish and seek compare
# the versions, so the flush succeeds although the receiver has none of the new records. CONTROL=1 changes nothing.
exec "$(dirname "$0")/../lib/programs" <<'PY'
target = Program(B, "r")
target.start("drain(endpoint.open_receiver('records', durable=True, no_rivals=True, resume_from=tt.Cursor()), got)")

def run(version):
    records, source = [f"{version} record {number}" for number in range(3)], Program(A, "s")
    outcome = attempt(source, f"""
sender = endpoint.open_sender('{B}:7000', 'records', durable=True, no_rivals=True, source_version='{version}')
for record in {records}[sender.queued.messages:]:
    sender.send(record.encode())
sender.flush(timeout=10)
""")
    source.kill()
    return records, outcome or "success"

require(run("old")[1] == "success")
records, outcome = run("old" if CONTROL else "new")
verdict((outcome == "success") != (target("got") == records), f"the flush of {records} gave {outcome}, and the receiver holds {target('got')}")
PY
