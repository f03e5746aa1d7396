# A rank that had succeeded and left failed the others

## Found by

The testers of NCCL, of the suspects and of the core.

## How it showed

The others failed if the rank's network went with it, or a cut held its words up (`groups/rank-whose-container-ends-fails-the-rest`, `nccl/news-of-an-exit-outruns-the-last-words`,
`nccl/close-during-a-cut-fails-a-received-send`, `nccl/last-words-expire-before-the-silence`). Of two ranks on one endpoint, one took the other's receipt, and its message was lost
(`groups/send-takes-another-ranks-receipt`).

## Cause

A call succeeded once its own kernel had taken a word. That was a second delivery protocol, with no acknowledgement and no addressee.

## Fix

Calls wait for acknowledgements again, and the words are deleted. A call that holds all its tokens still succeeds if the group fails first. A failure also carries how many
collectives have passed, so that it fails none of those elsewhere.

## Cost

One more crossing for a collective between hosts, and two for a receive or for an NCCL connection's last posted receive.

## Test

`Exits.*`, `Success.OfARankIsSharedThoughItThenAbortsTheGroup`, and those five scripts.

## Tried and failed

Only deleting the words failed `Shrink.AnExcludedRankFinishesTheCollectivesThatTheOthersHave` at one seed, where two ranks failed a sum that another had finished.
