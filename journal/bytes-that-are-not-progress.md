# Bytes that are not progress

The burst tracker once saw only a stream's backlog, and took every fall for a delivery. Aborting a stream with 1 GB queued then looked like 1 GB
delivered in a few milliseconds. The learned rate rose from 17 to 400 Gbit/s, and the sender took eight times its neighbour's share. The send queue
now counts acknowledged bytes itself, and the rest of any fall is discarded.

The opposite fault was a backlog that never falls. With 32 MB queued for a peer that was not reading, the endpoint was never idle, so it
saw no pauses, learned no burst and took no turns. `BurstAccount` decides which of a stream's bytes the tracker sees. These options were reasoned, and only the last was built.

| Option | Verdict |
| --- | --- |
| Report only bytes that credit covers | A 1.5 GB burst behind a 16 MiB window would look like 16 MiB, and each flow's part of it would be wrong |
| Drop a blocked stream from the burst until it drains | A receiver that is 30 ms late would cost its job that burst's urgency, and spoil the learned size |
| Take a blocked stream's bytes out, and put them back when they move | Right for a late receiver. But a reader that trickles for minutes adds its bytes to every burst |
| The same, and after 1 s and another burst's start, leave them out until the stream drains | Chosen |

A stream is held back once it has been blocked for 20 ms in all since its backlog was last empty. Shorter waits are round trips for credit, and
treating them as pauses would give the learner false boundaries. A peer that is absent or stalled blocks a stream as a slow reader does.

The statistics reused the control law's age, which caps each silence at 20 ms so that a job does not return from an outage and crush its
neighbours. A burst that took 3.17 s was shown as 0.19 s. They now keep real time, and show 3.17 s, of which 3.04 s was lost.
