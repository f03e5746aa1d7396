# Whoever reads an NCCL handle can pose as a rank

What this page left open was closed by [the user's key](../users-key.md).

## Found by

The review of security. The tester of connectors wrote the script.

## How it showed

With no key file, a process that had only read a handle connected, and its bytes were delivered
(`nccl/nccl-handle-holds-the-key`). The rightful sender then waited for `TAKETURNS_SILENCE`, and blamed a firewall.

## Cause

The handle holds the listener's key.

## Fix

The fault is narrowed, and stays open. A handle admits one claimant. A second one's `connect` fails at once with an error
that names the cause. If the first is still connected, the receiver fails too, and drops what NCCL has not yet taken.
The rightful sender always claims its handle, so the job fails whichever came first. An outsider's bytes can still be
delivered until then, and one that can also block the rightful sender goes unnoticed.

No fix is possible without a secret from outside. All that a sender knows of its listener comes through the arguments of
`init` and `connect`, and nothing passes the other way before the first packet. Those arguments are the handle and, in
version 11, the communicator's id, which derives from what the same plain bootstrap carries. So a reader of the bootstrap
can run this very plugin with the same inputs. Its packets are then distributed exactly as the rank's are, but for a source
address, which the listener is never told. Whatever rule admits the rank admits the reader too.
`TAKETURNS_KEY_FILE` is that secret, and keeps the key out of the handle.

## Cost

None.

## Test

`Settings.ASecondClaimantOfAHandleFailsTheJobAtOnce`. The script has only the outsider connect, so it stays expected to fail.

## Tried and failed

Nothing was built for these. Requiring a key file would stop every job that follows the manual today. A key from the
communicator's id, or a public key in the handle, falls to the argument above.
