# What the fault search found

The first version of the core had passed its ordinary runs, and 996 of the first 1,000 seeds. A seed takes about 3 ms,
which is why the rare faults below could be found at all. Rates are rough, and count the seeds that failed.

| Fault | Rate | Fix |
| --- | --- | --- |
| A sender that had saved its end finished with no peer, though its source had changed | 1 in 500 | Digest the queue at once against the saved end |
| The same, when the receiver answered and then went away; found once applications closed finished streams | 1 in 4,000 | Digest again on each detachment |
| A finished receiver with a full disk never answered, and could not fail | 1 in 1,000 | It needs no saved epoch |
| Two senders that opened together replaced each other for ever, each before the other's epoch was saved | 1 in 1,000 | Answer each newcomer before admitting the next |
| Two senders held one epoch after a wipe, and took the stream from each other | 1 in 4,000 | The second gets a new epoch |
| A seekable sender handed *empty* messages again to a receiver that was not seekable | 1 in 4,000 | Compare messages as well as bytes |
| An ack for a queue that a failure had dropped wrote outside its memory | 1 in 9,000 | A bounds check |
| The same bytes, cut into other messages, were called diverged | 1 in 9,000 | A commit before a proven place needs no proof |
| A stray packet was opened into a spare posted buffer, freed after the end | 1 in 20,000 | Let go of them at the end |
| A dead listener's late Welcome made its successor ignore the dialler for 10 s | 1 in 20,000 | Name the old session by the listener's nonce |
| A sender sought to another version's end, and finished | 1 in 40,000 | It diverges |
| An epoch whose write failed was issued again, and a delayed Offer that quoted it fenced a healthy sender | 1 in 60,000 | Name only saved epochs |
| A reopened ephemeral receiver counted epochs from 1 again, so a dead sender's delayed Offer unseated a live one | 1 in 200,000 | An endpoint's ephemeral epochs only grow |
| A pause that hit a busy loop was blamed on the peer | 1 in 150,000 | Count it as frozen time |

Two more came from elsewhere. The state fuzzer hung a stream with a count that wrapped. A relay that dropped packets over
1,200 bytes left a stream flowing for ever with no progress, since heartbeats passed; the packet size now steps down to
576, and a path that still carries no data stalls the stream.

## What made it work

- **Demanding a cause for every failure.** "Finishes or fails visibly" alone is met by a stream that always times out. Seven
  of the fourteen showed only as a `peer_silent` or `fenced` that nothing justified.
- **Striking just after a milestone**, such as a commit or an opening, besides at random times. The windows that matter are
  one sync long.
- **Only some kinds of fault in each seed.** With wipes in every seed, the checks that need a witness would never apply.

AddressSanitizer did not see the write into the freed buffer, because the cipher's assembly is not instrumented. It showed
as heap corruption in the release build, so run both.

One checker was wrong. It called every `fenced` without a rival a violation, but a peer whose state has two histories can
cause one, and no protocol can tell ([delivery](delivery.md)). It now allows exactly that case.

## Does it see faults?

Each of these was planted in the core ([the script](alternatives/planted_faults.py)), and run against the 2,000 seeds of CI.

| Planted fault | Seeds that failed |
| --- | --- |
| No tag check on data | 382 |
| A commit shown before its sync | 234 |
| A stall shown after 1.2 s | 234 |
| An acknowledgement shown before its sync | 232 |
| No checksum on state | 78 |
| Messages not yet handed over kept for a new sender | 64 |
| No fencing | 60 |
| One copy of the state, not two | 53 |
| No check for lost history | 33 |
| No digest check on resuming | 13 |
| No compare-and-swap for epochs | 1 |

## Checking what the calls report

The search once judged only changes of `acknowledged()`. It missed a `flush()` that passed for undelivered bytes: `acknowledged()` was
a true, saved cursor that never changed, and the wrong answer lay in comparing a new queue with it, which the blocking layer did.

Running the blocking calls on threads would have cost the search its determinism and most of its speed. So their logic moved, without the
waiting, into `SendCalls` and `ReceiveCalls`, which both the handles and the search's applications use. Those applications now flush,
run into a queue limit, and sometimes commit only the end. Disks hang as well as fill. The threads and the lock remain with the runtime's tests.

| Planted fault | Seeds that failed, of 2,000 |
| --- | --- |
| The queue limit counts messages until their commit | 234 |
| The saved cursor is shown as acknowledged (the old fault) | 37 |
| A flush behind the receiver never gives up | 10 |
| A delivered stream fails when its receiver reopens (the old fault) | 6 |
| A repeated step is acknowledged without comparing digests | 1 (14 of 20,000) |

It then found these faults.

| Fault | Rate | Fix |
| --- | --- | --- |
| A new attachment made room in the queue without a callback | 1 in 60,000 | Notify there too |
| A finished receiver whose last write had failed reported a hung disk for ever | 1 in 60,000 | An end that is over waits for nothing |
| After a repair, the saved cursor was shown though the new queue cut its messages elsewhere | 1 in 20,000 | Show only cursors that this queue passed through |
| Toward a restarted peer, each Hello left just behind a resent window, and a 6 KB buffer dropped every one | 1 in 30,000 | No bulk data during a silence |
| A flow that paused to let a queue drain could stay silent for good | 1 in 2,000 | Mended in the control law |
| A finished receiver named an epoch before saving it, was killed, and issued it again. A delayed Offer then fenced a healthy sender | 1 in 250,000 | It waits for the save, unless its disk has failed or hangs |

Two checks had to change with the meaning of `acknowledged()`. The saved cursor is now read by a separate opening, and an acknowledgement
may go back, but only on a repairable stream whose receiver lost its place.

## Kinds that it had missed

Testers found losses where an end resumes, seeks back or meets another peer, and the search had no such faults or checks.
It now also plays and judges these:

| Kind | What must hold |
| --- | --- |
| A seek is answered while a flush waits | The flush returns false, and nothing that is lost shows as acknowledged. |
| A sender is opened toward a second receiver, which is not up | Nothing is acknowledged, and it does not finish. |
| Another worker takes the receiver's address | No sender that knows its receiver attaches there. |
| A process is paused before it attaches, and wakes after its successor | The successor is not fenced. |
| The source changes before a repair | The receiver is handed only the bytes that were acknowledged. |

With these, one seed in 40,000 showed a wrong answer in the new code. A receiver with a copy of the same state but another
history fell behind, and its commit showed as acknowledged. The sender now shows such a commit only if its own history has it.
