# Ctrl-C was missed, or acted on twice

## Found by

The testers of the connectors and of a user's work.

## How it showed

A caught Ctrl-C aborted a later barrier (`torch/torch-caught-ctrl-c-aborts-later-barrier`). It went unheard in a
future's `wait()` and after an event loop (`torch-ctrl-c-in-bare-future-wait`,
`torch/ctrl-c-is-deaf-after-an-event-loop`).

## Cause

The watching thread could not tell whether the interrupt was still pending, and heard of it through a descriptor that
asyncio takes away.

## Fix

A C handler in front of Python's tells the thread. Each call and wait on the main thread notes whether the interrupt has
been handled. A future's `wait()` first waits in the backend's own way.

## Cost

One system call for each call and wait.

## Test

The last two tests of tests/system/torch/test_interrupts.py. The first of them forces the race's order.

## Tried and failed

Nothing.
