# A flow with few ports stalled through a whole outage

## Found by

The tester of the tools, and the owner of the lab.

## How it showed

With 4 or 8 paths and one of two spines dead, some flows stood still until it came back
(`sharing/few-paths-stall-through-a-spine-outage`).

## Cause

A port needs both its ways alive, so all four are dead a third of the time. Ports were replaced only while data flowed, and by the Hellos'
schedule, which backs off to one in 4 s.

## Fix

After 0.25 s of silence, each dead port is replaced when its next probe is due. An endpoint may do that until it has tried the usual 32
ports, and then once a second. The port that was answered last, and those that serve other flows, are kept, but for the last one.

## Cost

A dead or paused peer makes such an endpoint open as many firewall entries as one with the default would. With two paths, the search has
just one port, and simulated stalls still reached 6 s.

## Test

`Paths.AFlowWhoseFewPorts*` and `Paths.AFlowWithFewPorts*`.

## Tried and failed

At first the last port was taken even if it was the only one that worked, so a paused peer kept a live one's stream stalled
(`network/paused-peer-takes-a-live-flows-port`).
