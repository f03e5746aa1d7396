# A forgotten session searched for a port with probes

**Found by** `Ports.FewAreReplacedAtEachProbeAfterALongCut`, once a change of timing had moved its Hellos.

**Symptom.** With two ports, data took up to 174 ms to pass two dead paths after a cut of 10 s, against 150 ms. The old code failed at 6% to 10% of other moments of repair too.

**Cause.** The search tried each new port with a path probe, which a responder that has forgotten the session ignores. Hellos had a schedule of their own.

**Fix.** After 9 s of silence the search sends a Hello from the port too. Of 100 moments of repair, none is now over the limit.

**Test.** That test, unchanged.
