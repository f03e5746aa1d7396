# The two-class plugin refused a large bootstrap

## Found by

The tester of the NCCL plugins.

## How it showed

With `NCCL_OOB_NET_ENABLE=1`, a communicator of 258 or more ranks could not start.

## Cause

Each tag had a fixed place for its announcements, and there were 256. NCCL's first all-gather uses each step's number as its tag.

## Fix

A tag has a place only while its announcement is under way, and the requests in flight bound those. The limit is gone.

## Cost

None.

## Test

`ClassTable.CarriesAnyNumberOfTags` replaces the check that the 257th tag is refused. `nccl/two-classes-refuse-a-large-bootstrap` has real processes.

## Tried and failed

Nothing.
