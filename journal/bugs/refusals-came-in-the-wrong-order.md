# A receiver checked an Offer in the wrong order

## Found by

Two testers.

## How it showed

A receiver of attempt 0 failed the sender of attempt 1 with its old abort. Ends with different statements, of which only one had a name, waited for the timeout. A `recv` that had moved, run without its state and got it back refused its sender for good.

## Cause

A failure was told before attempts were compared, and names were compared before statements. A state from another address was always taken for another worker's.

## Fix

A replaced receiver keeps its failure to itself. Statements are compared first unless both ends have names. With `accepts_new_peer`, a state that was last used with this very sender is no stranger.

## Test

`AttemptsFolder.KeepsAReplacedReceiversFailure*`, `StreamStatement.OfAnotherKindIsToldAtOnce*`, `Succession.AcceptingReceiverServes*`, and their three scripts.

## Cost

None.
