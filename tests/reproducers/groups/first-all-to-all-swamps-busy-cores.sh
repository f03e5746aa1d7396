#!/bin/bash
# G9: "a rank that is only busy is never silent". 80 ranks on six hosts share four cores, and make their first all_to_all,
# with 80 bytes for each pair. The network drops nothing, yet the call fails, or has not ended after 25 s.
# Cause: a pass of the loop reads 64 datagrams and then runs every due timer, so a thread that has fallen behind sends
# more retries than it reads answers. The control has 16 ranks.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'J'
SIZE = 16 if CONTROL else 80
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
hosts(6)
members = on_hosts([number * 6 // SIZE for number in range(SIZE)])

def rank(number):
    group = join(number, members, settings={"local_processes": 64}, silence=15, timeout=25)
    group.barrier()
    result = attempt(lambda: group.all_to_all(bytes(80 * SIZE), bytearray(80 * SIZE)))
    put(f"ended{number}", result)
    time.sleep(60)

start(rank, SIZE)
result = get("ended0", 55)
verdict(result["code"] != "ok", f"after {result['took']:.1f} s: {result['code']}: {result['text']}")
J
