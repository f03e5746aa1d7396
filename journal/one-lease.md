# One lease for both ends

## The problem

Release 0.6 asked whether a process was replaced in three places: in the background after an opening, after each save, and at a receiver's regular look. Each left a gap, and a pair that woke asked nobody. Testers showed nine losses and wrong answers under true statements.

## The decision

Whatever grants something must have begun after the thing that it grants.

| What is granted | What must have come later |
| --- | --- |
| A peer is admitted. | A look that finds its incarnation in its file |
| A message is handed over. | A look at both ends' files that began after it arrived, within the last 3 s, and after any freeze |
| A save counts. | A look that began after the write |
| A sender that was away echoes again. | A lookup of the receiver's name, or a short patience |

Idle looks grant nothing, so they may be late, run on four threads, and end in any order.

`EveryPairSuccession` replaces either or both ends while their elders run, are frozen or are cut apart, and empties, purges and caches the folder. `EveryChangeOfVersion` mixes the folders and checkpoints of three runs.
We compiled both against release 0.6 too. Its simulated folder could be emptied, but not purged or cached.

| Search | Histories | Broken in 0.6 | Now |
| --- | --- | --- | --- |
| A folder | 2,196 | 816 | 0 |
| A folder on hosts that cache | 2,196 | Not played | 0 |
| Counted attempts, and a name that moves | 336 | 200 | 0 |
| Versions: parts of two sources | 27,780 | 12 | 0 |
| Versions: a flush for another source's bytes | 27,780 | 3,788 | 0 |
| Versions: an unchanged source refused | 27,780 | 376 | 0 |

## Options

| Tried or considered | Why not |
| --- | --- |
| Only a lease of 3 s, with no look for each message | The elder takes what is sent after its successor's opening, so every takeover from a live receiver would fail once. |
| One file for each end, which every opening overwrites | A write that hung and was given up can still land, and would end the rightful holder. |
| Compare the folder's numbers, as a launcher's are | They begin again in a new or emptied folder. |
| Let the first attempt skip the wait for a lease | An emptied folder looks the same, and an elder may hold a backlog. |
| Wait 1 s for the name server after a cut too | Data must move within 250 ms of a repair. A later answer is still heeded. |
| Fail a successor whenever a live elder had taken more than its cursor | Our first version did. It refused a job that restarts from an earlier checkpoint, and one whose elder had only received. Now only a later take or an unacknowledged commit counts. |
| Let a woken elder report the message that it was frozen with | Replacing a frozen receiver would then fail or not by when it wakes. |
| Look the name up before every stream's end | A name may be withdrawn from a healthy receiver. Only `send`, which cannot be given attempts, does it. |

## What remains

Each of these has the same calls, packets and files as its twin, and an expected failure.

| The wrong history | Its healthy twin | Test |
| --- | --- | --- |
| The elder takes a message between its successor's read and its opening, saves it, and commits late or never. | It took the message, and did nothing with it. | `SharedJournal.OpenBug*` |
| An elder that reaches neither its successor's sender nor a folder takes its backlog. | Its host has lost power. Nothing comes from either. | `durable/new-sender-lets-a-successor-repeat-its-elders-backlog` |
| Both ends are replaced but run on, or are away for less than their timeout, and the name has not moved. | Nobody was replaced. | `LikeARightHistory.OpenBugAPair*` |
| The name lists the old receiver beside its successor. | The other address is a standby that waits. Only a visit could tell, and [those failed healthy streams](fencing.md). | `PeerIdentity.OpenBugAnAbsentPair*` |
| The name server answers after the patience has passed. | It is down, and the stream must go on. | `PeerIdentity.AWokenSender*` shows that the late answer ends the pair. |

[The page on fencing](fencing.md#what-cannot-be-told-apart) has the other pairs, which `LikeARightHistory` plays.

## Needless failures that stay

| Failure | Why |
| --- | --- |
| An end on a copied or empty folder is fenced without a higher attempt or `accepts_new_peer`. | It has the files of a successor whose predecessor lives. |
| An end is fenced by an epoch from another history of its peer. | A real successor leaves the same epoch. A folder, a higher attempt or the holder's lock settles it. |
| A sender that repeats messages cannot flush at a place that neither end remembers. | No digest of that place exists, so a changed message would look the same. Saving each place as it is sent would cure the case of a receiver that jumps ahead, at the price of a sync before each send. We did not build that. |
| One in 4,096 cursors from before release 0.3 is taken for a fingerprint. | Beyond the last commit, nothing else says which it is. |
| A finished end that is run again alone fails. | Its peer may have lost the data since. |
| Garbage without a claim gives `diverged`. | It has the bytes, size and times of a user's file. |
