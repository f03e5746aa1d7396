#!/bin/bash
# An endpoint receives 1200 streams, and each opening of a file in the attempts_folder takes 50 ms, as on a busy file server. A look
# counts from when it was queued, and each waiting stream asks again at once, so the queue stays longer than the lease. CONTROL=1 has 100 streams.
exec "$(dirname "$0")/../lib/programs" <<'PY'
import time
shell(f"mkdir shared && cc -shared -fPIC {LIB}/disk.c -o disk.so -ldl")
COUNT, DELAY = (100 if CONTROL else int(os.environ.get("N", 1200))), os.environ.get("DELAY", "50")
stated = "durable=True, attempts_folder='shared', receiver_name='rank-0', timeout=20"
target, source = Program(B, "r", LD_PRELOAD="./disk.so", DISK_PATH="/shared/", DISK_CALLS="open", DISK_DELAY="0"), Program(A, "s")
target(f"receivers = [endpoint.open_receiver(f's{{n}}', {stated}, resume_from=tt.Cursor()) for n in range({COUNT})]")
source(f"senders = [endpoint.open_sender('{B}:7000', f's{{n}}', {stated}) for n in range({COUNT})]")
target("""
def serve():
    while True:
        for each in receivers:
            try: message = each.receive(timeout=0)
            except tt.Error: continue
            got.append(1), each.start_commit(message.end)
        time.sleep(0.05)
threading.Thread(target=serve, daemon=True).start()
""")
source("[each.send(b'1') for each in senders]; [each.flush(timeout=20) for each in senders]")
target(f"os.environ['DISK_DELAY'] = '{DELAY}'")
sleep(3)
source("[each.send(b'2') for each in senders]")
began = time.time()
until(lambda: sleep(0.5) or target("len(got)") == 2 * COUNT, 45)
done = target("len(got)") - COUNT
states = [p(f"sorted({{str(each.status.state) + ': ' + str(each.status.stall_cause or each.status.error or '')[-40:] for each in {name}}})[:4]") for p, name in ((source, "senders"), (target, "receivers"))]
verdict(done < COUNT, f"{done} of {COUNT} messages came in {time.time() - began:.0f} s. The senders are {states[0]}, and the receivers {states[1]}")
PY
