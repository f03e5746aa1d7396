# A larger MTU looked like a blocked path

**Found by** `VisibleFailure.WaitingForATurnAfterLossesIsNoStall`, once a change of timing had moved its losses.

**Symptom.** Under 30% loss, a stream that waited for its turn showed as stalled for a moment.

**Cause.** Loss had lowered the MTU. When a probe raised it again, what the stream had lost long ago at that size counted as blocked ever since.

**Fix.** The probe that raises the MTU counts as an arrival of that size.

**Test.** That test, unchanged.
