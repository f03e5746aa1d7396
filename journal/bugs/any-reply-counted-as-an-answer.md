# Any reply counted as an answer

## Found by

The fixer of groups, in a run of all their scripts.

## How it showed

A rank's NAT forgot its mappings, and the group failed (`groups/nat-that-forgets-fails-the-group`). The flow toward that rank showed as
`sending`, though none of its packets arrived.

## Cause

A receiver sends a Status whenever it posts or commits, and each one ended the sender's silence. So a busy receiver kept its sender from
sending Hellos, probing other paths and following invitations.

## Fix

Only an Ack ends the silence.

## Cost

None.

## Test

`TalkativeReceiver.*`.

## Tried and failed

Nothing.
