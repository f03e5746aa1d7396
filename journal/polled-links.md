# A fabric and a workload for true rates

A lone ring of two ranks at 10 Gbit/s, with 300 µs of buffer, had a slowdown of 1.06 to 1.12, and CUBIC had 1.30. Two faults of the lab hid the transport's own.
Unless a figure says otherwise, it is from 8 cores of a Zen 5 virtual machine whose other 24 were compiling. Single runs there differ by 0.03 or more.

## tbf's timers

A trace of every send and read showed gaps of 40 to 150 µs all through a burst. The run took 28,000 extra timer interrupts for 36,000 batches. A spinning thread lost 35 to 60 µs
to each of the kernel's own ticks there, and tbf arms its timer on whichever core sent last. So a worker paid for the switches.

| Option | Outcome |
| --- | --- |
| RPS to spare cores | A user namespace may not set it, and each batch would cost an interrupt between cores. Not tried. |
| A switch on TAP devices | It copies each byte twice. Not tried. |
| A larger bucket | It hides late timers by adding buffer, which would flatter the result. Not tried. |
| NFQUEUE and a poller | Chosen. The batch stays in the kernel, it carries TCP too, and it needs no timer and no root. |

The poller feeds the kernel's timestamps to the simulator's `Port`, so its own lateness delays a delivery but never changes a queue.
Held at the first switch, a batch cost the poller about 8 µs, as it forwarded cold memory through every hop. At 25 Gbit/s half of the deliveries were then 64 µs late. Holding it at the last switch, with
a poller for each direction, made that 10 µs, and took the lone ring from 1.14 to 1.04. Those two changes were not measured apart.

| With an early price law, and messages checked during the burst | tbf | Polled |
| --- | --- | --- |
| Four rings at 5 Gbit/s, with the batches dropped | 1.040, 450 | 1.025, 51 |
| A lone ring at 10 Gbit/s, on 16 cores of Zen 3, in two calm runs | 1.09, 1.09 | 1.05, 1.07 |
| The same, if the workers share all cores | | 1.14, 1.13 |

I had expected more. Polling alone gained nothing until each worker had cores of its own, because this kernel wakes a thread on a core where another is already polling.
It also takes away tbf's bucket of 100 µs, which forgave short absences. With the final law and workload, the two give the same times at 10 Gbit/s, and polling gains only at 25: 1.02 against 1.08 for a lone ring.

CUBIC's 1.30 was mostly loss in its own NIC, where Linux would hold it back. Polled, it ran at 1.13, and at 1.04 with a NIC that never dropped. But that let its first burst take 620 ms,
so TCP's NIC now holds 2 ms more. Ours holds only `buffer`, as before.

## The workload's check

Comparing a cold message of 256 KB took 70 µs, and not the 10 that I had assumed. That is a third of the serving thread at 10 Gbit/s.

| Where messages are checked | A lone ring's median burst, where 60.4 ms is ideal |
| --- | --- |
| On [threads of their own](alternatives/checking-threads.patch) | 71 to 83 ms |
| Nowhere, as a trial | 67 ms |
| After the burst, while the job computes | 63 to 65 ms |

The threads were woken on the serving thread's core, and took it for 0.6 ms at every tick. Checking afterwards needs memory for a whole burst, as a real job does. Every byte is still checked,
and a burst is committed only after that.

## Left open

The poller does not serve workers with several NICs. It hides the NIC's queue from `SIOCOUTQ`, so nothing is sent ahead. The lab still calls most such runs untrusted, since its limits are parts of the buffer.
