# A paused peer passed for a slow NIC

## Found by

`Status/VerdictSearch`, in its first run.

## How it showed

Seconds after a rank was paused or cut off, `status` said that its path carried 78 Mbit/s and the others 929.

## Cause

Each gap between acks counted as up to 100 ms on the path, and a job of short bursts has little more than that in all.

## Fix

A gap of over 100 ms does not count, and a path is slow only if it has been busy for half a second.

## Cost

A slow NIC is found later in a job that hardly sends.

## Test

`Status/VerdictSearch.*/ShortPause`, `/Frozen` and `/CutOff`.
