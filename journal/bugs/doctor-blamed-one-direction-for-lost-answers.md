# The doctor blamed one direction for answers lost in the other

## Found by

CI, at a load of 180.

## How it showed

With 0.5% loss one way, it asked for a change the other way too.

## Cause

A probe of each kind counted as lost if it went unanswered. A busy host sends few of them, and if the two lost answers were both to full packets, those seemed to be dropped. That is inferred, since the run kept no report.

## Fix

The peer counts what arrives of each kind, and only what is missing there is lost.

## Cost

Two more round trips.

## Test

`test_loss_is_not_taken_for_a_black_hole_or_dead_ports` now demands no loss of any kind on the sound direction, and failed at both rates without the fix.
