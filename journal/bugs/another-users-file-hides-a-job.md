# Another user's files hid a hung job

## Found by

The tester of hosts and guards. The draft was found by reading.

## How it showed

`status/another-users-file-hides-a-hung-job`: copies that claimed a later start made `status` call a hung job ended. A user could also stop
a process from writing, by taking the name of its draft.

## Cause

Nothing looked at a file's owner, and a draft had the name of its file with another suffix.

## Fix

Jobs are formed for each owner apart, and show their user. Of two jobs with one name, the reader's own keeps it. Symbolic links are
skipped, since the owner of their target did not put them there. Each draft has a random name.

## Cost

A job whose ranks run under different user ids shows as several. Forged bursts can still change what `status` says of competition, since
comparing users' jobs is the purpose of a shared folder.

## Test

`tests/unit/status/foreign_files_test.cpp`, and the test of taken names in `tests/system/hosts/test_status.py`.

## Tried and failed

Nothing. Refusing a file that started after it was written was not taken, since a clock that is set back gives such a file, and a forger
need not.
