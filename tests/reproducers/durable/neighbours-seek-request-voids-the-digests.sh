#!/bin/bash
# One endpoint sends a file to three seekable receivers. After a restart, the program digests the earlier part once for
# each sender before any sends, as the manual says. Meanwhile one receiver comes back without its data, and its sender is
# asked to seek. That voids the digests so far, so the two other senders are refused. CONTROL=1 lets that receiver come
# back after the digests.
exec "$(dirname "$0")/../lib/programs" <<'PY'
stated = "durable=True, seekable=True, no_rivals=True"
hosts = {"one": B, "two": C, "three": D}

def receiver_of(name, options=""):
    target = Program(hosts[name], name)
    target.start(f"drain(endpoint.open_receiver('{name}', {stated}, {options}), got)")
    return target

def sender():
    source = Program(A, "s")
    source(f"senders = {{name: endpoint.open_sender(host + ':7000', name, {stated}) for name, host in {hosts}.items()}}")
    return source

targets, source = {name: receiver_of(name) for name in hosts}, sender()
source("for each in senders.values(): each.send(b'first half'), each.flush(timeout=10)")
source.kill(), targets["three"].kill()

source = sender()
for name in hosts:
    if name == "three" and not CONTROL:
        receiver_of("three", "resume_from=tt.Cursor()")
        require(until(lambda: source("senders['three'].seek_request is not None")))
    require(source(f"senders['{name}'].show_source(0, b'first half') == senders['{name}'].queued.digest"))
outcomes = [attempt(source, f"senders['{name}'].send(b'second half'), senders['{name}'].flush(timeout=10)") for name in ("one", "two")]
refused = [outcome for outcome in outcomes if isinstance(outcome, str)]
verdict(refused, f"{len(refused)} of the 2 senders with an unchanged source and receiver were refused")
PY
