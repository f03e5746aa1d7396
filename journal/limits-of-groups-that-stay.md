# Limits of groups and NICs that stay

Each of these was examined for a fix. Only the first two were tried on a real kernel. The rest are argued, and no fix was built for them. `WaitLimits.*` shows the first three waits.
[Deaths that show late](deaths-that-cannot-show-sooner.md) have their own page.

## NICs that each work in one direction

A job fails if one NIC cannot send and the other cannot receive (`TwoHosts.OpenBug*`). Replies could be sent by another rail than their requests. But ARP and neighbour discovery need both
directions of one link. With the return direction of a veth pair dropped, the kernel stopped sending on the working direction after 37 s. So such a fix would only delay the failure, unless
the fault is a filter that passes ARP. It would also need handshakes that answer to an address other than their sender's, before any proof of the key. It was not built.

## ARP after a carrier returns

A group of two lost one link's carrier for 1.1 or 2.2 s, from either end of a veth pair. In 15 repairs, data moved again within 0.06 s each time, since both ends had forgotten their neighbours, and one asked at once.
With a switch between the hosts it shows every time: 0.83 to 0.86 s after five cuts of 1.2 s, against 0.01 s if the carrier stays (`network/arp-holds-data-up-after-a-carrier-returns`).
Only the cut host has forgotten, and it asks once a second. `arp_evict_nocarrier=0` removed the delay. A process without `CAP_NET_ADMIN` can neither set that nor delete the pending entry, so the library cannot help.

## Waits and timeouts

| Case | Why the other rule is no better |
| --- | --- |
| Closing waits for a callback that needs a lock which the closer holds. | The callback is running, and may use the group. To return sooner would free the group under it. It is the same as joining a thread. |
| A callback that always attaches another holds later collectives. | A chain that ends after an hour looks the same, and the later call must follow it on every rank. A single callback that never returns does time out. |
| A receive that is polled rarely never times out, and a spare one that is polled often, or has an `on_done`, does. | Each is the other's twin, so any threshold leaves both. A poll does not block, so its loop can keep its own limit. `notify` does not count as waiting. |
| Without a `generation`, a late rank's groups fail until it has caught up. | Meeting a later group paired different rounds, which gave wrong sums. |
| Without TCP, a rank that returns after `silence` fails the group. | The others have counted it as finished, and may have gone on without its part. |
| One failed allocation in the core fails every stream of the endpoint. | The exception may have cut a change of shared state short. Going on would need every path of the core to be safe against that. |

Some cases are the rules at work, and have no row in the known issues:

- A receive that is still posted may take a message, even after a wait for it has timed out. `withdraw` says whether it has.
- A sync that outlasts a stream's timeout fails it, as a rank that is away for `silence` fails a group. Those are what the two limits mean.
- A Python handler that raises at the end of a collective aborts the group. The program cannot tell that the call has succeeded, and a retry would be paired with the others' next call.
- A collective can succeed on some ranks only, as any last message can be lost. `took_effect` settles that. For a message, the receiver's success is the answer.
- PyTorch's store and NCCL's bootstrap do not move to another NIC. Those connections are not the library's, and [the guide](../docs/nics.md#when-a-nic-fails) says so.
- A name's count of groups is kept for good, since to forget it would pair different rounds. A `generation` needs none.

## A helper that reports a death without TCP

A helper made by `clone` with no exit signal would be hidden from `wait` and `SIGCHLD`, which was the objection to one. But it would either share the rank's memory, and be killed with it when that runs out, or copy it.
It also dies with the rank's container. Where a host has a second rank, that one finds the free port and tells the job already.
