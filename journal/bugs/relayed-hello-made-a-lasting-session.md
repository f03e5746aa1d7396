# A relayed Hello made a lasting session

## Found by

A review of [the fix for reflected Hellos](reflected-hello-made-a-lasting-session.md).

## How it showed

For 300 ms, a path took a sender's packets to a third endpoint with the key and several NICs. The stream never opened after that.

## Cause

Three checks each excluded one wrong responder, and Addresses frames passed all but one. Rails to the third endpoint's addresses kept the session alive without the path.

## Fix

The session has one verdict, which covers the Welcome's list and later ones. A list counts once the responder has listed the greeted address, or has answered a stream. Neither the source of a packet nor the responder's identity is asked any more.

## Cost

A peer that is dialled at an address which it does not list, as behind NAT, is known by its others one round trip later. A flow without streams never learns them.

## Test

`Nics.KeepNoSessionThatAPathHasRelayedToAThirdEndpoint`.

## Tried and failed

Nothing.
