# One odd file hung `status`

## Found by

The tester of hosts and guards.

## How it showed

`status/foreign-file-hangs-status`: with a file of 100,000 endpoints, no job was reported in 20 s. Another file took 2.9 GB.

## Cause

The spans were sorted again for each endpoint, and no list had a limit. Matching pauses with waits was quadratic too, and so is comparing
jobs.

## Fix

A file is skipped, with a message, past a limit on endpoints, on values, or on lists and objects. The last two are counted before it is
parsed. Spans are sorted once, pauses are found by bisection, and only 256 sending jobs of each user are compared.

## Cost

None for real jobs. The time still grows with the bytes in the folder, so many large files make a report slow.

## Test

`ForeignFiles.AreRefusedPastEachLimit`, and the script.

## Tried and failed

Nothing.
