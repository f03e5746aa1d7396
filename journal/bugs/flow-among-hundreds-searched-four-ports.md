# A flow among hundreds searched only four ports

## Found by

The list of known bugs.

## How it showed

With 300 peers, a flow whose first six ports were dead stalled for 2 s.

## Cause

A silent flow probed only its share of the budget of port pairs, and traded one port each second.

## Fix

After 50 ms of silence, a flow divides a second such budget with the other flows that have lately been silent.

## Cost

A firewall may hold 1,024 more pairs, or a few times that if hundreds of flows fall silent one after another.

## Test

`Ports.OfOneAmongHundredsOfFlowsAreSoonFoundWhenItsShareDies`.

## Tried and failed

With `paths = 2`, a search can still take seconds once the endpoint has used up its 30 quick replacements. That limit keeps a dead peer from filling a firewall's table, and was left.
