# Fencing by a lease

## The problem

A process is frozen, a successor takes over, and their peer then forgets the successor: its state is lost or restored, or its
host reboots with a wrong wall clock. The sleeper woke, was admitted and delivered stale messages. Two tests showed it. The same
guesses also fenced healthy ends, in 18 of 150,000 seeds of the fault search.

## What cannot be had

Take a sender that is frozen while its receiver is down. In one world nothing else happens. In another, the receiver came back, served a
successor, and was restored from a backup. Both ends then hold the same bytes and see the same packets. So a rule that stops the sleeper
in the second world also fails the healthy end in the first. We fail it, with `fenced` and the advice to reopen the stream. The rest of the
design makes the second world impossible as often as it can, so that few healthy ends fail.

## The argument

[The protocol](../docs/internals/protocol.md#fencing) has the rules. Let S be frozen from before its successor N is opened until N has delivered something.
S wakes and meets a peer P.

- **P served N.** Then S has an old epoch, or it is a newcomer that has been frozen, which must prove that it was opened after N. It cannot have N's
  lock or a state that N saved. Its age is compared across a round trip, so a delayed packet does not make it younger.
- **P restarted, and its state names N.** The same holds, with N's age saved by the time since boot. After a reboot, S would have to be younger
  than P, and it is not.
- **P's state does not name N.** N had another lock than S, which is alive, so N waited 3.25 s after its admission. S was frozen throughout. P was
  opened after that wait, and its state was saved before the wait began. So S has 3 s of freeze for which neither P's life nor P's state accounts, and it has lapsed.

Only lengths of time are compared, each on one host's monotonic clock. Both ends make the last check. A delay can only make the peer's
verdict too lenient, so that one is final when it says "lapsed". It can only make the sleeper's own too strict, so that one waits 0.5 s for fresh credentials.

A freeze is forgiven once the peer has echoed the end's count of wakes. A mere heartbeat would not do, since one may have lain in the socket
since before the successor. An end that was never frozen has no lease to lose, so its peer may be away for the whole timeout.

## A predecessor that the lease does not stop

The lease says nothing of a predecessor S that was only cut off, or that never attached and was frozen for under 0.8 s. Its peer P may forget the successor N.

**What is impossible.** Take two histories. In both, S hears nothing for a time, and then meets a P that has just been opened on an empty or restored disk.

1. P was down all that time. This is every sender that starts before its receiver, and every receiver that comes back late.
2. S was cut off. P served N, and lost its state. N is now dead, frozen or cut off.

S has had the same packets at the same times in both, and P has the same disk. Only N knows the difference, and none of its packets arrives. So S and P
do the same in both, for as long as N stays away. The first must be going within 5 s, so the second is too. No fact can be demanded of the two ends, since neither has it:
a launcher's attempt number for S and N would not help, as P has lost N's. It would take a third party that outlives P's disk. The same holds for a short
freeze in place of the cut, unless each new stream waits as long as the longest freeze that it forgives.

**What was possible.** These three were wrong, and each has a test that failed.

| Case | Before | Now |
| --- | --- | --- |
| N is running and reachable when P returns | S and N raced, and S could deliver first. | A receiver that has just opened keeps a sender waiting for 0.3 s if that went unserved for 3 s before, or for 0.8 s if it is unknown. Of those that wait, the youngest goes first. |
| N was frozen for 3 s, and wakes while P serves S | N lapsed, and **S went on for good**. | P fences both, once a round trip has shown that N is the younger. |
| P lost its state before N came, and N has a copy of S's | N did not wait, so S had no lease. | The state names its last lock, so N tells P of its predecessor, and waits. |

**What a user can still see.** While N is away and P has lost all record of it, P serves S, and hands over and acknowledges its messages. They continue
the history that P still has, by the digest, or the stream fails with `diverged` or `history_lost`. When a sender N returns, S fails with `fenced`. N
then goes on, or fails with `diverged` if S sent other bytes, or with `fenced` if it has lapsed. If N never returns, nothing shows that it existed.

If P loses its state twice within one freeze of under 3 s, and N has an empty disk, nobody waits. That is the first history again: a new stream between new ends.
And the clock must run during a freeze.

## Options

| Option | Why not |
| --- | --- |
| A lease of one timeout, which any silence ends | A wiped disk would cost 30 s, a healthy end would fail when its peer restarts late, and a sleeper that never attached has no lease. |
| No wait, and any freeze toward a new peer is fatal | A hiccup of 0.3 s during a plain restart of the peer would fail the stream. |
| Every first attachment waits too | It would close the first gap above, and add 0.8 s to each new stream and each file. |
| The wait counts from the holder's last packet | Most successors would not wait at all. But the peer could then vouch for nothing after a restart, so a pause of 3 s would fail at any plain restart of the peer. Waiting is the smaller harm. |
| Tell a restored state by its inode or its times | A snapshot of a block device keeps both. |
| A lock that outlasts a reboot | A cloned disk would have the same one. |

None of these was built. Nor was a pardon for an end without history that meets a peer without history, although a pause of 1 s before a first
attachment now fails a healthy job: that is just what a sleeper and a wiped peer see. Waiting as a standby would only delay its stale messages.

A tester on real processes found two more faults. A peer that restarted twice vouched for none of its second life, so it now passes its downtime on.
A peer with an empty state and its application's cursor let a successor in with no wait, so it now presumes a holder.

The downtime that was passed on included all the healthy time before the first restart, since a holder is confirmed only while it is silent. So a peer that was
down for 0.6 s, and later reopened, fenced its frozen holder. Confirming healthy holders too would cost each idle stream a sync every 0.8 s. Instead the peer
also passes on how long its incarnations have watched, and that is subtracted from the time since the freeze began. The result is exact for a freeze that began
before the watch. It is too lenient for a later one, so the watch starts afresh once its gaps add up to a lease. 100,000 seeds pass.

A sender that has saved the end still waits for a receiver with an empty state, so five finished files take 18 s. It does not know that the last receiver has
finished. Without the wait, that one could wake within its lease, meet a restored sender, and displace a successor in mid-repair.

## Costs

| Case | Before | Now |
| --- | --- | --- |
| A restart in the same folder | At once | At once |
| A new or copied folder, or a reboot | At once | 3.25 s |
| A freeze of 3 s while the peer is down, or one across the peer's reboot or move | It went on. | `fenced` |
| A receiver that opens 3 s after it ended, or 0.8 s after a sender that it does not know | At once | 0.3 s |
| A silent peer | No saves | One save in 0.8 s for each stream, and at most 200 a second for an endpoint |

The wait of 0.3 s cannot be shorter. An idle successor finds its restarted receiver after a heartbeat and a reconnection, which take up to 0.2 and 0.1 s. With waits of 250, 220 and
150 ms, the tests of successors had 6, 16 and 35 failures. So a job now resumes 0.33 s after an hour's outage of its receiver. Its test had allowed 0.30 s, and now allows 0.35 s.

## What the fault search found

Each of the 18 false `fenced` and both false `peer_silent` had a jump of a monotonic clock. That looks like a freeze, and made an end seem older than its own dead
predecessor for good. Now the lock proves the order, and a freeze that the peer has vouched for is dropped. A jump of over 3 s that no peer has vouched for still fails the end, as
the freeze that it cannot be told from must. The checker allows `fenced` for such a freeze, by the true times of the pauses and of the peer's processes.

The other two seeds were the checker's. It gave a finished sender that repeats its messages alone a new timeout only at an acknowledgement, and not for each
message. Three more gaps showed then: such a sender gets room in a full queue only at the timeout, its end may be saved though no run was shown that, and a clock jump erased the checker's note of a pause.

The search now plays a successor that its peers forget, and checks that a sleeper which was replaced neither attaches nor delivers. That check is not made if
the peer's own monotonic clock has jumped. It found these faults in the first version of the lease:

| Fault | Fix |
| --- | --- |
| A sleeper that was opened 1 ms before its successor fell within the allowance for drift, and was admitted. | A frozen newcomer must be certainly later, and not just possibly so. |
| A sleeper that never attached passed, because less than 0.8 s of its long freeze was unwatched. | Any unwatched part counts. |
| A receiver that had lapsed never failed, because two senders took turns to restart its wait for fresh credentials. | One wait for all peers |
| A successor skipped its wait once the stream had ended, and a restore then let the sleeper in. | Only a stream that had ended before the admission skips it. A wait there too made a rerun of five finished files take 17 s. |
| A paused successor that was 30 ms younger than its predecessor could never prove it, since Offers are 50 ms apart. | An Offer adds the time since the last refusal to that refusal's clock reading. |

Two of 30,000 later seeds (7016348 and 7016392) end in a `fenced` that the checker does not allow. Both have a jump of a monotonic clock, and both also fail without the
rules for a forgotten successor. In the first, a receiver has two jumps and a pause of 2 s while its sender is wiped. In the second, one that has never attached has a jump just before its
sender is restored. Each probably measures a freeze just over its limit, where the checker counts one just under. Neither is fixed.
