# A stale name gave the stream to a worker that had never attached

## Found by

The tester of the first fixes.

## How it showed

Two workers with a stream of the same name swapped addresses at a restart, while their names stayed behind or the name
server was silent. The second worker, whose sender had never come, acknowledged the first one's shard
(`durable/stale-name-gives-the-stream-to-another-worker`).

## Cause

A receiver that had never attached was served like the right one on an empty disk. After a quarter of the timeout, that
held even with no word from the name server.

## Fix

While the name is unconfirmed, a sender that knows its receiver's identity is refused by a new one. And a receiver that
waits for its first sender saves its own addresses. It refuses a sender that expects another identity if the name still
leads to that one's address, and it has itself moved there since. A standby that the name or a floating address moves to
is served as before.

No rule can go further. Take a worker with an empty disk, at the old address, and a name server that answers with that
address. If it is the right worker it must catch up. If it is another and the name is stale, every packet and every file is
the same. Only the application can tell the two apart, by the stream's name or its `label`. The same holds for a stream
that has never attached, which knows no receiver.

## Cost

A receiver that waits over 100 ms for its first sender makes one more save. A receiver on an empty disk does not catch up
while the name server is down. The right worker is refused if it lost its disk, waited in vain at another address, and then
returned to its old one. The error says to remove its state file, which holds nothing yet.

## Test

`MovedWorker.*` and `PeerIdentity.ANewReceiverIsServedOnlyOnceTheNameServerAnswers`.

## Tried and failed

The first version saved one address, so a host seemed to have moved when another interface got a new one
(`streams/receiver-that-never-moved-is-refused`). It also did not count the refusing receiver as heard, so a finished `send`
exited with 0 (`transfer/finished-send-ignores-a-refusal`). The tester of this fix showed both.

Two other rules were worked through and dropped. Refusing any state that is older than the last contact refuses a standby
that reopens its stream at each timeout. Making every new receiver wait for the name's lifetime delays each repair, and
`getaddrinfo` does not give that lifetime.
