# Plans depended on the rounding mode

## Found by

The tester of collectives.

## How it showed

At a size that lay on a threshold, ranks with different rounding modes added up parts of different blocks with no error, or failed with `incompatible`.

## Cause

Each rank chose its plan by comparing doubles. In a row of two, a ring and a direct exchange move as many bytes over the same links, so the signatures agreed.

## Fix

Everything on which ranks must agree is chosen in whole numbers: the grid's rows, rings and gateways, and the trees' costs and chunks. Budgets and bids stay in floating point, since
each rank has its own. The signature holds a hash of the route, so ranks that ever choose differently fail before they take data.

## Cost

Eight bytes in each signature.

## Test

`EveryThreshold.IsTheSameInEveryRoundingMode` and `Plans.ThatDifferMakeTheSignaturesDiffer`. `groups/rounding-mode-scrambles-a-sum` and
`groups/rounding-mode-changes-the-plan` have real processes.

## Tried and failed

Nothing.
