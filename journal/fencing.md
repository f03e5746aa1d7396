# Fencing by attempts

[One lease](one-lease.md) has since replaced how the shared folder is read, and brought the lookup after an absence back.

## The problem

A process is frozen or cut off, and a successor takes over. Release 0.5 decided which of the two was the later [by their ages](fencing-by-ages.md), and by how long each had been frozen while nobody watched.
A sender that had been away also toured the other addresses of its receiver's name, and a receiver kept a Bloom filter of its addresses. Each of those was a guess.
They left three wrong answers: a replaced process was accepted, a hypervisor could hide the pause, and a reopened sender took any empty receiver. They also caused seven kinds of needless failure or delay.

## The decision

No clock admits anybody. Each durable opening must state what keeps rivals out: a launcher's attempts or a shared folder, each with the receiver's name, or `no_rivals`. Without that, the call is refused before it sends or saves anything.
A new process then takes over on evidence or on a statement, and is otherwise refused with an error that names what it lacks. [The protocol](../docs/internals/protocol.md#fencing) has the rules.

| The new process | What admits it |
| --- | --- |
| It is in the holder's folder, and has its lock. | The holder is dead. |
| It is in the holder's folder after a reboot, and found the holder's save there. | The folder's inode and time of birth, which no copy of its files keeps |
| It is on a copy, on an empty folder, or resumes at a cursor that its state does not know. | Only a higher attempt, from a launcher or a shared folder, or `accepts_new_peer` |

The receiver's lease stays, since it only holds a process back. Without it, a frozen receiver handed a buffered message over in 456 of 1,764 histories of a prototype.
A new sender no longer waits, since its receiver changes holders in one step. That wait had only served the rules about freezes.

An attempt shows the order, and not whose attempt it is. After a whole job has restarted on new hosts, every worker has a higher one. So attempts need a name.

## Options

`EverySuccession` plays every history of two or three openings while an elder is away, on seven kinds of folder, and knows their true order.

| Design | Histories | A successor delivered | The elder then delivered |
| --- | --- | --- | --- |
| Release 0.5 with no statement, on four kinds of folder | 71,232 | 54,173 | 647 |
| No statement, which is now refused. A false `no_rivals` gives the same. | 86,464 | 52,048 | 5,190 |
| **A launcher's attempts,** with or without `accepts_new_peer` | 86,464 | 77,824 | 0 |
| **A shared folder,** likewise, with two openings | 21,504 | 16,624 | 0 |
| **A true `no_rivals`,** with two openings | 5,376 | 2,883 | 0 |
| The same, with `accepts_new_peer` | 5,376 | 5,376 | 0 |

With a true statement, the search also requires that the last two processes deliver in the end. With attempts or `accepts_new_peer`, that holds whatever was lost.
The tests play only two openings with `accepts_new_peer`. The figure for three is from one run.
We took out ten of the rules, one at a time. Tests failed for nine, and the tenth has since got one.

### Why there is no default

Our first version kept one, and refused only an end that was known to have a predecessor. We argued that a plain program would add `accepts_new_peer`, which is weaker than that default.
That was a wrong guess, since the word that states a fact need not be the one that lifts the checks. The default also took two protections of release 0.5 away without an error: the ages and the tours.

A safe default would have to refuse each moment at which these pairs begin. In each, the processes that go on have had the same calls, packets and files.

| The wrong history | Its healthy twin | What a default would refuse |
| --- | --- | --- |
| Two ends start from nothing on empty folders, while an elder lives. Its own peer is then wiped or restored. In 5,088 of the 5,190, the elder had never attached. | For the two, a first start. For the elder, a peer that was late or down. | Every first start |
| A successor starts on a clone of the elder's disk, and the peer is then restored to before it. | For the successor, a reboot. For the elder, a peer that was down. | Every start after a reboot |
| The address of a new stream leads to another worker, which opens the same stream with the same key. | It leads to the right one. | Every first start |

So every program needs a statement once anyway. One that is asked for only at those moments would let an upgraded job run until its first reboot, and fail then. We ask at each opening.

`no_rivals` is one word for both facts, so that most programs upgrade by one argument. It changes no verdict. We could have deleted the rules about folders, since a true statement needs none of them.
But they stop a false one in all but 5,190 of the 52,048 histories, and a launcher whose count goes back, so they stay.

An ephemeral stream needs no statement. It has no state to which a wrong receiver could add, and claims no peer but the process that has the address, key and name, as a TCP connection does. A `receiver_name` narrows that.

| Tried or considered | Why not |
| --- | --- |
| Take `accepts_new_peer` for the statement | Programs of release 0.5 set it while ages still stopped their predecessors. They would lose that without an error. |
| Take `attempt = 0` for it | It is true of a launcher that kills first, but says nothing of other workers, and a reader cannot tell it from a count that was forgotten. |
| Accept `attempt` without `peer_attempt` | The elder delivered in 144 of 21,504 histories. |
| Accept counts at one end and a shared folder at the other | In 144 again, since the folder tells nothing of the counting end. So the Offer names its kind of statement. |
| Admit any process that has the holder's lock, even with an empty state | About 50 tests of lost states would have needed no change. But an elder that has attached could then go on with a receiver that was wiped twice, which 0.5 refused. |
| Treat a copy like a reboot | It needs no name for the folder. But a copy is how a successor usually starts beside a live predecessor, and a restored peer would then serve that one. |
| Name a folder by its time of birth alone | It would admit the holder's own folder on a mount that renumbers its inodes, which is refused now. But where a file system reports one time for all folders, or copies keep it, every copy would pass. |
| Prove descent by the last two incarnations in the state, as 0.5 did | Three power cuts in a row break the chain. A count of openings has no such limit. |
| Let two ends resume at their cursors on empty folders | Our first version did. Four scripts of a replaced pair start their successors in just that way, and tours had stopped those. A cursor shows that there was a predecessor, so it is now refused. |
| A worker's name on the endpoint, always required | A program that must invent a name gives every worker the same one. `no_rivals` costs less where names are unique already. |
| Take the attempt from the launcher's environment | `TORCHELASTIC_RESTART_COUNT` is counted on each host, and starts at zero on a new one. |
| Take the shared folder's number within the opening call | A call that is then refused would have ended the running stream, and a hung folder would block the caller. The stream takes it in the background, and deals with no peer until then. |
| Look at the shared folder only at each commit | A replaced pair would still hand messages over. So the lease depends on a look too. |

## What cannot be told apart

These are all the [limits of the promises](../docs/promises.md#limits). In each pair, the library's part that must decide has had the same calls, packets, files and clock readings.
It is deterministic in those, so a rule that stops the first history also fails the second, which the promises require to work.

| The wrong history | Its healthy twin | Why nothing differs | What ends it |
| --- | --- | --- | --- |
| A statement is false, or a source changes after it was read. | It is true, and the source stays. | The [pairs above](#why-there-is-no-default) show it for `no_rivals`, and for attempts that all stay zero. The library is given no byte of the earlier source again. | A true statement |
| A whole job is restored, with its cursor. | It runs on from that checkpoint for the first time. | All files and cursors are the checkpoint's. [More](what-only-the-application-knows.md#what-remains) | Nothing, but the effects were lost too. |
| Both ends were replaced, and reach each other. | Both were suspended, or cut off from their launcher. | No packet of a successor reaches either, and their attempts were the latest at their openings. | `attempts_folder` |
| A receiver is frozen after `receive` has returned, and acts after its successor has. | It acts at once. | The library's last step is the return, and the freeze comes after it. | A conditional write of the effect |
| A receiver's pause is hidden from its clock, and `receive` returns a buffered message. | There was no pause. | Its lease reads the same, and no packet need arrive between its waking and the call. Asking the sender for each message would only move the pause to after the answer. | The same |
| A C++ callback hands its collective to another thread, and that meets another call. | A plain thread makes that call while an unrelated callback runs. | The library cannot see who gave a thread its work. [More](places-for-callbacks.md#what-remains) | Starting it in the callback |
| C++ attaches a callback to a future that this backend did not give it. It runs at once on rank 0, and meets rank 1's plain call. | Both ranks mean those calls to meet. | A backend cannot see a callback before it runs. [More](places-for-callbacks.md#what-remains) | Attaching in Python, or to `Work::getFuture()` |
| A hook receives on a tag that its own callback will use too, and gets the message of another rank's callback. | Its own callback receives nothing. | That callback has not begun, and may need a rank that waits for this hook. [More](callbacks-of-hooks.md#what-remains) | A tag or group for the callbacks |
| A signal handler reads a tensor while another thread waits for that call, or while a callback has run for 5 s. | The handler joins that thread, or holds a lock that the callback needs. | The backend sees neither reads nor joins, and holding the thread back hangs the twin. [More](detours-for-collectives.md#what-stays) | A handler that only sets a flag |
| A handler reads a tensor, waits for the call or its callbacks, and reads again. | It waits in order to get the result. | The calls are the same, and only the reads differ. | The same |

## What the searches found

| Fault of the first version | Fix |
| --- | --- |
| A sender that was admitted again after its receiver's reboot counted as unsaved during the wait for the lease. A clone with the same count of openings then displaced it. | The Offer says whether the sender has saved its state. |
| A sender that saved a referral from an earlier release had the holder but not its identity, and refused it at the next opening. | An identity that is not known refuses nobody. |
| On real disks, a backup that replaced its folder was admitted or refused by chance, since ext4 often gives it the removed folder's inode. A receiver that had lost data then gave `fenced` in place of `history_lost`. | The folder's time of birth must match too, and a loss that cannot be repaired is reported first. |
| **A wrong answer, in one of 100,000 seeds.** A sender that restarted during the wait for a lease counted the wait by the time since boot. That clock had jumped, so the old receiver handed over an acknowledged message. Release 0.5 counted in the same way. | The sender saves the time for which it has really waited. The time since boot now serves only the receiver's lease, which a jump shortens. |
| In five of those seeds, a sender missed the Answer with its new epoch, and took that epoch for a successor's. | No epoch fences a process that has the holder's lock. |
| **A wrong answer, found by a tester.** A job was submitted again on its own folders, and its launcher counted from zero. A frozen elder then had the higher attempt, and took over. | A state keeps the highest attempt that it has admitted. |
| **A wrong answer with true attempts and names, found by a tester.** A job restarted, and its hosts got each other's ranks. Each pair then resumed at another worker's cursor, and skipped five messages. The search has only one worker. | A state saves its `receiver_name`, and an opening under another is refused. A file for each name would let it go on, but a renamed stream would then start again with no error. |
| After a change from counts to a shared folder, the saved count refused each successor. | A state saves the kind, and forgets a count of another. |
| The search itself compared a host's clock with true time, and so put every stale delivery in one excused class. We saw it since the other class was empty. | It uses true time. |

Ages remain in one place. An ephemeral receiver ignores a sender that seems older than its present one, in place of reporting a restart. That can only delay a failure.

After these fixes, 268,000 fresh seeds of the fault search gave no wrong answer, and two needless timeouts. In one, an ephemeral sender was opened 5 µs after a predecessor that lived on, so it seemed the older and was ignored.
In the other, no Hello was answered while one path stayed dead. That has nothing to do with fencing, and we did not trace it further.

## Durability is off the training path

Each ephemeral stream had a ledger with no disk and a lease that always held, so a collective's commit went through the code for restarts. Now only a durable end owns a `Durability`, and an ephemeral sender takes a commit in one step.
The `Fence` stays in both, since ephemeral streams need its epochs.

| | Before | After |
| --- | --- | --- |
| Bytes of an `Inbox` and an `Outbox` | 2,456 and 3,224 | 1,704 and 2,528 |
| Instructions of the simulated test of small commits | 23.40 million | 23.33 million |
| Lines | | About 100 more, where we had hoped for 100 fewer |

So the gain is in memory and in what a fix for restarts can touch, and not in speed. To check it, we compared the fault search's traces, packet by packet, and 3,000 seeds are the same.
The first version differed in one of 1,000. A receiver that let a sender go told it the epoch of its rival a round trip sooner, so that two new senders might have replaced each other for ever. No test had failed for that.

## Costs

| Case | Release 0.5 | Now |
| --- | --- | --- |
| A sender on a new folder, or after a reboot | It waited 3.25 s. | At once |
| A durable opening with no statement | It opened. | `invalid_argument` |
| An end on an empty folder or a copy, without a higher attempt or `accepts_new_peer` | It went on, at times only after its peer was reopened. | `fenced` |
| A pause before the first attachment, or while the peer is down | `fenced` | It goes on. |
| A standby that was opened before the holder | `fenced` until it was reopened | It takes over by its attempt. |
| Data after a cut of over 3 s | 0.5 s later for each other address of the name, and up to 8 s if the name server hung | At once |
| A replaced pair whose receiver's name has moved | A tour or a lookup often stopped it. | Only a shared folder does. |
| A silent peer | A save every 0.8 s | No saves |
| A stream with a shared folder | | One look after each save, and about one a second |
