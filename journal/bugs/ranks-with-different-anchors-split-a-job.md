# Ranks with different anchors split a job

## Found by

A review of the known limits.

## How it showed

The anchor was an argument of each change. If ranks named different ones, or only some named one, both sides of a partition went on. Survivors are renumbered, so even one constant could mean two processes.

## Cause

Ranks that cannot hear each other cannot be compared, and a partition is when it matters.

## Fix

The anchor is an option of the group. The join's signatures carry it, so ranks that differ fail before any can vote. Each generation's charter keeps it under its new number, and tells newcomers.

Keeping the argument, with a majority needed as well, would have been safe too. It would have kept old programs running until the very partition for which they had named an anchor.

## Cost

`shrink` and `grow` lose their argument, and C its two `_with_anchor` calls. A job cannot pass the anchor on to another process. The agreement's message has one field fewer, and the charter one more.

## Test

`Anchor.RanksThatDifferInItFailTheJoin` and `Anchor.StaysOneProcessWhileRanksAreRenumbered`.
