#!/usr/bin/env -S python3 -B
"""Both ends are killed before anything is acknowledged. The user gets an unrelated file to the output's name with
`cp`, and the same commands run again. The manual promises `diverged`, with the file left untouched. CONTROL=1 kills
them a little later."""

from lib.commands import *

write("data", os.urandom(5 * MB))
if CONTROL:
    transfer_part(MB)
else:
    receiver = recv(env=disk("/copy", "sync", delay_ms=500))
    sender = send()
    until(lambda: os.path.exists("copy") and os.path.getsize("copy") > 0, "the first bytes were written")
    receiver.kill(), sender.kill()
write("users", os.urandom(8 * MB))
sh("cp users copy")
receiver, sender = recv(), send()
sender.wait(), receiver.wait()
verdict(
    not same("users", "copy"), f"recv exited {receiver.code}; the user's file is untouched: {same('users', 'copy')}"
)
