# The audit blamed a burst for a delayed barrier

**Found by** `lab/audit-blames-a-burst-for-a-links-delay`, once a change of timing had moved a retransmission. The old code failed it too, with a delay of 180 to 195 ms in place of 200.

**Symptom.** Just after a link's delay had ended, the audit called promise 3 broken.

**Cause.** The barrier's message had set out during the delay, and held one worker back. The audit looked for delays only from the burst's start.

**Fix.** Such a burst is out of reach if the delay covers the time that it was held back, and it kept its bound from then on.

**Test.** That script, unchanged.
