#!/bin/bash
# B1, F4: as transfer/batch-through-one-path-gets-the-wrong-file, but the first `recv` is once run again with an output and
# no saved commit, as after an early kill or a lost state folder. It then matches any state folder, and the sender saves
# that label for good. So the finished first `send` takes the second `recv` for its own peer. Both exit 0, and the
# second output holds the first file. The control keeps the state.
. "$(dirname "$0")/../lib/releases.sh"
chmod 600 key && head -c 3000000 /dev/urandom >first || exit 2
# Runs the first file's `send` against the `recv` with this state folder.
play() {
  "$TAKETURNS" recv --listen 127.0.0.1:7000 --name "${1#recv-}" --key key --state "$1" --timeout 3s --out incoming 2>/dev/null &
  "$TAKETURNS" send --to 127.0.0.1:7000 --name first --key key --state send-first --timeout 3s first &>/dev/null
  wait $!
}
play recv-first || exit 2
[ "${CONTROL:-0}" != 0 ] || rm -r recv-first
play recv-first && mv incoming first.copy || exit 2
if play recv-second && cmp -s first incoming; then
  echo "bad the second recv exits 0 with the first file" >verdicts
else
  echo "good the second recv refuses the first file" >verdicts
fi
conclude
