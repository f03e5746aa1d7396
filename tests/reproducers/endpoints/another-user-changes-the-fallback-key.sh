#!/bin/bash
# A user without a writable home moves a file within one host, with no set-up. Another user holds the first name of the
# fallback key's folder while `recv` starts, and removes it before `send` does. Both ends must still have one key.
# This needs root, to act as two users. With CONTROL=1, the other user's folder stays.
export NEEDS_ROOT=1
. "$(dirname "$0")/../lib/harness.sh"
need setpriv
mkdir program && cp "$TAKETURNS" "$BUILD"/libtaketurns.so* program && mount -t tmpfs none /tmp || exit 2
as() { setpriv --reuid "$1" --regid "$1" --clear-groups env -u XDG_CONFIG_HOME HOME=/ LD_LIBRARY_PATH=/run/program "${@:2}"; }
as 1001 sh -c 'mkdir /tmp/job && echo weights > /tmp/job/source' && as 1002 mkdir /tmp/taketurns-key-1001-0 || exit 2

as 1001 program/taketurns recv --listen 127.0.0.1:7000 --timeout 8s --state /tmp/job/a --out /tmp/job/copy 2>/dev/null &
sleep 2
[ "$CONTROL" ] || as 1002 rmdir /tmp/taketurns-key-1001-0
as 1001 program/taketurns send --to 127.0.0.1:7000 --timeout 5s --state /tmp/job/b /tmp/job/source 2>&1 | cut -c -150
wait
cmp -s /tmp/job/source /tmp/job/copy && arrived=yes || arrived=no
echo "the file arrived: $arrived; this user's keys:" /tmp/taketurns-key-1001-*/key
[ "$arrived" = yes ]
