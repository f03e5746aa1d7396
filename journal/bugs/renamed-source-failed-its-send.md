# A source that was only renamed failed its send

## Found by

The list of known bugs in release 0.4.

## How it showed

`send` failed with `diverged` although no byte had changed.

## Cause

Any file that was not at its path counted as replaced.

## Fix

A source may lose its name if it has another, and no other file takes the old one.

## Test

`transfer/renamed-source-fails-its-send`.
