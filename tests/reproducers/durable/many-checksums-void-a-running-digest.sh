#!/bin/bash
# A restarted sender digests its 140,000 earlier records from zero, and the result matches its cursor. On the way it also
# uses extend_digest as each record's checksum. The endpoint then forgets the running digest, so the sender is refused at
# every start. CONTROL=1 leaves the checksums out.
exec "$(dirname "$0")/../lib/programs" <<'PY'
target, source = Program(B, "r"), Program(A, "s")
target.start("drain(endpoint.open_receiver('records', durable=True, no_rivals=True, resume_from=tt.Cursor()), got, every=1000)")
OPEN = f"sender = endpoint.open_sender('{B}:7000', 'records', durable=True, no_rivals=True)"
source(f"{OPEN}\nfor number in range(140_000): sender.send(b'%d' % number)\nsender.flush(timeout=60)")
source.kill()

outcome = attempt(Program(A, "s"), f"""
{OPEN}
digest = 0
for number in range(sender.queued.messages):
    checksum = {not CONTROL} and endpoint.extend_digest(0, b'%d' % number)
    digest = sender.show_source(digest, b'%d' % number)
assert digest == sender.queued.digest
sender.send(b'next')
""")
verdict(outcome, f"after a matching digest, send gave {outcome or 'success'}")
PY
