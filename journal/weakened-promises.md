# The promises that 0.4 weakened

## The problem

A comparison of the documents of 0.3 (4e64cbff) and 0.4 (9a5212b5) found 26 places in which they promised less, mostly without notice. Mending the pages that
disagreed with each other then moved seven more statements of the guides to the weaker side. A weaker promise is no fix, so each was judged by someone who had changed none of the code.

A promise is **restored** if the docs state it again and the code keeps it. Otherwise it is a [**known issue**](../docs/known-issues.md), or the **cost** of a change that is named here.

## The 26

| | What 0.4 took back | Outcome |
| --- | --- | --- |
| 1 | Each burst "should" end within the bound. | Restored. The misses are known issues. |
| 2 | The derived worst case rose from 1.3 to 1.4, and above 3 Gbit/s it is only measured. | The cost of [one price](one-price.md), without which jobs took no turns at true rates. Measured misses are known issues. |
| 3 | Late bursts at 200 Gbit/s, with unequal jitter and on busy hosts | Known issues, under late bursts |
| 4 | Bystanders of a relaunch stayed within 3%. | Known issue, `[relaunch]`. In the simulator, the shipped scenario is still held to 1.03. |
| 5 | Only small jobs on quiet hosts gain. | Known issues, under slow jobs |
| 6 | No turns on noisy machines, in long bursts, in all-to-alls, on long round trips or at 40 Gbit/s | The same |
| 7 | Real DDP jobs show no clear gain. | The same: that machine was overloaded. They have not been timed on a quiet one since. |
| 8 | The figures for jitter, chains, meshes and many machines left the results. | The cost of replacing the law, which made them stale. CI holds the first three to limits in the simulator. The last still needs machines. |
| 9 | A restart can wait 3.25 s, and a frozen end fails without a successor. | The wait is a cost of [fencing](fencing-by-ages.md#costs), and the failure is a known issue. A host's suspension now counts as a freeze. |
| 10 | A mutual wait no longer failed. | Restored for a call without a deadline. That it takes at least 10 s is a known issue. |
| 11 | A repeating sender could flush only at commits, and a finished one only at the end. | Restored for the last 8,192 messages. Older ones, and those that were never committed, are known issues. Needing the receiver is the cost of [taking no silence for success](bugs/finished-stream-took-silence-for-success.md). |
| 12 | A stream from before 0.3 cannot be repeated from its start. | Known issue, `[sender-behind-a-crc]`. [A CRC cannot vouch](resuming.md) for those bytes. |
| 13 | A receive from any source waited for its timeout. | Restored where every rank is known to be blocked. The rest is a known issue. |
| 14 | A finished rank's exit could fail the others. | Restored, and tested by `Exits.*`. |
| 15 | A NIC may send a tenth more, or 8 times a broadcast. | The cost of [planning by hosts](plans.md), which chooses those plans where they are faster. An all-gather's fifth is a known issue. |
| 16 | Callbacks must follow two rules, a batch is one `Work`, and PowerSGD does not overlap. | The first is a known issue. The others are costs of [whole tensors for handlers](handlers-and-pairing.md) and of [one order for hooks](callbacks-of-hooks.md). |
| 17 | A signal handler runs only after the wait. | The cost of [deleting the holds](handlers-and-pairing.md), which tore checkpoints. Ctrl-C still takes 50 ms. |
| 18 | Under Python 3.11, a failing exit waited for callbacks. | [Restored](bugs/exit-status-was-unseen-under-python-3.11.md) |
| 19 | A key must be copied, and GCC 11 is needed. | The cost of [the user's key](users-key.md), which keeps strangers out of a job, and of [the portable wheel](portable-wheel.md). |
| 20 | `_exit()` can fail a send that was received. | It was given up for speed, and was not listed. It is now a known issue. |
| 21 | The plugin's shortest silence was 2 s. | Restored: it is 1 s. |
| 22 | Sends are held for up to 500 µs. | The cost of [setting fewer timers](interface-gaps.md). It bears only on a long run of sends, and any blocking call ends it. |
| 23 | The plain `*_open` symbols are gone. | The cost of giving each minor release its own soname. The changelog has the upgrade step. |
| 24 | `--name` is needed, and some sources in memory are refused. | The first is the cost of [naming transfers](named-transfers.md), and the second a known issue. |
| 25 | The doctor asks for no smaller budget. | Flows now learn the buffer, so the advice had become wrong. What short buffers still lose is a known issue. |
| 26 | Over a dozen statements were dropped. | See below. |

| Dropped | Outcome |
| --- | --- |
| No root, a build without a network, `TAKETURNS_LAB=OFF`, the least timeout, and exit codes from 100 | They had been restored already. |
| Constant memory in a transfer | Restored. With files of 0.2 and 2 GB, `send` took 107 and 108 MB, and `recv` 58 and 59. |
| Empty blocks, host warnings in Python, late connections, the plugin's log, the doctor's load, and absent hosts and slow readers | Restored, after reading the code or a test of each. |
| Acknowledged bytes are never written again. | The cost of [trusting no cached page](bugs/direct-reads-fall-back-to-the-cache.md). Where direct reads do not work, `recv` writes the same bytes again. |
| The backend compiles within a minute. | Not restored. That depends on the host's cores, and no test can hold it. |

## The seven

| The guides came to say | Judgement |
| --- | --- |
| Promise 3 has one buffer's delay on top. | 0.3 said so too, but the code does not keep the bound without it: a burst of 10 kB took twice its equal share. It is now a known issue, `ShortBursts.OpenBug*`. |
| Data moves 250 ms after a cut, unless a standby must be asked. | A bug, and new with fencing: it takes 1.07 s. It is now a known issue, `PeerIdentity.OpenBugAStandby*`, and the guide states the promise plainly again. |
| Futures work as with Gloo, within rules. | A bug, and listed: correct programs fail with "the ranks differ". |
| Stalls show within 1 s, except under two options. | Right. Sending fewer heartbeats is all that those options are for, and both are off by default. |
| A delivered message comes again if the receiver has lost it. | Right. Only a stream that both ends opened as `seekable` does that, and any other fails with `history_lost`. |
| All data is encrypted, and not all traffic. | Right, and as in 0.3. Handshakes and headers are authenticated but readable, and carry no data. The two-class plugin sends through NCCL's own transport. |
| A frozen rank gives `deadline` if the call's timeout passes first. | Right, and as in 0.3. The error still names the rank, and a call must not outlast its timeout. |
