# A reflected Hello made a lasting session

## Found by

The fuzzer of packets.

## How it showed

A path sent a sender's packets back to it for a second. The sender had several NICs, and its stream never opened after that.

## Cause

The endpoint welcomed its own Hello, and took its own list of addresses for the peer's. Rails to those kept the session alive without the path.

## Fix

A flow takes no list of addresses from its own endpoint. [A wider rule](relayed-hello-made-a-lasting-session.md) has since replaced this one.

## Cost

None.

## Test

`Nics.KeepNoSessionThatAPathHasReflected`.

## Tried and failed

Nothing.
