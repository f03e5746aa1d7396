# A user got a second key on one host

## Found by

The testers of hosts and guards, and of the operator's tools.

## How it showed

`endpoints/another-user-changes-the-fallback-key` and `key-changes-once-its-folder-exists`: `send` and `recv` on one machine failed with
`peer_silent`.

## Cause

A process took the first place that would hold a key just then, and did not look for the key that an earlier one had made. That place
changes when another user releases a name in /tmp, or when the home appears or gets room. In a home such as /tmp, the key was also made
within another user's folder.

## Fix

All temporary folders are listed for this user's key before one is made, and makers lock every folder that they see. A note beside that key
says which home it stands in for. That home takes the key over, once. In a home that all may write, a folder of another user is passed over.

## Cost

Each start with the default key lists the temporary folders.

## Test

Five tests of `HostKeyTest` in `tests/unit/runtime/user_key_test.cpp`.

## Tried and failed

At first only the process that made the home's key removed the note. A reviewer showed with `endpoints/removed-key-comes-back` that a second host then
put a removed key back. Now every process that finds a key at home removes it.

Letting every new home take the host's key was not built, since removing a leaked key would then bring it back.
