"""usage: write.py FOLDER COUNT [COMMITTED]

Continues the upgrade tests' stream in FOLDER to COUNT messages, the fourth of which is its end. Run it with an earlier
release's Python module, to get state files that this release wrote.
"""

import sys

import taketurns

SOURCE = bytes(index * 7 % 251 for index in range(3000))
folder, count, key = sys.argv[1], int(sys.argv[2]), taketurns.Key.generate()
with (
    taketurns.Endpoint(key, "127.0.0.1:21700", state_folder=f"{folder}/receiver") as there,
    taketurns.Endpoint(key, state_folder=f"{folder}/sender") as here,
):
    receiver = there.open_receiver("file", durable=True)
    sender = here.open_sender(there.address, "file", durable=True)
    for index in range(sender.queued.messages, count):
        if message := SOURCE[index * 1000 : (index + 1) * 1000]:
            sender.send(message)
        else:
            sender.start_finish()
        end = receiver.receive().end
        if end.messages <= int(sys.argv[-1]):
            receiver.commit(end)
