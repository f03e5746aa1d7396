# Members read different previous ranks after a skipped generation

## Found by

The tester of histories, as a lead.

## How it showed

One rank was handed a generation that the others skipped. In the next, they read `previous_collectives` as 0 and 2.

## Cause

Each rank decided alone whether to skip a generation whose join had failed.

## Fix

Its request to skip is provisional. Once it learns that any rank has joined, its program is handed the failed generation too, and asks for the change itself.

## Cost

`shrink` returns a group whose first call fails on every rank, where it used to on some.

## Test

`Shrink.AGenerationThatOnlySomeHaveJoinedIsChangedByEveryProgram`. Every simulated job's check now demands one predecessor for each generation.

## Tried and failed

Handing it over after the decision ignored the programs' exclusions, and dropped a slow rank (`membership/handed-over-generation-ignores-an-exclusion`,
`membership/slow-rank-of-a-handed-over-generation-is-expelled`).
