# Verdicts from recorded waits

## The problem

`status` judged a hang by the age of a call, and called whatever it could not explain a deadlock. The alerts guessed again, in another way. Eighteen scripts showed wrong verdicts,
most of them in plain use.

## The design

Each group records its waits, its last success, the bytes of its calls and its first failure. `telemetry/waits.cpp` turns one process's facts into its waits and its time without work.
The alerts put thresholds on those two, and `status` joins them into a graph. A stuck rank is awaited and waits for nobody, and a deadlock is a cycle.

The hard part is that a process has several threads. A long wait may be a spare thread's, and a recent call may be a heartbeat's.

| Rule for telling them apart | Result |
| --- | --- |
| Any recent call is work | That of 0.4. A heartbeat hid a stuck main thread. |
| Compare the rate of calls before and since the wait | Dropped on paper. The files keep two minutes, so the hang would vanish after that. |
| The group with the highest rate of calls does the work | Dropped on paper. A heartbeat can be quicker than a training step. |
| A group is aside if its calls are tiny, and another has carried 16 times its bytes | Chosen. It needs no history. |

A wait is a spare thread's if its process has worked since it began.

## What remains

A wait is also a spare thread's if a larger collective came and went during the last wait of the same peer and size. Asking which thread waits was dropped on paper: a pipeline's threads would pass for spare ones.

A heartbeat in the job's own group still hides a hang. One attempt took small messages for heartbeats if they went on while their rank waited in a collective of that group. It found the hang, but called a healthy
queue of tasks hung (`status/status-calls-a-work-queue-hung`), whose files are the same. A false hang gets a good job killed, so it was undone.

A job whose spare threads begin their first wait after its last call, and which then computes for 15 s, shows as hung.

## The search

tests/sim/status plays jobs in the simulator, injects a fault or none, and compares `status` with the truth each second for 30 s. Prometheus then runs the rules on the same files.
Its first run found that [a paused peer passed for a slow NIC](bugs/paused-peer-passed-for-a-slow-nic.md). Sixty seeds of each of the first twelve faults then passed.
