# Ranks on different NICs could not join under a strict filter

## Found by

The tester of users' jobs.

## How it showed

Hosts had two NICs and `rp_filter=1`, and each rank named its own NIC. The join failed after the silence, with one subnet or
two.

## Cause

A rank always sent from its own address, and by its own interface where it could. The filter drops such packets, or their
replies, when the route to the other end leaves by another interface.

## Fix

`Egress` reads the filter's setting. Toward a peer that it would drop, no interface is named, and the source ports are twins
that are bound to no address. An endpoint with `paths` of 1 has a spare port for that, which its Hellos try after 0.1 s.
If `ports` leaves it no second number, its twins are bound to the routes' addresses, with the listening port's number
(`network/one-port-cannot-pass-a-strict-reverse-path-filter`).

## Cost

Such a flow connects from its second Hello on, and uses the route's NIC. The endpoint may hold twice as many source ports.
One with a single port needs its number to be free on that NIC, and keeps other programs from it there.

## Test

`SocketNetwork.LetsTheRouteChooseTheSourceWhereAStrictFilterWouldDropReplies`, and `TwoHosts.One*PassesAStrictReversePathFilter`.

## Tried and failed

Nothing.
