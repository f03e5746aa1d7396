# A source that was only renamed failed its send

## Found by

The list of known bugs in release 0.4.

## How it showed

`send` failed with `diverged` although no byte had changed.

## Cause

Any file that was not at its path counted as replaced.

## Fix

A source may lose its name if it has another, and no other file takes the old one.

## Cost

None is known.

## Test

`transfer/renamed-source-fails-its-send`.

## Tried and failed

The first fix gave a wrong answer, which its tester found. The last check wrote the source's pages back by its old name, so it missed a mapped writer
(`transfer/renamed-source-changed-in-step-is-torn`). It now uses the open descriptor.
