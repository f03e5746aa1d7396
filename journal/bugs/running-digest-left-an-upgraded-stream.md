# `extend_digest` matched only two cursors of an upgraded stream

## Found by

The tester of the tools.

## How it showed

A receiver that checked each message against `message.end` found every one wrong after the upgrade
(`durable/upgraded-stream-fails-a-running-digest`).

## Cause

`extend_digest` gave a CRC only for the cursor at the opening, and for that of the last seek.

## Fix

A CRC is continued as a CRC. Most show by their size, and the endpoint also knows the last 65,536 that its streams computed.

## Cost

A stream with a CRC takes a lock for each message.

## Test

`UpgradedDigest.ProgramFollowsEachCursor`.

## Tried and failed

Nothing.
