# Restoring the tests that 0.4 loosened

## The problem

CI passed on release 0.4, in which testers then showed 146 faults. A reading of its commits found tests that had been loosened, inverted or deleted since
0.3 (4e64cbff). Nothing would have noticed the reverse either. An expected failure was reported as a skip, and an open script could pass, or fail to set itself up.

## Expected failures

| Option | Result |
| --- | --- |
| CTest's `WILL_FAIL` | Not built. A crash would count as the expected failure, and the test's other checks would count for nothing. |
| A list of names that gives those tests a label | Not built. It would be a third list to keep in step. |
| The test passes, and prints a `<CTestLabel>` | Chosen. CTest then counts it in its summary. |

A fault that no longer shows fails its test, unless it is declared to show by chance. The seeded tests of the control law are declared so, since any change of the
law can tip them. `test_known_issues.py` compares the page of known issues with the marked tests, in both directions. On their first day the new rules
found four open scripts whose bugs had been fixed, one stale row and one missing row.

## Outcomes

The numbers are those of the list of known bugs in 0.4. The work was done by someone who fixed none of the code. "Open" means an expected failure with a known issue.
The control law's limits are not among these. [The deleted tests](#the-deleted-tests) have a table of their own.

| What had changed | Outcome |
| --- | --- |
| Three limits that pay for safety | The search of agreements has lost its excuse for `no_quorum`, and passes its 20,000 seeds. The 0.3 s and 3.25 s stay, as [costs of fencing](fencing-by-ages.md#costs), and each test keeps its old margin beyond them. |
| Four scripts shortened the wait of a receive from any source | Restored. All four then failed, with 15 to 25 s for limits of 5 and 10 s, and the wait has since been shortened where every rank is blocked. The groups' fault search counts such a timeout as an expected failure, though only seeds beyond those of CI reach one. |
| Checkers excused `fenced` with no successor | The excuses in `kill_storm.py` and of a second timeout went with their causes. The others stay, and the new `pause-fences-an-end-without-a-successor` is open. See below. |
| Scripts accepted "the ranks differ" | Two programs make their calls in one order, and work with Gloo. Both are restored and open. In the other five the ranks' orders do differ, or race, so refusing is right. The late callback has its variant with two functions again. `differ_harmlessly` is not restored, since one of the open scripts shows its fault. |
| A mutual wait had to last for ever | Restored, and open: the call now gives up, but after 10 s for a timeout of 2 s. The inverted script now gives its calls long deadlines, under which a stall is right. |
| Upgrades could fail once | `upgraded-seek-diverges` is restored and open, and its weaker form has a name of its own. A finished end must now fail alone whatever its release, and the script demands that. Two tests of `test_closing.py` cover the finished state of 0.2. |
| Twenty scripts of `durable` were deleted | See below. |
| Six scripts about signals were deleted | Five are back under the rule that a handler runs after the wait, and pass. Three still demand a whole checkpoint, but their peer waits at most 7 s for the handler. Two keep their limits for Ctrl-C. The sixth and `Holding.*` tested `hold()`, which is gone. `wait_in_every_way` judges rank 1 again, once a callback that ran at once has returned. |
| Tests of resuming were narrowed | `FlushBeforeAnEmptyMessage.*` flushes each message again, and passes. Four cases of `FlushBetweenCommits` failed, and have since been fixed. Starts before a CRC must fail, which `NoRecordFromBeforeTheUpgrade*` demands. |
| Limits grew by 3.25 s | Kept. Each is the old limit plus the successor's wait, without which a predecessor could still hold its lease. With the old limits put back, the three tests of names and moves took 3.6 to 4.4 s, within the 5 s allowed for a wiped disk. |
| New tests lost cases | The shape of twelve small calls is back, and open: 1.32 for a limit of 1.25. Exits are tested with 8 ranks again, and layouts with 20 seeds. The barrier's limit is exact for its radix of 4. `CoreContention` is no longer told of losses under 300 µs, so its cases of 50 µs cannot occur. |
| Early scripts had no copy | 69 of the 71 ran unchanged, and 68 pass. `slice-crosses-three-times` passed on 0.4, and now takes 17 ms for 6. It is copied and open. The other two time a handler or need older system libraries, and were not run. |
| One relaunch for two | It has two again, judges failed jobs and prints the bystanders' times. It is still open: 29% was resent, against 1.5% in the control, on three shared cores. |

### The excuses for `fenced`

Each was taken out of the fault search in turn, for seeds 1 to 15,000.

| A freeze of | Seeds that then fail |
| --- | --- |
| 2.2 s | 29 |
| 0.75 s, before attaching | 20 |
| 0.25 s, beside a rival with another lock | 0 |

Later fixes added two more excuses, and any excuse served for any `fenced`. Each now covers only the error that states its doubt, so "a later incarnation has taken over"
needs one of 0.3's causes again. The excuse for an unproven age was much too wide:

| It was enough that | Now |
| --- | --- |
| Any rival had never flowed, however long ago it had died. | The rival was still alive and unheard at this end's opening, or opened within 0.15 s of it on a faulty network. |
| The peer had ever rebooted, and a state had ever been lost or the end had four incarnations. | The reboot came after the peer could have met the rival. A state was lost since that rival's opening, or two incarnations lie between the two. |

Of the first 12,000 seeds, one then failed. It was the known fault of a clock's jump, which the wide excuse had hidden. It is now counted apart. One seed with NIC faults needed the 0.15 s.
The first 40,000 seeds fence 843 ends for a freeze alone and 291 for an unproven age, with no successor. Both are expected failures, and the second had not been a known issue.

### The deleted tests

129 names of C++ and Python tests of 0.3 were gone. Each was read beside its successors.

| Tests | Outcome |
| --- | --- |
| `FlushBetweenCommits.IsChecked*` (3), `FolderDisk.ReadsBoth*` | Restored under today's names, and pass. |
| `ReceiverJumpsAhead.*` on `.arrivals` (9) | Two are restored for the file of ends, and pass. Two more are restored and open: after a kill before a commit, a repeated flush fails, where 0.3 passed one of them. Four have successors as strict. The last demanded a sync before each hand-over, which [cursors with an issuer](resuming.md) made needless. |
| `LongReplay.MayOutlastTheTimeout*` | Restored with a receiver, which a finish now needs, and passes. Its successor had made its passes in no time. |
| Receives from any source (4), `Attention.OnlyAWaitBlocks`, `IdleThreads.*`, `OtherThreads.*` | The first four are back as two tests of `Deadlock`, with their limits of 1 and 1.5 s, and pass. The rest tested the inspection of threads, which was removed on purpose. |
| `Deadlock.*` of streams (11), `SleepingLoop.*` (4), a flush in Python | A mutual wait now fails the call and not the stream. Three have successors that demand the stall. The others told certain deadlocks from possible ones by that inspection. The flush without a deadline is back, and must raise. |
| Handlers in Python (7) and PyTorch (4) | They demanded that a handler sees the old values in the midst of a wait. Nine are back in `test_handlers_calls.py` and `test_waiting_handlers.py`, where it must see the whole result, and pass. One had a successor, and one needs a reordered callback. |
| `Holding.*` (7) | `hold()` is gone. |
| Pairing of callbacks (7) | Where the ranks' orders differ, 0.3 reordered the calls and today's backend refuses them. The successors demand that error and no wrong sum. Differing functions in one order are open, as `[callbacks-that-differ]`. |
| Ends that finish alone: `SavedEnd`, `LongSavedEnd`, `Restart`, `Upgrade`, `SenderWaits` (9) | Silence is no longer a success. The successors demand the failure, and the success once a peer answers. |
| A CRC beside a fingerprint: `Upgrade`, `UpgradedDigest`, `CursorFileTest` (14) | A stream has one digest now. The successors demand the refusal and an exact resumption. The needless failures among them are open, as `[sender-behind-a-crc]` and `[small-crc]`. |
| `Succession.*` (9) | Seven stepped the wall clock or restored a backup. Fencing no longer reads that clock, and each has a successor without the step. Two let an older standby take over, which must now be fenced until it is reopened. |
| `Level.*` (6), `Law.*` (3) | The class is gone. `UnlikeHosts.*` compares the same bids through the law, and the three have successors as strict. |
| Labels and stated sizes (4), sending in place (2), the agreed key (3), the doctor's budget, the rings' order, a NIC for each device | Each mechanism was removed or replaced on purpose, and its replacement has tests. |
| The other 13 | Renamed, or changed with their mechanism, and as strict. |

### The twenty scripts of `durable`

Run as they were, 17 pass on 0.3 and two on 0.4.

| Scripts | Outcome |
| --- | --- |
| `arrivals-hide-a-hung-commit`, `newer-arrivals-vouch-*` | They had come back as `later-messages-hide-a-hung-commit` and `backup-of-another-run-*`. |
| `rerun-cannot-flush-*`, `empty-message-hides-*`, `watched-flush-*` | Restored. They pass, now that a sender's own history vouches for it again. |
| `acknowledged-step-*`, `flush-in-an-unacknowledged-*`, `backlog-pushes-*`, `restarts-push-*`, `small-crc-*` | Restored, with new controls, since their faults had grown wider. All but the last have since been fixed. |
| `backup-of-a-running-receiver-*` | Restored without `.arrivals`, with the same verdict. It passes. |
| `finished-sender-cannot-repeat-*` | A success now needs the peer's word. It demands every flush with the receiver, and `peer_silent` without. |
| `shared-header-*`, `upgraded-stream-spoils-*` | They demand as much of the new stream as before, and no longer that the old one matches its CRC. |
| `fallback-to-the-crc-*`, `kill-before-an-upgrade-*`, `upgraded-cursors-mix-*`, `upgraded-sender-cannot-flush-*` | They demand an acknowledgement on the strength of a CRC. `upgraded-sender-repeats-old-bytes` plays their situations, and demands the refusal and an exact resumption from the cursor in the error. |
| `old-replica-ahead-*`, `seek-at-opening-*` | Not restored, since a stream no longer changes its kind of digest. `SenderWithoutStateServesAnOldAndANewReceiverInTurn` and `backup-from-before-an-upgrade-diverges` are the nearest tests. |

## The checks of promises 3 and 4

| Check | Outcome |
| --- | --- |
| `simulated-churn` | It runs in CI, unchanged but for a fixed seed and a longer wait for the simulator. The first four seeds all passed. |
| `outages.toml`, `overlapping-faults.toml` | Each runs in CI in the simulator, on four seeds. The second missed the stricter bound by one burst in two of six runs, which is now a known issue. Up to two such bursts in a run count as its expected failure. |
| Those two and `real-churn` on real sockets, and `neighbours` | Not in CI. They judge wall-clock times, and a busy machine fails them or leaves them without a verdict. |

## Not done

The streams' storms on real processes do not count their excused fences as expected failures.
