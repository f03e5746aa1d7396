# A `DataLoader` hides a rank that has raised from a receive from any source

## Found by

The tester of the clients.

## How it showed

Two ranks received from any source, and the third raised and exited. All had read from a `DataLoader` with a worker, and the two raised only at their
timeout (`torch/torch-data-loader-hides-a-rank-that-raised`).

## Cause

After [a departure](any-source-misses-a-departure.md), a rank with a signal handler counts as one that could still send. The loader installs one for `SIGCHLD`, and never removes it.

## Fix

None. This is **still open**.

## Tried and failed

Dropped on paper: ignoring `SIGCHLD`. All of Python's handlers look alike from outside the interpreter, so that would fail a healthy job that sends when a child ends.
Ignoring it only in a process with no children would pass the script, but not a job whose loader is at work.
