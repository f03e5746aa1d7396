# Fencing by ages and freezes

This is the design of release 0.5. [Fencing by attempts](fencing.md) has replaced all of it but the receiver's lease.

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

[The protocol](../docs/internals/protocol.md#fencing) has the rules.

**A receiver's hand-overs.** A receiver R hands a message over only within 3 s of a stamp that its sender has echoed. The sender echoes only while R is its holder, and only after saving that.
So it admits a successor after R's last stamp, and keeps that one waiting for 3.25 s, also across its own restart. R has stopped by then, whatever kept it away.
Release 0.4 judged a lease only at an admission, and only after a freeze that it had noticed, so [it was no lease](bugs/replaced-receiver-handed-messages-over.md).

**A process that wakes.** Let S be frozen from before its successor N is opened until N has delivered something.
S wakes and meets a peer P.

- **P served N.** Then S has an old epoch, or it is a newcomer that has been frozen, which must prove that it was opened after N. It cannot have N's
  lock or a state that N saved. Its age is compared across a round trip, so a delayed packet does not make it younger.
- **P restarted, and its state names N.** The same holds, with N's age saved by the time since boot. After a reboot, S would have to be younger
  than P, and it is not.
- **P's state does not name N.** N had another lock than S, which is alive, so N waited 3.25 s after its admission. S was frozen throughout. P was
  opened after that wait, and its state was saved before the wait began. So S has 3 s of freeze for which neither P's life nor P's state accounts, and it has lapsed.

Only lengths of time are compared, each on one host's time since boot, which goes on during a suspension. Both ends make the last check. A delay can only make the peer's
verdict too lenient, so that one is final when it says "lapsed". It can only make the sleeper's own too strict, so that one waits 0.5 s for fresh credentials.

A freeze is forgiven once the peer has echoed a stamp from after it. A mere heartbeat would not do, since one may have lain in the socket
since before the successor. An end that was never frozen waits for a peer whose state names it for the whole timeout.

**A process that was cut off.** It cannot know whether it was replaced. But it can see that a peer's state does not name it, and then it refuses that peer.
Release 0.4 called this case impossible, since a peer that was merely down and lost its disk looks the same. That showed only that one must choose between a stale delivery and a
needless failure. We now choose the failure, as for a frozen end.

We first meant to refuse every such peer, which needs no clock. That fails the plainest failover, to a standby with an empty folder, and four scripts of the faults need that failover to set up their cases.
So an end still accepts a new peer while its lease runs, since no peer that knew it can have served a successor yet. A lease says nothing about *which* worker answers, so a receiver must also show
the stream's cursor, or answer at another address of the name. An opening counts as the start of a lease too, so a process that restarted in its folder refuses an empty peer that was opened 3 s after it.
That rule is off after a reboot of its own host. The peer must then be the younger to prove its order, and the fault search showed the two ends asking each other to reopen in turn.

Refusing a forgotten *successor* made things worse at first: its predecessor, which the restored state did name, was then served. So a former holder that is refused still leaves its age behind.

## What remains

`EverySuccession` plays 71,232 histories of two or three openings on whole endpoints, and knows their true order. A successor delivered in 54,173. The predecessor then delivered in 647, all in the first three classes below.
It also fails if the check of the lease, the proof of age, the refusal of a new peer or the rule on freezes is taken out, or if the wait is cut to 2 s.

| Class | Histories | The healthy run that looks the same |
| --- | --- | --- |
| The predecessor never attached, was cut off or frozen for under 0.8 s, and its peer has forgotten the successor. | 432 | A sender that starts before its receiver |
| It was cut off, and its peer was restored from a copy that names it. | 115 | A peer that was down for a while |
| It was away for under 3 s, and the successor was served by a peer that never knew the predecessor. | 100 | A new stream between new ends, beside a quick failover |
| Both ends were replaced, and still reach each other. | Not searched | A job that was suspended, or whose switch was down |

In each, the two ends have had the same packets at the same times and hold the same files as in the healthy run, so they must do the same. The third could be closed by making every new stream wait 3.25 s.
In the fourth, only the receiver's name can tell, so a sender that has lost its lease [resolves it again](bugs/replaced-pair-served-each-other.md). It also asks any standby that the name lists. That does not help while the name lists only the old receiver.

A fact from outside closes the first three. A launcher tells each opening its own attempt and its peer's latest, since a peer that loses its state is started again and can be told again.
An earlier version of this page denied that. `EverySuccession` plays the same 71,232 histories again with attempts, and then excuses no class. The third class needed one more rule: an attempt above zero
shows that there was a predecessor, so its successor waits out a lease even at an empty peer. Attempts cannot be the default, since a person who runs a program again has none, and the two ends' launchers may count differently.
They do not close the fourth class, where neither end is told anything. Nothing at all stops a process that is frozen between `receive` and its effect, or a pause that a hypervisor hides from every clock.

The tester of the operator's tools froze a receiver for only 0.5 s, and moved its name to a successor. The sender never noticed, so the old receiver went on alone, and nothing was delivered twice.
We did not make a healthy sender follow its name: a name server that returns some of a name's addresses in turn would then move healthy streams.

## Successors that a peer has forgotten

These three were wrong in the first version of the lease, and each has a test that failed.

| Case | Before | Now |
| --- | --- | --- |
| N is running and reachable when P returns | S and N raced, and S could deliver first. | A receiver that has just opened keeps a sender waiting for 0.3 s if that went unserved for 3 s before, or for 0.8 s if it is unknown. Of those that wait, the youngest goes first. |
| N was frozen for 3 s, and wakes while P serves S | N lapsed, and **S went on for good**. | P fences both, once a round trip has shown that N is the younger. |
| P lost its state before N came, and N has a copy of S's | N did not wait, so S had no lease. | The state names its last lock, so N tells P of its predecessor, and waits. |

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
| A restart in the same folder | At once | One sync |
| A backlog whose sender has been silent for 3 s | It was handed over. | It waits. |
| A peer returns with an empty folder, or an older standby takes over | It went on. | `fenced`, until the stream is reopened |
| A sender is reopened toward another address | At once | 3.25 s |
| A new or copied folder, or a reboot | At once | 3.25 s |
| A freeze of 3 s while the peer is down, or one across the peer's reboot or move | It went on. | `fenced` |
| A receiver that opens 3 s after it ended, or 0.8 s after a sender that it does not know | At once | 0.3 s |
| A silent peer | No saves | One save in 0.8 s for each stream, and at most 200 a second for an endpoint |

The wait of 0.3 s cannot be shorter. An idle successor finds its restarted receiver after a heartbeat and a reconnection, which take up to 0.2 and 0.1 s. With waits of 250, 220 and
150 ms, the tests of successors had 6, 16 and 35 failures. So a job now resumes 0.33 s after an hour's outage of its receiver. Its test had allowed 0.30 s, and now allows 0.35 s.
The wait has since gained 10 ms for the handshake, without which one phase of the heartbeat lost the race.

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
sender is restored. Each probably measures a freeze just over its limit, where the checker counts one just under. The second still fails.
