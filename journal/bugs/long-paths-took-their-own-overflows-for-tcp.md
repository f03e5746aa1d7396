# Flows on long paths took their own overflows for TCP

## Found by

The maintainer, by playing the 400 generated scenarios again.

## How it showed

They had 288 bursts over the bound, against 56 under an earlier law. The worst were loaded clusters with buffers of 2 to 5 ms, which ran slower
than under `fair`. Their flows competed with each other for over half of the time.

## Cause

Each overflow was evidence of TCP. Since [the stricter proof](claims-ended-too-soon-beside-tcp.md), only a nearly empty queue takes evidence away, and a
path of several loaded trunks seldom has one. So the crowd's own overflows added up to a verdict, and the claims and lifts then caused more.

## Fix

An overflow is evidence only on a path with one trunk. On a longer one, only failed drains are.

These are late bursts on seeds that were not used to choose the rule. The two clusters themselves were.

| Cases | Before | After |
| --- | --- | --- |
| `cluster-on-a-shallow-chain`, 14 seeds | 2,313 of 16,610, at a slowdown of 1.65 | 39 of 19,582, at 1.29 |
| `cluster-on-a-shallow-tree`, 14 seeds | 250 of 7,267, at 1.52 | 0 of 8,779, at 1.19 |
| 100 random sets beside TCP on two or three trunks | 244 of 4,341 | 367 of 4,114 |
| The same on buffers of 1 or 2 ms | 33 of 4,802 | 58 of 4,704 |

The chain's flows still compete now and then, so that is **still open**.

## Cost

Beside TCP on a long path, **about half as many bursts again are late**, as the last two rows show. No test covers that case.

## Test

`Sampled.*/cluster_on_a_shallow_chain` and `cluster_on_a_shallow_tree`.

## Tried and failed

Each rule that cured the clusters cost something beside TCP. On the sets that were used to choose, 188 bursts were late beside it before, and 308 with the fix.

| Attempt | The clusters | Late beside TCP |
| --- | --- | --- |
| Divide an overflow's evidence by the trunks | Mostly cured | 228 |
| That, and count none under a lift | 215 late on the chain, against 45 with the fix | 247 |
| The same with the square of the trunks | As good as the fix, which is simpler | 301 |
| Let every deep fall take evidence away on a long path | Cured | 414 |
| Let such a fall keep a half of the evidence | Not cured | 255 |
