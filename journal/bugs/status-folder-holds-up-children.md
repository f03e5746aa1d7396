# A slow status folder held up the job's children, and hid its death

## Found by

The tester of hosts and guards.

## How it showed

`status/slow-status-folder-stalls-child-processes`: when closing a file took 3 s, so did `subprocess.run(["true"])`. With a server that
never answers, a killed job also kept its ports.

## Cause

The draft's descriptor was in the table that all threads share. A child inherited it, and waited as it closed it. That table, with the
job's sockets, also lives until its last thread has ended.

## Fix

The calls on the folder run on a thread that has an empty table of its own, from `close_range`.

## Cost

One more idle thread. Before Linux 5.9 the call fails, and the table stays shared.

## Test

`status/hung-status-folder-holds-children-and-sockets`, on a FUSE folder that never answers.

## Tried and failed

The first fix gave the whole reporter that table. Its request for a sample then could not wake an endpoint, and swallowed later wakes too. A reviewer found that
with `status/status-files-make-an-event-loop-lose-posts`, and `test_an_idle_endpoint_is_sampled_again_and_again` now guards it.

The exit is still open, as `status/hung-status-folder-holds-up-the-exit` shows. No signal ends a wait for a request that a FUSE server has
taken, so the parent cannot collect the process until the server answers or ends. Only a separate process could write the files without
that, and none was built. A fork would copy the pages of a large job, and a clone that shares them must not allocate.
