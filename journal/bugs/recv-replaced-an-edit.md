# `recv` replaced an edit of its unfinished output

## Found by

A review.

## How it showed

An edit within the last 96 MiB was taken for a power cut's garbage, and was moved to the state folder.

## Cause

Nothing recorded whether a power cut or a disk error had happened at all.

## Fix

The claim names the boot in which all of the output was last checked or written, and a failed write or sync clears that. Bytes other than zeros are replaced only if it differs, or if the disk cannot read them.

## Test

`test_other_bytes_are_replaced_only_after_a_reboot_and_are_kept`.

## Cost

Garbage from a fault that `recv` never sees, such as a volume that is pulled and attached again, now gives `diverged`. The error says where to shorten the file.
