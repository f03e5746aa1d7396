# Authenticating the lab's traffic

## The problem

Hosts trusted any datagram from a listed address. One changed byte ended a run of 20 s after 0.5 ms, with exit code 0. The recorded
datagrams of one run made a lone host play another.

## The decision

Both kinds of traffic carry a tag of the packet cipher and a number, under keys that are derived from the user's. A number is accepted once.
That alone does not stop a replay to a process that has restarted, so each kind has a second rule.

| Traffic | Key | After a restart |
| --- | --- | --- |
| Rendezvous | One for each process | A datagram must quote its receiver's random incarnation. Learning that takes one round trip. |
| Bundles | One for each run and direction of a trunk | The number is the time since the run's start. A switch refuses those from before its own start, less 10 ms and the clocks' possible drift. |

A challenge for bundles would be exact. But ECMP first uses many trunks in the middle of a run, and each would lose packets that the scenario
does not. The price of using time is that a switch which restarts within that margin can be given the last few bundles once more.

## The cost

`switch_bench --apart --batch 8` joins all switches by UDP. The machine was busy, so the old and new builds ran alternately on one core.

| Design | Rate, as a part of the old build's |
| --- | --- |
| The bundle as the cipher's associated data | 0.75, 0.57 and 0.46 |
| The bundle encrypted | 0.80 to 0.94 in ten pairs, with a median of 0.86. Three earlier pairs gave 0.64 to 1.16. |

We had guessed that authenticating alone would be cheaper than encrypting. It was slower, and also needs a copy to append the tag. So bundles are
encrypted. Switches on one machine exchange bundles through shared memory, and pay nothing.
