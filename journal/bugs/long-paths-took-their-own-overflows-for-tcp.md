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

An overflow is evidence only on a path with one or two trunks. On a longer one, only failed drains are.

These are late bursts on seeds that were not used to choose the rule. The two clusters themselves were.

| Cases | Before | After |
| --- | --- | --- |
| `cluster-on-a-shallow-chain`, 14 seeds | 2,313 of 16,610, at a slowdown of 1.65 | 130 of 19,372, at 1.29 |
| `cluster-on-a-shallow-tree`, 14 seeds | 250 of 7,267, at 1.52 | 0 of 8,780, at 1.19 |
| 100 random sets beside TCP on two or three trunks | 244 of 4,341 | 335 of 4,166 |
| The same on buffers of 1 or 2 ms | 33 of 4,802 | 38 of 4,754 |

The chain's flows still compete now and then, and clusters with paths of two trunks are not helped, such as generated scenarios 1401 and 1702.
Of 400 fresh clusters, those with no overload have 3 bursts over the bound, and the 88 others have 497. One has 282, against 283 before and none
in release 0.2 (`sharing/overload-makes-the-guard-compete`). So that is **still open**.

## Cost

Beside TCP on a path of three trunks or more, **up to half as many bursts again are late**. In 70 random sets on three trunks it is 326 against 223,
and on four 444 against 331, each of about 2,500. No test covers that case.

## Test

`Sampled.*/cluster_on_a_shallow_chain` and `cluster_on_a_shallow_tree`. `Sampled.*/tcp_on_two_trunks` keeps the rule from shorter paths.

## Tried and failed

Each rule that cured the clusters cost something beside TCP. On the sets that were used to choose, 188 bursts were late beside it before.

| Attempt | The clusters | Late beside TCP |
| --- | --- | --- |
| Count no overflow on two trunks either. A tester found that 18 of 156 real bursts were then late beside TCP, against none. | Cured, with 45 late on the chain | 308 |
| Divide an overflow's evidence by the trunks | Mostly cured | 228 |
| That, and count none under a lift | 215 late on the chain | 247 |
| The same with the square of the trunks | Cured | 301 |
| Let every deep fall take evidence away on a long path | Cured | 414 |
| Let such a fall keep a half of the evidence | Not cured | 255 |
