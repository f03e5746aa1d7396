# The fitted law

These files are the control law of release 0.1, as they stood in `src/control` at commit 20deb52. They build only there.
[The small law](../../small-law.md) says why it was replaced, and what it still does better.
