# `send` and `recv` vouched for a file that they had not checked

## Found by

The tester of the operator's tools.

## How it showed

`send` exited 0 beside a `recv` that was still checking a changed output, or had found it changed, or started 2 s late
with an empty disk. A finished `recv` was silent while it checked, and so failed a sender that had lost its state. The
scripts are `transfer/send-succeeds-before-output-is-checked`, `send-succeeds-beside-a-diverged-receiver`,
`finished-send-ignores-a-late-receiver`, `finished-send-ignores-a-slow-receiver` and
`finished-recv-fails-a-sender-that-lost-its-state`.

## Cause

The stream answered with its saved cursor while the file was being checked on another thread, or was kept silent for
that time. An end with a saved end listened for only 1 s, and a failed one left before it had told its peer.

## Fix

`recv` opens its stream with `checks_position`, so it sends only keepalives until its output has matched. A finished
`send` opens its stream at the start, so it confirms nothing until its source has matched, and relies on its saved end
only after a whole timeout in which nobody was heard. It takes a receiver off its list as soon as it hears it. A failed
end that had finished before stays until it has told its peer.

## Cost

A finished end that runs alone takes its timeout, 30 s by default, instead of 1 s.

## Test

`tests/system/transfer/test_closing.py`, and three of the scripts, which run as tests. The new cases failed
before.

## Tried and failed

A failed `recv` first waited for proof that its sender had been told. None comes, because the sender just leaves, so
each refusal took the whole timeout.
