# The folder of attempts rested on missing names

## Found by

A tester.

## How it showed

Two pairs delivered side by side after the folder was emptied, after its old files were removed, or on a mount that remembers missing names. A new folder's attempts were compared with the last one's count, which fenced a rightful successor.

## Cause

An attempt was an empty file. An elder asked whether the next number existed, and a successor found its number by bisection.

## Fix

An opening writes its incarnation into its file and overwrites the earlier files, which their holders read past the cache. Only that file admits a peer, so no number is compared any more. A tester showed that a successor of release 0.6 then ended nobody, so a look also lists the folder, and any later file ends an attempt unless its opening was given up. That also stops an elder that wakes while its successor is still opening, which the independent check of attempts met.

## Test

`AttemptsFolder.EndsAPairThough*`, `AttemptsFolder.ThatIsNew*`, `AttemptFiles.*`, `EveryPairSuccession.*`, and the scripts about an emptied, a purged, a cached and a new folder in `durable`.

## Cost

An emptied folder looks like a new one, so the first receiver waits 3.25 s.
