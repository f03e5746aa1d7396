# The new law between real machines

**The question.** Does the law that is to replace release 0.5's take turns between real machines, with no settings and no late call, and does it keep its share beside endless CUBIC?
Where does the rest of a call's time go?

One machine cannot answer it. Release 0.5 passed there, and then starved one job in three between capped virtual machines. The rig on one machine replays recorded delays, but they do not grow with the load as a tunnel's do,
its hosts share a clock, and its caps are our own. The new law already passes on that rig, except beside TCP.

The run has six machines of four cores, each capped at 200 Mbit/s, with an MTU of 9,000. A ring waits for its noisiest host, and among six there is usually one whose time is stolen.
