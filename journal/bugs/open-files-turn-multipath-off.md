# Many open files turned multipath off

## Found by

Reading other projects' reports of faults.

## How it showed

With 512 files open under the usual limit of 1,024, an endpoint used only its listening port, and said nothing. One dead path then failed its streams (`network/open-files-turn-multipath-off`).

## Cause

Source ports left half of the limit to the application, and the error of a port that could not be opened was dropped.

## Fix

They leave 256 descriptors, or half of a lower limit, and the first six may take the last ones. Any failure to open a port is logged once, and stays in the statistics' warnings with its remedy.

## Cost

An application that is within six descriptors of its limit can now meet it sooner.

## Test

`SourcePorts.LeaveAFixedNumberOfDescriptorsButAlwaysTakeAFewAndSayWhatIsLacking`.
