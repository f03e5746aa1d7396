# Two doubts about the NCCL plugins, settled from NCCL's source

Both were checked against NCCL 2.32.7 and its history. Neither is a bug. No GPU was used.

## Can a GPU read half-written data?

The main plugin receives straight into NCCL's buffers, which the GPU may read while they fill.

| Protocol | What the GPU does | Why that is safe |
| --- | --- | --- |
| Simple | It waits for `recvTail`, which `recvProxyProgress` stores after `test` has reported the request, behind a full fence. | Every store of data precedes the request's end. |
| LL | `readLL` takes 4 bytes of data if the flag in the same aligned 8 bytes is right. | `publish_lines` stores each such word whole. |
| LL128 | `recvReduceSendCopy` loads a line until its last 8 bytes hold the flag, **and then loads it again**. | The flag is stored after the rest of its line. |

The second load matters. A line is two of the processor's cache lines, so one load could see an old first half and a new flag. NCCL 2.10 to 2.15 did not load again.
Every release from 2.17 on does, and the plugin's oldest interface came later than that.

A stale flag cannot match, since each protocol has its own buffers, and the flag is the step's number. A slot is posted again only after its request is done, so no late copy of a packet
lands in the next slice. On Arm the barrier is `dmb oshst`, which orders stores for devices. It has still not run on Arm.

## Can the two-class plugin's confirmation reorder grouped receives?

Over verbs, `ncclIbIsend` refuses a send unless the oldest open receive wants its tag, and a group moves only as a whole. The plugin refuses a receive while a head is being confirmed. If NCCL then posted a later receive of the
same tag first, slices would be swapped.

It does not. `recvProxyProgress` advances `posted` only for an accepted receive, and the operations of one channel run one after another (`proxyAppend`). Only another group of the same connection can overtake, which takes over 8 senders behind one proxy.
Its tags differ, and NCCL itself lets it overtake whenever the first group's window is full.

Nor can the ends wait for each other. A confirmation or an announcement needs only that its sender has reached the slice, and that the tag's earlier slices are done. Those were all posted before it.
`ClassAgreement.GroupsOfOneConnectionMayOvertakeEachOtherOverVerbs` plays two or three such groups over a mock with those rules, for 100 seeds.

## Shards' ports

A group moves its data back to its listed port if a firewall later blocks its shards' ports. NCCL has no listed port: a user can only give a range, and every shard's ports lie within it.
With the automatic two shards, all receivers are on the first one anyway, and the second only sends, from ports that it replaces like any others.
