#!/bin/bash
# S6, S7. Each record ends in its own CRC-64/XZ. A sender delivers five, restarts from the beginning, and sends five
# others. Nobody is told `diverged`: each flush succeeds, and so does finish, although none of them is delivered.
# CONTROL=1 leaves the checksum off the second run's records.
exec "$(dirname "$0")/../lib/workers" <<'PY'
def crc64(data):
    value = 2**64 - 1
    for byte in data:
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ (0xC96C5795D7870F42 if value & 1 else 0)
    return (value ^ 2**64 - 1).to_bytes(8, "little")

def record(text, checksum=True):
    body = text.encode().ljust(56, b"\0")
    return body + (crc64(body) if checksum else bytes(8))

receiver = Worker(B, "r").receiver(**DURABLE)
receiver.start("drain")
first = Worker(A, "s")
sender = first.sender(B, **DURABLE)
for step in range(5):
    require(sender.send(data=record(f"old {step}")) and sender.flush())
first.kill()

sender = Worker(A, "s").sender(B, **DURABLE, resume_from=START)
flushed = 0
for step in range(5):
    flushed += attempt(lambda: sender.send(data=record(f"new {step}", not CONTROL)) and sender.flush(wait=3)) is True
finished = attempt(sender.finish, wait=3)
delivered = sum(text.startswith("new") for text in receiver.texts())
verdict(flushed > delivered, f"finish: {finished}; new records delivered: {delivered}; flushes that succeeded for them: {flushed}")
PY
