# How a synthetic job comes back

Any workers of a job may be killed, paused, cut off, wiped or rolled back, in any order. The job must go on within 5 s of the
repair, through the transport alone, and leave a record in which nothing is impossible.

## Levels, not events

A barrier message says all that its sender knows: the generation, the iteration that the job has reached, and how many bursts it
holds. Each only rises, so a message may be repeated or come late. Barrier streams are ephemeral. When one fails, it is reopened
and the present levels are sent again. That is the whole protocol for a restart. A restarted worker works out its own levels from
its streams' cursors.

Durable barrier streams were the alternative. They would cost a sync for each message, and would need their own repair after a
wipe, just when the job needs them to agree on that repair.

## A receiver that has lost its disk

- **Catch up**, over seekable streams. In outages.toml the wipe comes after about 65 bursts of 60 ms. Sending them again would take
  3.9 s with the link to itself, and four jobs share it. That misses the 5 s, grows with the age of the job, and loads the link with
  traffic that has no row. It was not built.
- **A new generation**, with new streams. In outages.toml it begins 4 ms after the restart in `sim`, and 32 ms after it on real
  processes.

A generation is named by its first iteration, chosen past any that a worker has reached and at the same step. So one number
serves as its name, its place and its rank among rival proposals, and it needs no sync: the job tells a worker that has an old one.

A sender that has lost its disk needs none of this. It queues its history again, and the transport checks the digest and drops it.

## What random outages found

`tests/sim/promises/random_outages.cpp` makes scenarios of one to six events, often overlapping or a few milliseconds long. The first
5,000 gave no broken delivery, and 27 record faults or false alarms:

- Streams reconnected up to 50 ms apart, so workers began a new generation at different times, and its first burst seemed to
  overfill a link. Now a generation's first compute waits until every worker has joined.
- After a short restart, a peer waited 100 ms before it dialled again, although the restarted end had just dialled it. The
  transport now greets back at once.
- A given-up burst ended when the last worker logged the new generation. A worker that restarted logged it a second time, in the
  middle of the next compute. Now it ends when the first worker resumes.
- The audit wanted a stall 1.25 s after a kill, but a switch that wakes from a pause delivers a dead worker's packets.

After those fixes, 6,000 fresh scenarios had 15 record faults, and no broken delivery or hung job. I took them all for true
records that the rules misjudge. That was wrong: a wider search, over every key of the format and judged by a separate
program, traced most of them to five causes that could be removed.

| seen as | cause | now |
| --- | --- | --- |
| a burst during its outage | The last worker came back while another, whose part was done, was still down. | A worker that is behind calls the roll. |
| nothing from the start on | The first hand-over waited for every handshake, which could outlast a short run. | A worker that was there at its job's start has nothing to learn, and hands over on time. |
| a burst up to 368x its fair share | A `pairs` job's barrier crossed a cut that none of its flows did: 25 of 600 scenarios, in a family with many pairs inside one rack. | Such barrier messages bypass the trunks. |
| a burst 3 to 6x its fair share, after a rollback | The disks' copy caught the job in mid-burst. It repeated that part with no row, and the next row held two computes. | The failed row lasts until the job begins a whole iteration. |
| a link over its rate | Not a lost barrier, as I had assumed. An endpoint whose expected turn to send had lapsed read nothing until its next timer, up to 50 ms later. | See `is_pacing()`. |

The roll call is one more pair of levels in the barrier's message: the latest call known, and the latest that all neighbours
have echoed. A call is named by its time in tenths of a second, so the workers of a large job share one, and an answer that a
pause has made stale is seen to be. It is made 125 ms before the hand-over, so it costs a healthy job nothing. Asking whether
any stream is stalled would have needed no messages, but a stall takes up to 1 s to show and the rule allows 0.5 s.

For the barrier I first built a detour over cables that no event hits. It cured the leaf-spine cases with two spines, and none
with one, so the bypass replaced it. Counting compute from the burst's true end would hide every late barrier, and with it a
real cost, so it was not built.

With all five removed, 3 of 6,000 fresh scenarios had a fault, all "slow to recover" in all-to-all jobs of two packets a flow.
The wider search, with 2 ms buffers at 10 Mbit/s and links degraded to a tenth, left 16 of those in 6,000, and 6 links over their
rate after late barriers. With default buffers and two separate outages, 2,000 had none. See "Figures" in docs/lab/audit.md.

"Slow to recover" cannot be cured in the record: a burst that was already over its bound when the outage came is misjudged
whether its row is kept, cut short or left out.

## The record

`compute_start` is always the previous row's end, also across a restart. Starting the row at the restart would make it a judged
burst, though the workers that stayed up sent their part long before its `burst_start`.

The replay in `src/figures` shares again only when the set of flows changes, on buffers that it keeps. A whole audit takes 0.6 s
for mesh-200, 0.9 s for larchmont and 2.0 s for larchmont-fragmented.
