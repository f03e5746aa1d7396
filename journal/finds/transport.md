# Faults of streams, the network layer and groups

Each script exits 1 while its fault is there, 0 once it is gone, and 2 if it cannot be set up. `CONTROL=1` leaves the
trigger out. Set `TAKETURNS` to the program in a whole build folder, with the headers in `../include` or in
`TAKETURNS_INCLUDE`. The scripts need a C++ compiler, `ip`, `tc` and user namespaces. Every party is a process of its own
that uses only the public C++ interface. Causes are those at 1d80f44.

## reused-group-name-brings-an-old-message.sh

A wrong answer, against G6 and G8. It needs a failed group, and a retry on the same endpoint under the same name, such as
the default. The new group's `receive` returns the bytes of a `send` that failed in the old one. The manual asks for a new
name, but the library does not refuse the old one.

Cause: a failed group keeps offering its message streams (`PointToPoint::stop`), streams are matched by name alone, and
messages do not wait for the join. Tie the streams to one attempt, or refuse a name that the endpoint has served.

## reused-group-name-swallows-a-message.sh

A lost message and a failed job, against G6 and G7. It needs no fault, only a loop that makes a group with the default name
for each step, and receives from any source. It is a race, and showed within 28 steps in each of 4 runs.

Cause: a group that is closing keeps its message receivers open, including those that an any-source receive opened and no
sender has used. It may never hear that their ranks have left. A faster rank's next group attaches to one, and its message
is acknowledged and dropped. The fix is the same as above.

## finish-succeeds-for-unsent-empty-messages.sh

A false success, against S11. It needs a finished sender that runs again with the same bytes and extra empty messages.
`finish` confirms messages that were never delivered.

Cause: `SendQueue::absorb` and `Outbox::needs_no_peer` compare only bytes with the saved end, and not the count of messages.

## lone-flow-floods-a-slow-link.sh

Healthy streams stall, against S8. It needs no fault and no other traffic, only a link that is far slower than the NIC and
has a deep buffer. A lone flow sends about 17 times what it delivers, and most such streams show as `stalled` at times. The
whole burst still ends in time, but its first messages can wait until near its end. With a NIC of 10 Gbit/s and a link of
1 Mbit/s, nothing was acknowledged in 45 s. With that NIC and a link of 100 Mbit/s, a flow still sent three times its bytes.
It also shows with no `nic_rate`, though less often.

Cause, from the flow's statistics and the code: the guard takes the flow's own queue for a competitor's, and stays
`competing`. `Law::allowance` then sizes the window from `own_rate_`, which is still the first guess at the peak rate, and
nothing lowers that within a burst.

## hung-disk-silences-an-event-loop.sh

A healthy stream fails, against S8 and S12. It needs one slow sync while an `EventLoop` reopens a durable stream. Every
other stream of the loop goes silent, although `stream.h` says that no call blocks.

Cause: `CursorFile`'s constructor waits for `FolderDisk::read`, which syncs the file, on the loop's thread. An `Endpoint`
reads ahead outside its lock, but not when a stream is opened in a callback or through `with_transport`.

## late-receiver-times-out-on-a-waiting-sender.sh

A healthy stream fails, against S1 and S10. It needs a receiver that starts over 2 s after its sender, with a timeout near
the least of 0.5 s. About one such receiver in twenty fails with `peer_silent`.

Cause: `HelloSchedule::next` backs off to 500 ms, and jitters that up to 625 ms.

## refused-wait-times-out-a-spare-receive.sh

A healthy group fails, against G12 and C7. It needs a callback that calls `wait` on a send or receive, and catches the refusal.

Cause: `Operation::wait_for` counts its waiter, and does not uncount it when the wait throws.

## forked-child-waits-for-ever.sh

A hang, against C3. It needs a forked child that waits for an operation that was under way at the fork.

Cause: `GroupEndpoint::State::wait_for` sleeps for the whole limit in a child, where it should throw `invalid_argument`.
