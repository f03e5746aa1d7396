# Limits of groups and NICs that stay

Each of these was examined for a fix. Only the first two were tried on a real kernel. The rest are argued, and nothing was built for them.
[Deaths that show late](deaths-that-cannot-show-sooner.md) have their own page.

## NICs that each work in one direction

A job fails if one NIC cannot send and the other cannot receive (`TwoHosts.OpenBug*`). Replies could be sent by another rail than their requests. But ARP and neighbour discovery need both
directions of one link. With the return direction of a veth pair dropped, the kernel stopped sending on the working direction after 37 s. So such a fix would only delay the failure, unless
the fault is a filter that passes ARP. It would also need handshakes that answer to an address other than their sender's, before any proof of the key. It was not built.

## ARP after a carrier returns

A group of two lost one link's carrier for 1.1 or 2.2 s, from either end of a veth pair. In 15 repairs, data moved again within 0.06 s each time. So the delay of a second has no test yet.

## Waits and timeouts

| Case | Why the other rule is no better |
| --- | --- |
| Closing waits for a callback that needs a lock which the closer holds. | The callback is running, and may use the group. To return sooner would free the group under it. It is the same as joining a thread. |
| A callback that always attaches another holds later collectives. | A chain that ends after an hour looks the same, and the later call must follow it on every rank. A single callback that never returns does time out. |
| A receive that is polled rarely never times out, and a spare one that is polled often, or has an `on_done`, does. | Each is the other's twin, so any threshold leaves both. A poll does not block, so its loop can keep its own limit. `notify` does not count as waiting. |
| Without a `generation`, a late rank's groups fail until it has caught up. | Meeting a later group paired different rounds, which gave wrong sums. |
| Without TCP, a rank that returns after `silence` fails the group. | The others have counted it as finished, and may have gone on without its part. |
| One failed allocation in the core fails every stream of the endpoint. | The exception may have cut a change of shared state short. Going on would need every path of the core to be safe against that. |

## A helper that reports a death without TCP

A helper made by `clone` with no exit signal would be hidden from `wait` and `SIGCHLD`, which was the objection to one. But it would either share the rank's memory, and be killed with it when that runs out, or copy it.
It also dies with the rank's container. Where a host has a second rank, that one finds the free port and tells the job already.
