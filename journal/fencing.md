# Fencing by attempts

## The problem

A process is frozen or cut off, and a successor takes over. Release 0.5 decided which of the two was the later [by their ages](fencing-by-ages.md), and by how long each had been frozen while nobody watched.
A sender that had been away also toured the other addresses of its receiver's name, and a receiver kept a Bloom filter of its addresses. Each of those was a guess.
They left three wrong answers: a replaced process was accepted, a hypervisor could hide the pause, and a reopened sender took any empty receiver. They also caused seven kinds of needless failure or delay.

## The decision

No clock admits anybody. A new process takes over on evidence or on a statement, and is otherwise refused with an error that names the statement. [The protocol](../docs/internals/protocol.md#fencing) has the rules.

| The new process | What admits it |
| --- | --- |
| It is in the holder's folder, and has its lock. | The holder is dead. |
| It is in the holder's folder after a reboot, and found the holder's save there. | The folder's inode and time of birth, which no copy of its files keeps |
| It is on a copy, on an empty folder, or resumes at a cursor that its state does not know. | Only a higher attempt, from a launcher or a shared folder, or `accepts_new_peer` |

The receiver's lease stays, since it only holds a process back. Without it, a frozen receiver handed a buffered message over in 456 of 1,764 histories of a prototype.
A new sender no longer waits, since its receiver changes holders in one step. That wait had only served the rules about freezes.

An attempt shows the order, and not whose attempt it is. After a whole job has restarted on new hosts, every worker has a higher one. So a receiver on an empty folder also needs a name, or a cursor that the sender can check.

## Options

`EverySuccession` plays every history of two or three openings while an elder is away, on seven kinds of folder, and knows their true order.

| Design | Histories | A successor delivered | The elder then delivered |
| --- | --- | --- | --- |
| Release 0.5 with no statement, on four kinds of folder | 71,232 | 54,173 | 647 |
| **No statement** | 86,464 | 52,048 | 5,190, all in the last two pairs below |
| **A launcher's attempts** | 86,464 | 77,824 | 0 |
| **A shared folder,** with two openings | 21,504 | 16,624 | 0 |

With attempts the search also requires that the last two processes deliver in the end, whatever was lost. An earlier version also passed all 86,464 with a shared folder.
We took out ten of the rules, one at a time. Tests failed for nine, and the tenth has since got one.

**Requiring a statement of every program** would make the second row impossible to write. We did not, since the statement that a plain program would add is `accepts_new_peer`, which is weaker than the default:
it lets any new process in. A history in which every process restarts on its own folder has no live predecessor, so there the default is exact.

The second row is worse than release 0.5's in one class. In 5,088 of its 5,190 histories the elder had never attached, and 0.5 refused such a process if it had been frozen for 0.8 s.
That rule failed every healthy sender that was paused before its receiver first started, which is the same history. The other classes shrank, since a successor on a copy or an empty folder is now refused at once.

| Tried or considered | Why not |
| --- | --- |
| Admit any process that has the holder's lock, even with an empty state | About 50 tests of lost states would have needed no change. But an elder that has attached could then go on with a receiver that was wiped twice, which 0.5 refused. |
| Treat a copy like a reboot | It needs no name for the folder. But a copy is how a successor usually starts beside a live predecessor, and a restored peer would then serve that one. |
| Name a folder by its time of birth alone | It would admit the holder's own folder on a mount that renumbers its inodes, which is refused now. But where a file system reports one time for all folders, or copies keep it, every copy would pass. |
| Prove descent by the last two incarnations in the state, as 0.5 did | Three power cuts in a row break the chain. A count of openings has no such limit. |
| Let two ends resume at their cursors on empty folders | Our first version did. Four scripts of a replaced pair start their successors in just that way, and tours had stopped those. A cursor shows that there was a predecessor, so it is now refused. |
| A worker's name on the endpoint, always required | A program that must invent a name gives every worker the same one. The stream's option costs nothing where names are unique already. |
| Take the attempt from the launcher's environment | `TORCHELASTIC_RESTART_COUNT` is counted on each host, and starts at zero on a new one. |
| Take the shared folder's number within the opening call | A call that is then refused would have ended the running stream, and a hung folder would block the caller. The stream takes it in the background, and deals with no peer until then. |
| Look at the shared folder only at each commit | A replaced pair would still hand messages over. So the lease depends on a look too. |

## What cannot be told apart

In each pair, the processes that go on have had the same calls, packets and files. So a rule that stops the first history also fails the second.

| The wrong history | Its healthy twin | What ends it |
| --- | --- | --- |
| Both ends were replaced, and reach each other. | Both were suspended, or cut off from their launcher. | `attempts_folder` |
| The address or name of a new stream leads to another worker, which opens the same stream with the same key. | It leads to the right one. | `receiver_name` |
| A receiver is frozen after `receive`, or its pause is hidden from its clock. Nothing of that is acknowledged. | It is slow. | A conditional write of the effect |
| Two ends start from nothing on empty folders, while an elder lives. Its own peer is then wiped or restored. | For the two, a first start. For the elder, a peer that was late or down. | Attempts |
| A successor starts on a clone of the elder's disk, and the peer is then restored to before it. | For the successor, a reboot. For the elder, a peer that was down. | Attempts |

The last two are the first pair again, in that both ends have lost their place. Neither can be closed by default unless every first start and every reboot needs a statement.
The second is closed by default for any sender that has attached once.

## What the searches found

| Fault of the first version | Fix |
| --- | --- |
| A sender that was admitted again after its receiver's reboot counted as unsaved during the wait for the lease. A clone with the same count of openings then displaced it. | The Offer says whether the sender has saved its state. |
| A sender that saved a referral from an earlier release had the holder but not its identity, and refused it at the next opening. | An identity that is not known refuses nobody. |
| On real disks, a backup that replaced its folder was admitted or refused by chance, since ext4 often gives it the removed folder's inode. A receiver that had lost data then gave `fenced` in place of `history_lost`. | The folder's time of birth must match too, and a loss that cannot be repaired is reported first. |
| **A wrong answer, in one of 100,000 seeds.** A sender that restarted during the wait for a lease counted the wait by the time since boot. That clock had jumped, so the old receiver handed over an acknowledged message. Release 0.5 counted in the same way. | The sender saves the time for which it has really waited. The time since boot now serves only the receiver's lease, which a jump shortens. |
| In five of those seeds, a sender missed the Answer with its new epoch, and took that epoch for a successor's. | No epoch fences a process that has the holder's lock. |
| **A wrong answer, found by a tester.** A job was submitted again on its own folders, and its launcher counted from zero. A frozen elder then had the higher attempt, and took over. | A state keeps the highest attempt that it has admitted. |
| The search itself compared a host's clock with true time, and so put every stale delivery in one excused class. We saw it since the other class was empty. | It uses true time. |

Ages remain in one place. An ephemeral receiver ignores a sender that seems older than its present one, in place of reporting a restart. That can only delay a failure.

After these fixes, 268,000 fresh seeds of the fault search gave no wrong answer, and two needless timeouts. In one, an ephemeral sender was opened 5 µs after a predecessor that lived on, so it seemed the older and was ignored.
In the other, no Hello was answered while one path stayed dead. That has nothing to do with fencing, and we did not trace it further.

## Costs

| Case | Release 0.5 | Now |
| --- | --- | --- |
| A sender on a new folder, or after a reboot | It waited 3.25 s. | At once |
| An end on an empty folder or a copy, with no statement | It went on, at times only after its peer was reopened. | `fenced` |
| A pause before the first attachment, or while the peer is down | `fenced` | It goes on. |
| A standby that was opened before the holder | `fenced` until it was reopened | It takes over by its attempt. |
| Data after a cut of over 3 s | 0.5 s later for each other address of the name, and up to 8 s if the name server hung | At once |
| A replaced pair whose receiver's name has moved | A tour or a lookup often stopped it. | Only a shared folder does. |
| A silent peer | A save every 0.8 s | No saves |
| A stream with a shared folder | | One look after each save, and about one a second |
