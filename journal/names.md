# Dialling a name

## The problem

A name was resolved once, by the caller, to its first IPv4 address. A headless Kubernetes Service has no name until its pod
runs, so `send` failed at once. A name with a wrong first address timed out, and so did one that moved.

## Options

| option | verdict |
| --- | --- |
| `send` reopens its stream toward each address | Every user of the library would write the same loop, and an ephemeral stream cannot be reopened. |
| A table in the runtime, from made-up addresses to real ones | The core would not change. But only the core knows which replies are genuine, and statistics would show false addresses. |
| Hellos to all addresses at once | Quickest. The session's secret covers the Hello, cookie included, so two listeners with one key could each answer a different Hello, and leave a session that can never work. |
| **One address at a time, each with a fresh nonce** | Chosen. A wrong address costs 250 ms. The time doubles to 1 s, so that long paths connect too. |

The session stays alive during the search, and wins if it is answered first. A Hello normally names the session that it
replaces, and a listener that still has that session ignores it. So toward another address it names none. Otherwise a live
receiver whose first address was cut off could not be reached at its second.

Name servers rotate their answers. Taking each new order would skip addresses, or try one for ever, so a permutation is ignored.

`getaddrinfo` can block for half a minute and cannot be cancelled. It runs on detached threads, at most eight, and the core
polls a future. Posting the result instead would need the endpoint to outlive the lookup, so closing would wait for it.
`getaddrinfo_a` has the same trouble with its request's memory, and c-ares does not follow `nsswitch.conf`.

A group's members are still resolved once. They usually come from a rendezvous, as numbers.

# The names in the code

## The problem

A design review found that the code spoke a private dialect. Someone who knew QUIC could not search it for path probing or
spurious loss. "Turn" had five meanings, "claim" three and "room" four, and many comments were fragments that needed the line before.

## What was renamed

The older pages of this journal, and the patches in `alternatives/`, still use the words on the left.
[The glossary](../docs/glossary.md) defines the present ones.

| was | is |
| --- | --- |
| dialler, listener, to dial | initiator, responder, to connect |
| `Greeting`, `GreetingHeader`, `greet` | `HandshakePacket`, `HandshakeHeader`, `send_hello` |
| `DialSchedule`, `LocalDialler` | `HelloSchedule`, `LocalConnector` |
| `Switchboard`, `Journey` | `EndpointCore`, `RxMetadata` |
| `Rumour`, `hear`, `tell` | `ProgressReport`, `on_report`, `make_report` |
| `Scout`, survey | `PathProbe`, base-RTT probe |
| `PacketSize`, its witness, `Question`, `Trial` | `MtuDiscovery`, companion, `Goal`, `Probing` |
| the send queue's witness | known prefix |
| `Arrivals`, lazy reply, `kLazyReply` | `AckTracker`, delayed reply, `kMaxAckDelay` |
| `on_found`, `give_up`, open packets | `on_spurious_loss`, `declare_lost`, outstanding packets |
| `ReceiveShare`, its `Claim`, turn, line and crowd | `WindowAllocator`, `Share`, grant, queue and incast |
| `Nic::User`, `request_turn`, `take_turn` | `Nic::Client`, `request_send`, `on_can_send` |
| a reactor's turn, a lane's turn to read | pass, sequence |
| `BatchSizer::Room`, a room to write in | `BatchSizer::Limits`, buffer |
| a session's `plan` | `reschedule` |
| `Outbox`: `mark_`, `confirmed_`, `told_` | `acknowledged_at_attach_`, `verified_commit_`, `reported_commit_` |
| `Outbox`: `ask`, `nudge_`, `patience_` | `send_request`, `early_request_timer_`, `retry_interval_` |
| `hear_peer`, a succeeded incarnation | `on_heartbeat`, a superseded one |
| `Neighbours` | `LocalPeers` |
| `aim`, `Departure`, `stand_off`, `deal` | `prepare`, `TxOptions`, `pause_background`, `distribute` |
| the output file's claim, its found bytes | ownership record, pre-existing bytes |
| a tensor's stand-in | staging tensor |
| `kMostX`, `kLongestX`, `kLargestX`, `kGreatestX` | `kMaxX` |
| `kLeastX`, `kShortestX`, `kSmallestX`, `kFewestX` | `kMinX` |

These clusters of flags became named states:

| flags | state |
| --- | --- |
| `Outbox`: `answer_` being set, `proven_` | `Attachment`: offered, answered, verified |
| `Outbox`: `silenced_`, `give_up_telling_` being set | `Closing`: not begun, lingering, done |
| `OutboundSession`: `held_back_`, `has_turn_` | `WindowState`: open, paused, granted |
| `FileReceiver`: `begun_`, `had_finished_`, `syncing_`, `unsynced_` | `Phase` and `Sync` |
| `FileSender`: `confirming_`, `end_queued_` | `Phase` |

## What was kept, and why

- Released names: `kLeastQueueBudget`, `kGreatestQueueBudget` and the parameter `place`.
- Text that feeds a key or names a file: "taketurns greeting", "taketurns neighbour" and `output.claim`.
- `Outbox` and `Inbox`, since the field's names, `SendStream` and `ReceiveStream`, belong to the interfaces that they implement.
- "Listener" in the NCCL plugin, where it is NCCL's own word.

Six simulated scenarios, among them `outages`, `relaunch` and `spine-failures`, gave the same records and logs before and after,
byte for byte.
