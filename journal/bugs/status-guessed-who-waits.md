# `status` and the alerts guessed who waits for whom

## Found by

The testers of the operator's tools.

## How it showed

A long transfer or a spare thread made a healthy job `hung`. A heartbeat hid a hang, a subgroup's rank was taken for the job's, and `TaketurnsRankHung` fired for working ranks but not
under NCCL. The scripts are in `status`.

## Cause

The files held one age for each group, and no word of progress.

## Fix

[Recorded waits](../record-of-waits.md). Without groups, a rank that expects no data is awaited, and a cut rank's word counts against it too.

## Cost

Each rank records its waits, and its status file is larger. The time that this takes was not measured.

## Test

`Recorded/Waits.*`, and the scripts.
