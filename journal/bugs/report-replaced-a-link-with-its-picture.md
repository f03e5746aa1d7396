# `report --svg` replaced a link, pipe or device

## Found by

The tester of the operator's tools.

## How it showed

It said "wrote" and exited 0, but the name had become an ordinary file, and the pipe's reader or the link's target got nothing.

## Cause

Every file was written as a draft and renamed over its name.

## Fix

A path that the user names is written through, unless it is an ordinary file or missing. The files of a run's folder are still replaced, so a link there cannot make a run overwrite something else. If the path is standard output, the report's text goes to standard error.

## Cost

A write through a link is not atomic.

## Test

`lab/report-replaces-a-pipe-or-link-with-its-picture.py`.

## Tried and failed

Opening standard output by its name. The tester of the change showed that this erased a file that the shell appended to: `lab/picture-on-standard-output-erases-its-file.py`.
