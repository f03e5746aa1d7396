# The digest on the lanes, and a file's last check

## The problem

A durable stream ran at 0.52 of a plain one on three cores an end, and gained nothing from the third. The serving thread digested every byte:
from memory at the sender, and from another core's cache at the receiver. `send` was at about half the rate of a local `dd`.

## A faster fingerprint

The fingerprint reads the bytes as one number modulo a prime of 52 bits. GMP's `mpn_mod_1` did that by long division, with a set-up for each call,
and from the last word to the first. The same value is the sum of each word times a fixed weight. No product in that sum waits for another,
and 512 of them need one reduction. It is 15 lines of portable C++, so GMP is gone from the build and the wheel.

GB/s on one core of a busy Zen 5, as the best of five runs:

| bytes in a call | GMP, in cache | weights, in cache | GMP, from memory | weights, from memory |
| --- | --- | --- | --- | --- |
| 1,438 | 4.8 | 13 | 2.2 | 13 |
| 8,938 | 9.4 | 14 | 3.9 | 11 |
| 65,536 | 13 | 21 | 5.4 | 12 |

The two agreed on 200,000 random inputs, and a test checks the definition byte by byte. Stored values are unchanged. Vector instructions
might double the rate in cache, but need code for each processor, and were not tried.

## Parts from the lanes

The fingerprint is linear, so the fingerprints of two runs of bytes can be joined in a few multiplications.

| option | verdict |
| --- | --- |
| A task of its own that runs ahead of sending | Not built. Each byte would come from memory twice, and sending would wait for it. |
| The stream waits for each task's part | Not built. A commit can arrive before the task's report, and a task can fail or lose its session. |
| **Parts only save work** | Chosen. A lane digests what it seals or opens. The stream joins the parts that it has, and reads whatever they do not cover. |

So no state waits for a lane. Bytes that are checked against an earlier run are still digested by the serving thread, before they leave.
The two changes were timed together in the product, and [the cost of a byte](cost-of-a-byte.md#together) has the figures.

## Files

`bench/interfaces/transfer.py` times `send` and `recv` beside `dd`. For 1 GB on tmpfs, with both ends on four cores, a trace showed 1.4 s of
streaming, then 0.38 s while the sender read its file again, 0.55 s while the receiver did, and 0.15 s while the receiver lingered. `dd` took 1.07 s.

| change | seconds before | after | `dd` |
| --- | --- | --- | --- |
| The faster fingerprint on the lanes, on four cores | 2.14 (2.08-2.16) | 2.16 (1.83-2.35) | 1.10 |
| That, with prefetching and **the checks on several threads**, on eight cores | 2.00 (1.97-2.04) | 1.34 (1.24-1.41) | 1.07 |

The guess that the digest was the cost was wrong: the checks spend most of their time in `pread`. The rest of the stream is bound by one thread's
writes, as `dd` is.

- Only cached parts are read side by side. A helper stops once the kernel counts a disk read for it, so a disk still sees one sequential reader.
- The two ends' checks do not overlap. The receiver's could then be over long before the end arrives, and a write through a mapping on tmpfs
  in between would pass unseen.
- Several writers were not tried, since tmpfs and ext4 lock a file for each buffered write.
- The receiver's linger stays, since a sender that missed its last words needs it.
