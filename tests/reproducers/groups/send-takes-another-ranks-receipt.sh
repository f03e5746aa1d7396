#!/bin/bash
# G6. Ranks 1 and 2 are in one process, and share its endpoint. Each sends 1 MB to rank 0, which receives only that of
# rank 1. Their process then makes another group. Rank 2's send now succeeds, although no receive was posted and no byte
# of it has left, so rank 0's later receive of it never ends. There is no fault. CONTROL=1 gives each rank an endpoint.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
hosts(3)
members, outsider = on_hosts([0, 1, 1]), on_hosts([2])
if not CONTROL:
    members[2] = members[1]
STEPS, SIZE = 5, 1_000_000

def collector():
    enter(0)
    endpoint = tt.GroupEndpoint(KEY, members[0])
    group, data = tt.Group(endpoint, 0, members), bytearray(SIZE)
    for source in [1, 2] * STEPS + [1]:
        group.receive(data, source)
    put("received")
    get("looked")
    late = attempt(lambda: group.receive(data, 2, wait=False).wait(timeout=5))
    put("over")
    return late["code"]

def workers():
    enter(1)
    endpoints = {address: tt.GroupEndpoint(KEY, address) for address in set(members[1:])}
    groups = [tt.Group(endpoints[members[rank]], rank, members) for rank in (1, 2)]
    send = lambda: [group.send(bytes(SIZE), 0, wait=False) for group in groups]
    for _ in range(STEPS):
        for operation in send():
            operation.wait()
        time.sleep(0.1)
    unreceived = send()[1]
    get("received")
    time.sleep(0.5)
    with tt.Group(endpoints[members[2]], 0, [members[2], *outsider], name="other") as other:
        other.barrier()
    early = attempt(lambda: unreceived.wait(timeout=2))
    put("looked")
    get("over")
    return early["code"]

def other_job():
    with join(1, [members[2], *outsider], name="other") as other:
        return attempt(other.barrier)["code"]

receive, send, _ = results = finish([Process(each) for each in (collector, workers, other_job)], 40)
if None in results:
    cannot(f"a process did not end: {results}")
verdict(send == "ok" or receive != "ok", f"before its receive was posted, the send gave {send}; the receive then gave {receive}")
PY
