#!/bin/bash
# K10. Two hosts share a home that is read-only at first, so the user copies one host's temporary key to the other. The home then becomes
# writable and takes that key over, and both hosts use it from there. When the key has leaked, the user removes it from the home to get a
# new one. The second host silently puts the leaked key back. CONTROL=1 lets the first host make the next key.
. "$(dirname "$0")/../lib/harness.sh"
compile show-key -x c++ - <<'CPP'
#include <taketurns/key.h>
#include <cstdio>
int main() { puts(taketurns::find_user_key().key.to_text().c_str()); }
CPP
unset TAKETURNS_KEY TAKETURNS_KEY_FILE XDG_CONFIG_HOME
export HOME=/run/home
mkdir home first second && mount -t tmpfs -o ro,mode=700 none home || exit 2
for folder in /var/tmp /dev/shm; do mount -t tmpfs none "$folder" || exit 2; done
key_on() { unshare -m sh -c "mount --bind /run/$1 /tmp && /run/show-key"; }

key_on first >/dev/null && cp -a first/. second && key_on second >/dev/null || exit 2
mount -o remount,rw home || exit 2
leaked=$(key_on first) && [ "$(key_on second)" = "$leaked" ] && rm home/.config/taketurns/key || exit 2
[ "${CONTROL:-}" != 1 ] || key_on first >/dev/null
next=$(key_on second) || exit 2
[ "$next" != "$leaked" ] || { echo "the removed key is back" && exit 1; }
echo "the key is new"
