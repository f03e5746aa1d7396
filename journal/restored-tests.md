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
The control law's tests are not among these.

| What had changed | Outcome |
| --- | --- |
| Three limits that pay for safety | The search of agreements has lost its excuse for `no_quorum`, and passes its 20,000 seeds. The 0.3 s and 3.25 s stay, as [costs of fencing](fencing.md#costs), and each test keeps its old margin beyond them. |
| Four scripts shortened the wait of a receive from any source | Restored, and all open: 15 to 25 s for limits of 5 and 10 s. The groups' fault search counts such a timeout as an expected failure, though only seeds beyond those of CI reach one. |
| Checkers excused `fenced` with no successor | The excuses in `kill_storm.py` and of a second timeout went with their causes. The others stay, and the new `pause-fences-an-end-without-a-successor` is open. See below. |
| Scripts accepted "the ranks differ" | Two programs make their calls in one order, and work with Gloo. Both are restored and open. In the other five the ranks' orders do differ, or race, so refusing is right. The late callback has its variant with two functions again. `differ_harmlessly` is not restored, since one of the open scripts shows its fault. |
| A mutual wait had to last for ever | Restored, and open: the call now gives up, but after 10 s for a timeout of 2 s. The inverted script now gives its calls long deadlines, under which a stall is right. Tests of the inspection of threads are not restored, since that was removed on purpose. |
| Upgrades could fail once | `upgraded-seek-diverges` is restored and open, and its weaker form has a name of its own. A finished end must now fail alone whatever its release, and the script demands that. Two tests of `test_closing.py` cover the finished state of 0.2. |
| Twenty scripts of `durable` were deleted | See below. |
| Six scripts about signals were deleted | Five are back under the rule that a handler runs after the wait, and pass. Three still demand a whole checkpoint, but their peer waits at most 7 s for the handler. Two keep their limits for Ctrl-C. The sixth and `Holding.*` tested `hold()`, which is gone. The deleted pytests were not restored. Those of PyTorch were read: they have successors, or need holds or the reordering of callbacks. `wait_in_every_way` still exempts rank 1, whose callback may run on the test's own thread. |
| Tests of resuming were narrowed | `FlushBeforeAnEmptyMessage.*` flushes each message again, and passes. Four cases of `FlushBetweenCommits` are open, and one of them had demanded the failure. Starts before a CRC must fail, which `NoRecordFromBeforeTheUpgrade*` demands. The other removed tests were judged by name only: they test `.arrivals` or a second digest. |
| Limits grew by 3.25 s | Kept. Each is the old limit plus the successor's wait, without which a predecessor could still hold its lease. With the old limits put back, the three tests of names and moves took 3.6 to 4.4 s, within the 5 s allowed for a wiped disk. |
| New tests lost cases | The shape of twelve small calls is back, and open: 1.32 for a limit of 1.25. Exits are tested with 8 ranks again, and layouts with 20 seeds. The barrier's limit is exact for its radix of 4. `CoreContention` is no longer told of losses under 300 µs, so its cases of 50 µs cannot occur. |
| One relaunch for two | It has two again, judges failed jobs and prints the bystanders' times. It is still open: 29% was resent, against 1.5% in the control, on three shared cores. |

### The excuses for `fenced`

Each was taken out of the fault search in turn, for seeds 1 to 15,000.

| A freeze of | Seeds that then fail |
| --- | --- |
| 2.2 s | 29 |
| 0.75 s, before attaching | 20 |
| 0.25 s, beside a rival with another lock | 0 |

### The twenty scripts of `durable`

Run as they were, 17 pass on 0.3 and two on 0.4.

| Scripts | Outcome |
| --- | --- |
| `arrivals-hide-a-hung-commit`, `newer-arrivals-vouch-*` | They had come back as `later-messages-hide-a-hung-commit` and `backup-of-another-run-*`. |
| `rerun-cannot-flush-*`, `empty-message-hides-*`, `watched-flush-*` | Restored. They pass, now that a sender's own history vouches for it again. |
| `acknowledged-step-*`, `flush-in-an-unacknowledged-*`, `backlog-pushes-*`, `restarts-push-*`, `small-crc-*` | Restored, and open. Their faults are wider than before, so they have new controls. |
| `backup-of-a-running-receiver-*` | Restored without `.arrivals`, with the same verdict. It passes. |
| `finished-sender-cannot-repeat-*` | A success now needs the peer's word. It demands every flush with the receiver, and `peer_silent` without. |
| `shared-header-*`, `upgraded-stream-spoils-*` | They demand as much of the new stream as before, and no longer that the old one matches its CRC. |
| `fallback-to-the-crc-*`, `kill-before-an-upgrade-*`, `upgraded-cursors-mix-*`, `upgraded-sender-cannot-flush-*` | They demand an acknowledgement on the strength of a CRC. `upgraded-sender-repeats-old-bytes` plays their situations, and demands the refusal and an exact resumption from the cursor in the error. |
| `old-replica-ahead-*`, `seek-at-opening-*` | Not restored, since a stream no longer changes its kind of digest. `SenderWithoutStateServesAnOldAndANewReceiverInTurn` and `backup-from-before-an-upgrade-diverges` are the nearest tests. |

## Not done

CI does not yet fail on a skip that its machine should not have. The streams' storms and fault search do not count their excused fences as expected ones.
