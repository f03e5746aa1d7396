#!/bin/bash
# F4, S5: a file was delivered, and the receiving host is replaced by one with an empty disk. Its `recv` first waits at a
# spare address, and then takes over the old one. It answers the next `send` at once, with a refusal. Yet `send` says that
# no receiver was heard and that all is acknowledged, and exits 0, although no copy exists: the refusal has the code
# `peer_silent`, which FileSender::end forgives. The control leaves the wait at the spare address out.
. "$(dirname "$0")/../lib/releases.sh"
echo "127.0.0.2 storage" >hosts
mount --bind hosts /etc/hosts && chmod 600 key && head -c 3000000 /dev/urandom >source || exit 2
send() { "$TAKETURNS" send --to storage:7000 --key key --state sender --timeout 3s source >log 2>&1; }
recv() { "$TAKETURNS" recv --listen "$1:7000" --key key --state receiver --timeout "$2" --out copy 2>/dev/null; }
recv 127.0.0.2 10s &
send && wait && rm -r receiver copy || exit 2
[ "${CONTROL:-0}" != 0 ] || recv 127.0.0.3 1s
recv 127.0.0.2 10s &
sleep 0.5
send
status=$?
if [ $status = 0 ] && ! cmp -s source copy; then
  echo "bad send exits 0, and the receiver has $(stat -c %s copy) bytes: $(tail -n 3 log | xargs)" >verdicts
else
  echo "good send exits $status, and the receiver has $(stat -c %s copy) bytes" >verdicts
fi
conclude
