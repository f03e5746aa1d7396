# The doctor named the wrong cause for a rate limit, and for another release

## Found by

The tester of the operator's tools, as leads.

## How it showed

Behind a limit of 200 or 1,000 packets a second, 26 to 31 ports got no answer, and it blamed a dead ECMP path or a firewall. A listening
doctor that was called by another release said that UDP was blocked on the way back.

## Cause

The advice on ports did not look at the loss on the ports that worked. The listener counted a caller that it had refused as one that it
had answered.

## Fix

If the working ports lose over half their probes or answers, the finding says so, and points to the loss. At first only probes counted,
so a limit on the way back was still blamed on a path (`doctor/doctor-blames-ecmp-for-a-one-way-rate-limit`, and
`Advice.SilentPortsBesideHeavyLossOfAnswers*`). The listener keeps refused callers apart, and
ends with `incompatible`.

## Cost

None. The listener still waits until its timeout, since a doctor of its own release may yet call.

## Test

`Advice.SilentPortsBesideHeavyLoss*` and `DoctorLink.AnotherReleaseIsNotTakenForBlockedUdp`, which failed before.

## Tried and failed

A third lead, exit status 2 with `--mtu 1400B`, did not repeat, but for a true finding about busy cores.
