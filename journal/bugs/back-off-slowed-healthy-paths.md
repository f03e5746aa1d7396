# The first back-off slowed healthy paths

**Found by** the tester of [the back-off](../backing-off.md), on real processes. No release had these faults. The scripts are in tests/reproducers.

| Symptom | Cause | Fix | Script |
| --- | --- | --- | --- |
| Where the acks' mark is dropped, a first flush over 50 ms took 26 s. | Each echo began a new trial before the last could end. | One silence has one trial. | `network/dropped-mark-stops-a-long-path` |
| With 150 peers, that fault failed 36 streams. | The endpoint's limit put their trials in line. | A found fault lifts the limit for 2 s. | `network/dropped-mark-among-many-peers` |
| Idle streams failed at 10% loss and 0.3 s. | Heartbeats waited for the whole patience. | A flowing stream adds at most 0.1 s, and any at most a sixteenth of its timeout. | `network/lost-packets-fail-a-stream-on-a-long-path` |
| A repair of that path took 1 s. | Distance counted as lag. | It does not once a reply is overdue. | `network/cut-of-a-long-path-is-repaired-late` |
| A cut within a handshake took 1.4 s to repair. | The wait for the Welcome counted as lag. | Only the spread of Challenges counts. | `network/cut-within-a-handshake-is-repaired-late` |
| 500 absent hosts slowed a live stream's repair. | All shared one budget. | Flows without a session have their own. | `network/absent-hosts-slow-the-repair-of-a-healthy-stream` |
| A kill on a slow path showed after 2.9 s. | Five probes had to be missed, a patience apart. | Probes have no patience once the connection has ended. | `groups/killed-rank-on-a-slow-path-is-noticed-late` |
| After deaths within a cut of 13 s, a shrink took 48 s. | Probing a connection more often shortened its timeout. | All have one timeout. | `groups/death-in-a-cut-of-13-s-shows-only-after-the-silence` |
| A host's ranks died unseen behind a strict firewall. | Their closely probed connections stayed within the host. | The next rank on another host is watched too. | `groups/hosts-ranks-die-unseen-behind-a-firewall-that-forgets` |

The first cure for distance took it off the lag at all times. That tripled the packets of a join toward a slow host, from 1,400 to 4,100, and failed 2% of the search's seeds,
since a queue that stands from the start looks like distance. Taking it off only once a reply is overdue gives 2,100, and fails none of 300.

`FlowBackoff.RetriesQuicklyOnALongPath*`, `FlowBackoff.LearnsNothingFromACutWithinAHandshake` and `MarkedReplies.LoseTheirMarkOnALongPath*` hold three of these in virtual time.
