# A withdrawn buffer failed the stream

## Found by

The testers of the core and of the connectors.

## How it showed

After one deadline of `receive_into`, a message above `max_message` failed the stream, although every buffer had room.

## Cause

The sender keeps its credit for a withdrawn buffer, so the message came with no buffer posted.

## Fix

A message that a withdrawn buffer had credit and room for is exempt from `max_message`.

## Cost

The transport may allocate as much as the withdrawn buffers held.

## Test

`LargeMessages.MayExceedMaxMessageIfAWithdrawnBufferHadRoom`.

## Tried and failed

Nothing.
