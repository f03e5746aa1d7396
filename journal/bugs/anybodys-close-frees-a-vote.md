# A proxy's or a stranger's close let both sides go on

## Found by

The testers of membership and of reports.

## How it showed

Proxies timed out in a partition, or a client replayed recorded greetings, and each side took the other for dead (`membership/tcp-proxy-lets-both-sides-go-on`,
`membership/replayed-greeting-lets-both-sides-go-on`). A proxy's restart also made a pause a death (`membership/proxys-close-makes-a-pause-a-death`).

## Cause

A greeting was three plain numbers, and any orderly close counted as the peer's. A write could also consume a reset, after which the socket read as closed in order.

## Fix

[Fresh challenges and signed connections](../signed-connections.md). A connection whose write fails is dropped.

## Cost

Where connections cannot be signed, a change needs a plain majority.

## Test

`ProxiedWitness.*`, `Witness.TakesNoResetForAnEndThoughAWriteHasConsumedIt` and `Shrink.WithoutSignedConnectionsNeedsAPlainMajority`.

## Tried and failed

See the design's page.
