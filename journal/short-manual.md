# A short manual

## The problem

The README and `docs` had grown to 55,400 words, and the aim was under 35,000. Over half were in the internals and
the lab. Each fix had added its special case to a page, so those pages retold the headers and `--help`, and every change
of the code had to rewrite them too.

## The choice

Shortening every sentence would have kept all the facts, but many sentences were already too dense for a newcomer. So
facts were sorted by who needs them:

- A setting, a command, a format, a promise or a limit stays in the manual, once.
- A mechanism keeps its idea and its reason there. Its timers and states are left to the header that defines them.
- A command's options are left to its `--help`, and a benchmark's columns to its own.
- Figures stand only in the results.

| Words, by `wc -w` | Before | After |
| --- | --- | --- |
| The users' guides, with the architecture | 16,100 | 15,400 |
| The internals, without the control law | 21,500 | 7,500 |
| The lab | 8,200 | 4,100 |

The guides hardly shrank, since nearly all that they say is a rule which some user needs. The rules for callbacks and
signals left them for the internals. The pages on classes, the doctor's methods, Python's unusual cases, file transfers
and the benchmark of real jobs were merged into others.

## What was lost

The manual no longer gives the doctor's thresholds, the states of ports and rails, the sizes of the collectives' rows,
or the rarest cases of the audit. They are in `src/doctor/*advice.cpp`, `src/path`, `src/plan` and `lab/audit`. The
protocol's page explains the wire, but is no longer enough to implement it without `src/wire`.

The first draft cut too deep. A comparison with the old pages brought back about twenty limits and formats, such as the
plain majority that a change needs through NAT, and the columns of `bursts.csv`.

## A reading with fresh eyes

The manual was then followed from a fresh clone, with two sites in network namespaces: one-to-one NAT, the same private
range at both, a firewall, 40 ms, 0.5% loss and 200 Mbit/s. Most commands ran as written. These did not:

| What happened | Change |
| --- | --- |
| `torchrun` on host 0 hung, since its NAT did not loop back to its own public address. | That site names the private address. Four hosts then trained with no other setting. |
| The doctor was silent for 37 s, and once for over 60 s, where the manual spoke of five. | The manual says so. Why it takes so many round trips was not studied. |
| Both of its directions had the heading "From 10.0.0.12 to 10.0.0.12". | They name the sender's role if the addresses are equal. |
| A listening doctor that had heard nothing advised copying the key. | It does so only if another key could be the cause. |

Three statements had been measured only under the earlier control law:

| Statement | Measurement | Outcome |
| --- | --- | --- |
| NCCL's channels must hold 0.5 ms of the link. | `bench/nccl/compare.py`'s four jobs, on shared cores, lost 7%, 9% and 25% with 0.26 ms in flight, and 3%, 3% and 4% with 0.52 ms. Single runs lost 2% with 1 ms, and 3% with 8 ms. | Kept |
| Data moves within 250 ms after a cut. | After seven cuts of 0.3 to 12 s on a link of 100 Mbit/s, a message arrived within 15 ms of the repairing command's return. | Kept, plus a round trip |
| Over four shards can cost a job its share. | In `tests/sim/shards/sharing_test.cpp`, 4, 8 and 16 further shards all got 0.80 to 0.93 of a plain job's bytes, and took turns. | Removed |
