#!/bin/bash
# A sender with no_rivals starts for the first time, and loses power before its first save has been synced. Its receiver
# has saved the new state folder's time of birth by then, but the folder itself was not on the disk. After the reboot the
# sender makes it again, and is fenced at every start. CONTROL=1 syncs the disk before the power is cut.
export NEEDS_ROOT=1
exec "$(dirname "$0")/../lib/programs" <<'PY'
shell(f"cc -shared -fPIC {LIB}/disk.c -o disk.so -ldl && mkdir disk && mkfs.ext4 -q -I 256 image 16M >/dev/null")
shell("mount -o loop,commit=600 image disk && touch hold")
OPEN = f"sender = endpoint.open_sender('{B}:7000', 'steps', durable=True, no_rivals=True, resume_from=tt.Cursor()); sender.send(b'step 1')"
target = Program(B, "r")
target.start("drain(endpoint.open_receiver('steps', durable=True, no_rivals=True, resume_from=tt.Cursor()), got)")
source = Program(None, None, LD_PRELOAD="./disk.so", DISK_PATH="/disk", DISK_CALLS="sync", DISK_HOLD="hold")
source.start(f"endpoint = tt.Endpoint(tt.Key.from_file('key'), '{A}:7000', state_folder='disk/state'); {OPEN}")
require(until(lambda: os.path.exists("hold.reached")))
source.kill()
shell(("sync -f disk && " if CONTROL else "") + "cp image after-the-cut && umount disk && mount -o loop after-the-cut disk")

shell("cat /proc/sys/kernel/random/uuid >boot")
reboot = ["unshare", "--mount", "sh", "-c", 'mount --bind boot /proc/sys/kernel/random/boot_id && exec "$@"', "sh"]
outcomes = []
for _ in range(2):
    source = Program(A, "disk/state", prefix=reboot)
    outcomes.append(attempt(source, f"{OPEN}; sender.flush(timeout=10)") or "success")
    source.kill()
shell("umount disk")
verdict(outcomes != ["success"] * 2, f"after the reboot, two starts gave {outcomes}")
PY
