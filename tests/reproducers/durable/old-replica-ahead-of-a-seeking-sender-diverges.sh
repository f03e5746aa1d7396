#!/bin/bash
# S5, S7, O9: a replica holds ten records from release 0.2. After the upgrade, a seekable sender with a new state serves
# five to a new replica, and is then restarted toward the old one. It takes that replica's CRC, and is asked to seek to
# the tenth record. It digests its unchanged source record by record, and both ends fail with `diverged`.
# StreamEnd::set_digest_kind shows the fingerprint at which the stream was opened as a CRC, so extend_digest continues it
# as one. The control begins the old replica on this build.
. "$(dirname "$0")/../lib/releases.sh"
cat >end.py <<'J'
import json, os, sys, taketurns as tt
role, folder, total = sys.argv[1], sys.argv[2], int(sys.argv[3])
key, options = tt.Key.from_file("key"), {"durable": True, "seekable": True, "timeout": 3}
records = [b"%03d" % number * 100 for number in range(total)]
if role == "receive":
    endpoint = tt.Endpoint(key, "127.0.0.1:7000", state_folder=folder)
    receiver = endpoint.open_receiver("s", **options)
    while receiver.committed.messages < total:
        receiver.commit(receiver.receive(timeout=10).end)
    endpoint.close()
    sys.exit(0)
endpoint = tt.Endpoint(key, state_folder=folder)
saved = f"{folder}.json"
start = tt.Cursor(*json.load(open(saved))) if os.path.exists(saved) else None
sender = endpoint.open_sender("127.0.0.1:7000", "s", resume_from=start, **options)
while True:
    try:
        for record in records[sender.queued.messages :]:
            sender.send(record)
        sender.flush(timeout=10)
        break
    except tt.SeekRequestedError:
        count, digest = sender.seek_request.messages, 0
        for record in records[:count]:
            digest = endpoint.extend_digest(digest, record)
        sender.seek(tt.Cursor(count, 300 * count, digest))
json.dump(sender.acknowledged, open(saved, "w"))
J
# Takes the release, the sender's and the replica's folders, and the number of records.
serve() {
  "$1" end.py receive "$3" "$4" 2>receiver.log &
  "$1" end.py send "$2" "$4" 2>sender.log
  local status=$?
  wait $! && return $status
}
serve first lost-sender old-replica 10 || exit 2
serve new sender new-replica 5 || exit 2
if serve new sender old-replica 20 || serve new sender old-replica 20; then
  echo "ok the old replica got the other ten records" >verdicts
elif grep -q DivergedError sender.log; then
  echo "bad two runs failed with an unchanged source: $(tail -n 1 sender.log)" >verdicts
fi
conclude
