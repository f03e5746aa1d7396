# The journal

Each page records one design decision: the problem, the options, what was measured and what failed. Its figures belong to
the code of that time, and [the results](../docs/results.md) have the current ones. Older pages use
[older words](vocabulary.md). [alternatives/](alternatives/README.md) keeps the designs that lost.

## Start here

| Question | Read, in this order |
| --- | --- |
| Why do jobs fall into turns? | [Why turns emerge](00-why-turns-emerge.md) |
| Why is the control law as it is? | [The small law](small-law.md), [the bound](bound.md), [the price law](merged-price-law.md), [one price](one-price.md) |
| Why not build on TCP or QUIC? | [A transport on UDP](own-udp-transport.md), [many paths](many-paths.md) |
| How does delivery survive crashes? | [Delivery](delivery.md), [fencing](fencing.md), [resuming](resuming.md) |
| How does a job survive a lost rank? | [One failure detector](one-failure-detector.md), [shrinking](shrinking.md) |
| What limits the speed? | [The cost of a byte](cost-of-a-byte.md), [shards against the limit](shards-against-the-limit.md), [plans](plans.md) |
| Where does it fall short? | [Real machines](real-machines.md), [a wide group](wide-group.md), [true scale](true-scale.md) |
| How are the promises checked? | [The fault search](fault-search.md), [the independent check](independent-check.md), [its outcome for 0.4](independent-check-0.4.md) |
| Has this bug been seen before? | `grep -ril WORD journal/bugs`. Each bug has a page, named after its symptom. |

The rest of this page lists every decision by subject: [the control law](#the-control-law), [the protocol](#the-protocol),
[the data path](#the-data-path-and-the-runtime), [collectives](#collectives), [interfaces](#interfaces), [the lab](#the-lab) and
[checking](#checking-and-maintaining). [Earlier control laws](#earlier-control-laws) come last.

## The control law

| Page | Decision | Status |
| --- | --- | --- |
| [00-why-turns-emerge](00-why-turns-emerge.md) | Give a burst more weight as it progresses, so that any offset between jobs grows. | Stands |
| [small-law](small-law.md) | Set the rate to a bid divided by a power of the queue, and give each job a budget of weight. | Stands |
| [one-law](one-law.md) | Replace that law and its estimators with one loop, one curve, and a level that follows the noise. | Stands |
| [sharing-a-policer](sharing-a-policer.md) | Behind a policer, bear more loss the slower the flow is, and let data be the probes. | Stands |
| [the-loop](the-loop.md) | Cure the loop's faults at their causes: keep its own swings out of the noise, and its fictions out of the share. | Stands |
| [noise-at-any-rate](noise-at-any-rate.md) | Measure spikes against one delay on each side, and let the level rise gently and then no more. | Stands |
| [the-rate-alone](the-rate-alone.md) | A late burst bids more for a few round trips, to measure its link in place of guessing it. | Stands |
| [wide-jobs](wide-jobs.md) | Bring the floor late, keep the age of reports out of the lead, and do not take hashed paths for noise. | Stands |
| [law-between-machines](law-between-machines.md) | Whether that law takes turns between real machines, and where the time goes. | Measured |
| [before-the-landing](before-the-landing.md) | Keep the new law's failures and their suspected causes. | A record |
| [attacks-on-the-law](attacks-on-the-law.md) | Let sparse timings lower the noise, take no queue for an outage, and keep the floor from a vain lead. | Stands |
| [landing-the-law](landing-the-law.md) | Land it, mostly by taking changes back, although some rows are worse than release 0.5's. | Stands |
| [many-jobs-on-many-machines](many-jobs-on-many-machines.md) | Whether wide rings take turns on 32 machines, also under faults, and where the time goes. | Measured |
| [hosts-that-stall](hosts-that-stall.md) | Widen the window and soften the lead on such hosts, but keep the level. | Stands |
| [merged-price-law](merged-price-law.md) | Use one curve for all rates, learn the buffer, and wrap the law in its guard. | Stands |
| [one-price](one-price.md) | What each flow estimated by itself set its share, at true rates and in long bursts. | Stands |
| [late-floor](late-floor.md) | Why the price law misses its targets, and a patch for long bursts, crowds and overload. | Partly merged |
| [honest-baseline](honest-baseline.md) | Keep from `fair` what favours the first burst, and show exact shares and TCP beside it. | Part of the paced law |
| [a-queue-for-each-host](a-queue-for-each-host.md) | Where jobs share no queue, let the burst that came second wait. | Part of the paced law |
| [bound](bound.md) | Apply the floor last, and detect competing traffic by drains that all flows make together. | Stands |
| [delay-floor](delay-floor.md) | Correct the measured queue for packet size, the sender's own lead, clock drift and jitter. | Stands |
| [busy-hosts](busy-hosts.md) | Keep the host's transmit queue filled, so that a descheduled sender does not idle the link. | Stands |
| [job-progress](job-progress.md) | Report the progress of a job's slowest flow in its acks, and to two ranks by turns while it loses time. | Stands |
| [turns-for-groups](turns-for-groups.md) | Let a group state each call, and keep the bid of flows that divide one. | Stands |
| [uneven-clusters](uneven-clusters.md) | Measure crowds on the new law, and try to close the uneven gap. | Not met |
| [short-buffers](short-buffers.md) | Fit fast flows to short buffers, and end their false policers and contests. | Partly met |
| [the-gate](the-gate.md) | Judge the landed law against release 0.5, row by row. | Partly met |
| [learning-bursts](learning-bursts.md) | Learn an undeclared burst from the byte distance between long pauses. | Narrowed by training-styles |
| [training-styles](training-styles.md) | Treat an iteration as one burst only if it has a long pause. | Stands |
| [long-bursts](long-bursts.md) | Limit the length that lowers a burst's weight, so that long bursts take turns too. | Not yet enough |
| [overlapped-buckets](overlapped-buckets.md) | Let buckets that are sent during computing give way. | Simplified by training-styles |
| [hints](hints.md) | Let a job say when it computes, and judge the law on real PyTorch jobs. | Stands |
| [patient-buckets](patient-buckets.md) | Let a bucket that can wait yield within a few round trips, and trace what real jobs still lose. | Stands |
| [bytes-that-are-not-progress](bytes-that-are-not-progress.md) | Count only acknowledged bytes as a burst's progress. | Stands |
| [real-rings](real-rings.md) | Allow for a real thread's passes, where a buffer holds only a few batches. | Stands |
| [switch-class](switch-class.md) | Mark the data, and run no guard where the operator gives it a class. | Stands |
| [level-beside-tcp](level-beside-tcp.md) | In the new law, let the level follow the queue that outlasts a drain. | Replaced by hard-drain-test |
| [hard-drain-test](hard-drain-test.md) | Compete only once a queue has outlasted every flow's drain, and then claim a window. | Stands |
| [false-contests](false-contests.md) | Make a draining flow really yield, and let claims end their contest together. | In use |
| [law-on-real-sockets](law-on-real-sockets.md) | Rest below a policer, and push back where TCP locks a flow out of a fast link. | Partly met |
| [real-machines](real-machines.md) | Ask four machines whether jobs take turns and collectives beat TCP. | Mostly they do not |
| [late-bursts](late-bursts.md) | Let every estimate recover, and tell a cable's loss and a crowd's queue by evidence. It ends with the next steps. | Stands |
| [false-claims](false-claims.md) | Discount signs of TCP during a flood and on a long path. No fallback to an equal share. | Stands |
| [searching-the-law](searching-the-law.md) | Screen many changes of the law at once, and keep only those that cost nothing beside TCP. | Stands |
| [wearing-off](wearing-off.md) | Let all that a flow learns fade. It says where work on the bound stands. | Stands |
| [steady-tests-of-the-law](steady-tests-of-the-law.md) | Judge enough seeds that a test's verdict holds on fresh ones. | Stands |

## The protocol

| Page | Decision | Status |
| --- | --- | --- |
| [own-udp-transport](own-udp-transport.md) | Build a transport on UDP, with one-way sessions and idempotent frames. | Stands |
| [wire-version-2](wire-version-2.md) | Give frames a length and the handshake options, and refuse other versions explicitly. | Stands in version 4 |
| [delivery](delivery.md) | Acknowledge only what both ends have saved, and fence old incarnations. | Stands |
| [fencing](fencing.md) | Require a statement about rivals, admit a new process only by its own folder or by that, and wait out the last receiver's lease. | Stands |
| [fencing-by-ages](fencing-by-ages.md) | Order processes by their ages, and fail an end that was frozen unwatched for longer than a lease. | Replaced by [fencing](fencing.md) |
| [resuming](resuming.md) | Keep one kind of digest, remember only commits, and let a cursor name its issuer. | Stands |
| [waits-that-cannot-end](waits-that-cannot-end.md) | Have each heartbeat say what its end is waiting for. | Stands |
| [many-nics](many-nics.md) | Carry one session over all of a host's NICs, and divide its data by their delays. | Stands |
| [many-paths](many-paths.md) | Spread each flow over 32 source ports, and measure each path's detour. | Stands |
| [packet-size](packet-size.md) | Suspect the MTU on loss, and settle it with probes. | Stands |
| [windows-on-long-paths](windows-on-long-paths.md) | Leave what the wire holds out of the receiver's window, and scale the collectives' windows with the round trip. | Stands |
| [many-peers](many-peers.md) | In an incast, grant large windows to a few senders at a time. | Stands |
| [spare-turns](spare-turns.md) | Issue spare grants early, so that the link does not idle between them. | Stands |
| [names](names.md) | Resolve a host name in the background, and try its addresses one at a time. | Stands |
| [answering-for-finished-transfers](answering-for-finished-transfers.md) | Let a running peer answer for the finished transfers of its folder. | Stands |
| [what-only-the-application-knows](what-only-the-application-knows.md) | Refuse to resume until a sender has shown or named its source, and a receiver has said where it stands. | Stands |
| [limits-of-the-threat-model](limits-of-the-threat-model.md) | Say which suspected holes lie outside the threat model. | Stands |
| [bytes-that-are-not-checked](bytes-that-are-not-checked.md) | Add no check to shared memory or to decryption in place. | Stands |
| [one-lease](one-lease.md) | Let only the lease ask whether a process was replaced, at both ends. | Stands |
| [backing-off](backing-off.md) | Lengthen every retry and probe by one rule, from the peer's delay and losses. | Stands |

## The data path and the runtime

| Page | Decision | Status |
| --- | --- | --- |
| [lanes](lanes.md) | Keep the protocol on one thread, and hand encryption and system calls to others. | Stands |
| [shared-memory](shared-memory.md) | Carry the streams of one host in a session over shared rings. | Stands |
| [sending-in-place](sending-in-place.md) | Lend batches to the kernel with `vmsplice`. | Removed |
| [cost-of-a-byte](cost-of-a-byte.md) | Prefetch around the cipher and a task's records, and read on as few lanes as keep up. | Stands |
| [digest-on-lanes](digest-on-lanes.md) | Let lanes digest parts of a durable stream, and check a cached file on several threads. | Stands |
| [second-cipher](second-cipher.md) | Use only Libgcrypt's AES-OCB, since a second library gained under 20%. | Stands |
| [small-messages](small-messages.md) | Put several packets in one datagram. | Stands |
| [shards](shards.md) | Run several cores as one sender, and deal a pair's large messages among them. | Stands |
| [shards-against-the-limit](shards-against-the-limit.md) | Measure bare UDP as the limit, keep the names of stripes fixed, and keep all busy threads apart. | Stands |
| [interface-gaps](interface-gaps.md) | Count only the application's time as a gap between calls, and wake lanes for a busy paced sender. | Stands |
| [polling](polling.md) | Poll for replies and for fast flows, and only on a spare core. | Stands |
| [one-owner](one-owner.md) | Queue calls for the core's owner, and retry a blocked one when its stream changes. | Stands |
| [wake-ups](wake-ups.md) | Let a blocked caller serve the socket. | Stands |
| [hosts-and-sockets](hosts-and-sockets.md) | Hold back packets to hosts that ARP cannot find, and name the interface in each send. | Stands |
| [exiting](exiting.md) | Drop OpenSSL, whose exit handler crashed a running endpoint. | Stands |
| [forked-children](forked-children.md) | Make an inherited endpoint inert in a forked child. | Stands |
| [kernel-and-library-assumptions](kernel-and-library-assumptions.md) | Check each assumption about Linux, the ciphers and PyTorch against its source. | Stands, but intel-ipsec-mb is gone |

## Collectives

| Page | Decision | Status |
| --- | --- | --- |
| [collectives](collectives.md) | Describe each algorithm as a plan of steps, and name the rank that failed. | Stands, except for its lanes |
| [plans](plans.md) | Reduce within each host, then in rows of hosts, and send through one rank for each NIC. | Stands |
| [measured-rates](measured-rates.md) | Plan by the rate that timed calls carry in their closing tokens, and take the ring until then. | Stands |
| [sites](sites.md) | Reduce within each site and cross once. Find sites only from large gaps. | Stands |
| [kernels](kernels.md) | Convert float16 in the processor, and give ordinary values a plain average. | Stands |
| [split-flows](split-flows.md) | Pace up to 64 flows of an all-to-all at their parts of the NIC, and keep them in step. | Stands |
| [collectives-on-few-cores](collectives-on-few-cores.md) | Use one transport for all of a rank's lanes, served by the caller. | Stands |
| [order-of-collectives](order-of-collectives.md) | Let collectives overlap unless they share memory or a size class. | Changed: they end in the order of their calls, and share a size class |
| [groups-at-the-edges](groups-at-the-edges.md) | Average without overflow, and let a rank exit once it has done its part. | Stands |
| [one-failure-detector](one-failure-detector.md) | Probe peers from one monitor for each endpoint, and address groups by seats. | Stands |
| [shrinking](shrinking.md) | Agree on a group's next generation by Paxos over the detector's connections. | Stands |
| [public-addresses](public-addresses.md) | Ask at a member's private and public address which leads to it, and let the answers show the public ones. | Stands |
| [who-goes-on](who-goes-on.md) | Obey a coordinator, and let a program name the rank whose side goes on. | Stands |
| [last-calls](last-calls.md) | End the waits that a change dooms by announcing each rank's last call. | Stands |
| [waits-and-failures-that-stay](waits-and-failures-that-stay.md) | Keep the waits and failures of groups whose fixes would break a right program. | Stands |
| [large-idle-groups](large-idle-groups.md) | Let idle streams sleep, and probe only the next rank often. | Stands |
| [wide-group](wide-group.md) | Run 1,024 ranks on 128 machines. They join and survive lost machines, but large sums are far from the limit. | A record |
| [ending-a-call](ending-a-call.md) | Leave last words in TCP, and wait for no acknowledgement. | Stands |
| [short-calls](short-calls.md) | Let chunks share their replies with the closing tokens, send by rendezvous, and poll only on a sound peak. | Stands |
| [polling-through-a-call](polling-through-a-call.md) | Poll for as long as a small call's messages keep coming. | Stands |
| [deaths-that-cannot-show-sooner](deaths-that-cannot-show-sooner.md) | Wait for the limit wherever a healthy job would look the same as a death. | Stands |
| [signed-connections](signed-connections.md) | Let only a signed TCP close free a vote. | Stands |
| [places-for-callbacks](places-for-callbacks.md) | Let a C++ callback start collectives only in the groups that it names, and give C++ only futures that are done. | Stands |
| [time-at-full-size](time-at-full-size.md) | Where the time of 60 real jobs on 50 machines goes. | A measurement |

## Interfaces

| Page | Decision | Status |
| --- | --- | --- |
| [portable-wheel](portable-wheel.md) | Link Debian's archives with a compiler for glibc 2.28, and keep the system's C++ runtime. | Stands |
| [interfaces-and-packages](interfaces-and-packages.md) | Copy Python's mutable buffers by default, and build the wheel with scikit-build-core. | Stands |
| [waiting-on-many-streams](waiting-on-many-streams.md) | Offer a level-triggered watch for each blocking call. | Stands |
| [statistics-and-events](statistics-and-events.md) | Describe each statistic once, keep a ring of events, and export only the public interface. | Stands |
| [status](status.md) | Have each process write its activity to a folder, and judge the files with pure functions. | Stands |
| [record-of-waits](record-of-waits.md) | Record whom each rank waits for, and let `status` and the alerts judge the same facts. | Stands |
| [pytorch-backend](pytorch-backend.md) | Separate copying a result back from running the caller's callbacks. | Stands |
| [putting-handlers-off](putting-handlers-off.md) | Have a handler wait for pending calls, or put it off. It replaces the detours of collectives. | Stands |
| [callbacks-and-streams](callbacks-and-streams.md) | End a device's callback when its kernels have run. | Stands |
| [device-tensors](device-tensors.md) | Let the group ask for each chunk of a device's tensor, and end a call when its copies have ended. | Stands |
| [handlers-and-pairing](handlers-and-pairing.md) | Run signal handlers after a wait, and pair collectives by their calls, with labels. | Stands |
| [nccl-plugin](nccl-plugin.md) | Use one endpoint for each process and interface, and agree keys through NCCL's handles. | Its keys are replaced by users-key, and its staging by nccl-speed |
| [nccl-speed](nccl-speed.md) | Receive in place, serve between NCCL's steps, and give each direction a shard. | Stands |
| [two-classes](two-classes.md) | Take turns over RDMA by sending a burst's first 24th in a low class, which is announced in band. | Stands |
| [limits-of-groups-that-stay](limits-of-groups-that-stay.md) | Count a one-way NIC as failed, and keep the waits whose healthy twins look the same. | Stands |
| [nccl-source-checks](nccl-source-checks.md) | Keep receiving in place, and confirming heads, which NCCL's source shows to be safe. | Stands |
| [users-key](users-key.md) | Derive every job's key from a file that is made at first use, and keep NCCL's forward secrecy. | Stands |
| [doctor](doctor.md) | Measure a fabric with the doctor's own probes, apart from the transport. | Stands |
| [transfer-proofs](transfer-proofs.md) | Have `send` remember its receivers, and read the file again before it reports success. | Stands |
| [named-transfers](named-transfers.md) | Have the user name each transfer, and guess nothing from paths. | Stands |
| [sources-in-memory](sources-in-memory.md) | Hold a read lease on a source in memory, or refuse it. | Stands |
| [holding-handlers](holding-handlers.md) | Hold signal handlers while a collective is unfinished, up to a limit. | Replaced by detours-for-collectives |
| [detours-for-collectives](detours-for-collectives.md) | Move a stalled collective to other memory when a signal handler is due. | Stands |
| [callbacks-of-hooks](callbacks-of-hooks.md) | Stop a DDP hook's callbacks at their first collective, with no clock, and refuse races that have no labels. | Stands |

## The lab

| Page | Decision | Status |
| --- | --- | --- |
| [trial](trial.md) | Answer whether Taketurns helps by playing periodic jobs on it and on TCP between the real hosts. | Stands |
| [simulator](simulator.md) | Leave payloads out, use a timing wheel, and run shards in parallel. | Stands |
| [true-scale](true-scale.md) | Move whole batches in the simulator, and play large clusters at true rates, where wide rings miss their turns. | Stands |
| [software-switch](software-switch.md) | Compute exact packet times, and wake in coarse rounds. | Stands |
| [kernel-fabric](kernel-fabric.md) | Compare with the kernel's TCPs on namespaces, veth and tbf, in equal batches. | Stands |
| [polled-links](polled-links.md) | At true rates, time the kernel fabric's links from a poller, and check bursts while the job computes. | Stands |
| [lab-fabrics](lab-fabrics.md) | Play ECMP, classes, policers and delay on all three fabrics. | Stands |
| [lab-barrier](lab-barrier.md) | Use a mesh barrier for small jobs and a star for large ones. | Stands |
| [lab-recovery](lab-recovery.md) | Have workers exchange state, and begin a new generation when history is lost. | Stands |
| [many-hosts](many-hosts.md) | Let hosts meet in a tree, and each compute the same placement. | Stands |
| [lab-authentication](lab-authentication.md) | Tag the traffic between hosts with the user's key, and refuse replays. | Stands |
| [crowded-machine](crowded-machine.md) | Pin processes to cores on a crowded machine, and rebalance during the run. | Stands |
| [trusting-a-run](trusting-a-run.md) | Distrust a run if over 1% of its timers are late by a twentieth of the buffer. | Stands |
| [measured-hosts](measured-hosts.md) | Simulate late wake-ups, interrupts, the cost of batches and a NIC that blocks, on request. | Stands |
| [central-order](central-order.md) | Compare with a central scheduler in a fluid model. | Stands |
| [explaining-verdicts](explaining-verdicts.md) | Call only jobs in turns settled, name absent workers, and give each untested promise a reason. | Stands |
| [estimating-the-gain](estimating-the-gain.md) | Compare with TCP of several connections, over seeds. | Stands |
| [judging-a-run](judging-a-run.md) | Judge from the logs, refuse unreadable lines, and report the jobs left out. | Stands |

## Checking and maintaining

| Page | Decision | Status |
| --- | --- | --- |
| [fault-search](fault-search.md) | Search seeded faults in the simulator, and demand a real cause for every failure. | Stands |
| [size-of-the-library](size-of-the-library.md) | Search for dead and repeated code with tools. There is hardly any, so only mechanisms could go. | A record |
| [independent-check](independent-check.md) | Check the promises on real processes, with no code shared with the other tests. | Stands |
| [independent-check-0.4](independent-check-0.4.md) | Check changing groups, NICs, both plugins and the status from outside, with directed faults beside random ones. | Stands |
| [independent-check-0.5](independent-check-0.5.md) | The rig found no loss, wrong answer or crash in release 0.5, under 1,735 faults. | Stands |
| [independent-check-0.6](independent-check-0.6.md) | Check sites, plans, attempts, anchors and devices from outside, and keep a floor under heavy loss beside TCP. | Stands |
| [ci](ci.md) | Run CI in two phases: all that bears a busy machine, and then the tests in real time. | Stands |
| [vocabulary](vocabulary.md) | Use the field's terms in the code, each with one meaning. | Stands |
| [short-manual](short-manual.md) | Keep what users need in the manual, and leave timers and options to the headers and `--help`. | Stands |
| [promises](promises.md) | List what release 0.2 promised, with the labels that the bugs and reproducers cite. | A record |
| [earlier-results](earlier-results.md) | Keep the figures of builds before release 0.6, many of which were not measured again. | A record |
| [bugs/](bugs) | Give each bug a page: how it showed, its cause, its fix, the cost and the test. | A record |
| [cost-of-correctness](cost-of-correctness.md) | Keep the fixes of release 0.3, although some cost speed. | Stands |
| [finds/](finds) | Keep the testers' reports on release 0.2, with the causes as they read them. | A record |
| [restored-tests](restored-tests.md) | Count expected failures apart, and restore the tests that 0.4 loosened. | Stands |
| [weakened-promises](weakened-promises.md) | Restore each promise that 0.4 weakened, or list it as a known issue or a cost. | Stands |
| [cost-of-evidence](cost-of-evidence.md) | Keep the fixes after 0.4, at their measured cost. | Stands |
| [release-0.6](release-0.6.md) | Time the release against 0.5, cure three regressions of the law, and check upgrades and packages. | Stands |

## Earlier control laws

| Page | Decision | Status |
| --- | --- | --- |
| [urgency-in-the-fluid-model](urgency-in-the-fluid-model.md) | Search for the law's terms in a fluid model. | Replaced by urgency-in-packets |
| [urgency-in-packets](urgency-in-packets.md) | Fit those terms to real queues. | Replaced by flatter-shares |
| [flatter-shares](flatter-shares.md) | Flatten the weights to keep the 1.5x bound. | Replaced by small-law |
| [joint-bursts](joint-bursts.md) | Use steeper weights for jobs whose workers all send. | Replaced by small-law |
| [price-loop](price-loop.md) | Steady the loop from delay to rate for long round trips. | Replaced by small-law |
| [path-length](path-length.md) | Count a path's routers by the TTL, and let a longer path bid more. | The idea stands, in small-law |
| [unknown-nic-rate](unknown-nic-rate.md) | Cap an unknown NIC rate at a multiple of the best rate seen. | The idea stands, in small-law |
| [shared-first-window](shared-first-window.md) | Divide the first window among an endpoint's busy flows. | The idea stands, in small-law |
| [beside-cubic](beside-cubic.md) | Compete as soon as a flow starves, and test the queue afterwards. | Replaced by trust |
| [trust](trust.md) | Test the queue before competing. | Replaced by guard |
| [baseline](baseline.md) | Compare the later versions of that law against commit 36c8b79. | Historical |
| [guard](guard.md) | Detect competing traffic by lifting the queue, falling silent, and seeing whether it drains. | Replaced by bound |
| [price-law](price-law.md) | A patch for true rates, with what each change gains. | Replaced by merged-price-law |
| [true-rate-baseline](true-rate-baseline.md) | Record the law on the scorecard and on generated clusters at true rates. | A record |
