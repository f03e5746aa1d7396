# The names in the code

## The problem

A design review found that the code spoke a private dialect. Someone who knew QUIC could not search it for path probing or
spurious loss. "Turn" had five meanings, "claim" three and "room" four, and many comments were fragments that needed the line before.

## What was renamed

The older pages of this journal, and the patches in `alternatives/`, still use the words on the left.
[The glossary](../docs/internals/glossary.md) defines the present ones.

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

In the lab and the tests:

| was | is |
| --- | --- |
| `HostRollCall`, `JobRollCall` | `Rendezvous`, `LivenessCheck` |
| `Stage`, its `Cue`, `CoreKeeper` | `Supervisor`, `Task`, `CoreBalancer` |
| `Distrust`, `FabricStrain`, `SwitchTally` | `OverloadWarning`, `FabricCounters`, `SwitchCounters` |
| a switch's train, bell and outlet | batch, wake-up descriptor, output |
| `Way`, `Ways`, `Crossing` | `FlowLinks`, `IdealRouting`, `LinkFraction` |
| `Rhythm`, a calm job | `SteadyState`, a steady one |
| a simulated timer's turn | sequence |
| the TCP baseline's `Greeting`, `QueueWatch` | `Preamble`, `QdiscReader` |
| hardship, chatter | impairment, control packets |
| `HostileWire`, `Weather`, storm | `FaultyNetwork`, `PacketFaults`, fault phase |

These clusters of flags became named states:

| flags | state |
| --- | --- |
| `Outbox`: `answer_` being set, `proven_` | `Attachment`: offered, answered, verified |
| `Outbox`: `silenced_`, `give_up_telling_` being set | `Closing`: not begun, lingering, done |
| `OutboundSession`: `held_back_`, `has_turn_` | `WindowState`: open, paused, granted |
| `FileReceiver`: `begun_`, `had_finished_`, `syncing_`, `unsynced_` | `Phase` and `Sync` |
| `FileSender`: `confirming_`, `end_queued_` | `Phase` |
| `Rendezvous`: `is_ready_`, `is_finished_` | `Phase`: preparing, running, finished |
| `SyntheticWorker`: `has_stopped_`, `has_finished_` | `Phase`: iterating, draining, finished |
| `Barrier`: `is_hub_`, `is_spoke_` | `Role`: mesh member, hub, spoke |
| `sim::Host`: `paused_`, `dying_` | `State`: dead, running, paused, dying |

## What was kept, and why

- Released names: `kLeastQueueBudget`, `kGreatestQueueBudget` and the parameter `place`.
- Text that feeds a key or names a file: "taketurns greeting", "taketurns neighbour" and `output.claim`.
- `Outbox` and `Inbox`, since the field's names, `SendStream` and `ReceiveStream`, belong to the interfaces that they implement.
- "Listener" in the NCCL plugin, where it is NCCL's own word.
- `Figures::rhythm` and the alias `Ways`, which `tests/sim/promises` still uses.
- The lab's options, scenario keys, JSON keys and CSV columns, which users' scripts read.

Six simulated scenarios, among them `outages`, `relaunch` and `spine-failures`, gave the same records and logs before and after,
byte for byte. The lab's renames were checked in the same way on those three, under `taketurns` and `tcp-cubic`.
