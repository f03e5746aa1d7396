# Designs that lost

These are kept as they were measured, and the build ignores them. Each belongs to a base commit, and most will not build
against a later one.

A patch names its base in its first lines. To try one:

```sh
git worktree add --detach ../trial BASE
git -C ../trial apply "$PWD/journal/alternatives/NAME.patch"
```

The other entries:

| Entry | Base | Kind | Journal page |
| --- | --- | --- | --- |
| `cipher_libraries.cpp` | 9a0364b | A benchmark | [A second cipher](../second-cipher.md) |
| `cipher_prefetch.cpp` | 876cab7 | A benchmark | [Sending in place](../sending-in-place.md) |
| `prefetch_in_steps.cpp` | 8e6626e | A benchmark | [The cost of a byte](../cost-of-a-byte.md) |
| `half_and_timer.py` | None | A model | [Two traffic classes](../two-classes.md) |
| `hard_families.py` | Any | A generator of scenarios | [Late bursts](../late-bursts.md) |
| `law-switches.patch` | 5be65df1 | Trial switches of the law, and scripts that screen them | [A second search](../false-claims.md) |
| `send_paths.cpp` | d84d6aa | A benchmark | [Sending in place](../sending-in-place.md) |
| `shared_memory_copies.cpp` | 8f1b45a | A benchmark | [Shared memory](../shared-memory.md) |
| `planted_faults.py` | 9c0d8e2 | A script that edits the core | [The fault search](../fault-search.md) |
| `fitted-level.patch` | 3b810364 | A listing | [The price law](../merged-price-law.md) |
| `fluid/` | 438cbf8 | A program | [The fluid model](../urgency-in-the-fluid-model.md) |
| `fluid/floor_shapes.cpp` | None | A model | [One law](../one-law.md) |
| `policer_by_limit.cpp`, `rate_by_plateau.cpp` | None | Listings | [One law](../one-law.md) |
| `drains-allow-for-uneven-hosts.patch`, `drains-with-less-margin.patch` | None | Listings | [The loop](../the-loop.md) |
| `best-rate-without-bunched-acks.patch`, `sprints-against-the-highest-rate.patch` | In their first lines | Patches | [The rate alone](../the-rate-alone.md) |
| `a-crowd-begins-with-trust.patch` | In its first line | A patch | [Wearing off](../wearing-off.md#the-relaunch) |
| `short-bursts-without-blind-trips.patch` | 6e62d4d0 | A patch, of which the law now has a part: no round trips count as progress | [The rate alone](../the-rate-alone.md) |
| `shift-after-the-price.patch`, `sooner-floor-for-many-trunks.patch`, `gentler-opening-of-long-bursts.patch` | In their first lines | Patches | [The landing](../landing-the-law.md) |
| `news-only-for-wide-rings.patch` | None | A listing | [The landing](../landing-the-law.md) |
| `policer-limit-for-each-packet.patch` | None | A listing | [Sharing a policer](../sharing-a-policer.md) |
| `fitted-law/` | 20deb52 | Release 0.1's `src/control` | [The small law](../small-law.md) |
| `contest-by-loss.patch`, `contest_by_claim.cpp` | None | Listings | [The new law beside TCP](../level-beside-tcp.md) |
| `contest_by_suspicion.cpp`, `contest_by_residue.cpp`, `claim_of_a_rate.cpp` | None | Listings | [A hard test for TCP](../hard-drain-test.md) |
| `contest-on-trial.patch` | None | Listings | [False contests](../false-contests.md) |
| `no-joined-drains-on-late-hosts.patch`, `long-drain-periods-only-in-noise.patch` | In their first lines | Patches | [False contests](../false-contests.md) |
| `guard_by_experience.cpp` | 83409e6 | A listing | [Beside CUBIC](../beside-cubic.md) |
| `guard_by_ledger.cpp` | 8b72453 | A listing | [Beside CUBIC](../beside-cubic.md) |
| `guard_by_patience.cpp`, `guard_searched_family.cpp` | 3f3566a | Listings | [Asking before claiming](../trust.md) |
| `urgency/searched-family.cpp`, `urgency/steep-with-a-guard.cpp` | 83409e6 | Listings | [A flatter law](../flatter-shares.md) |
| `urgency/behind-and-room.cpp` | 3f3566a | A listing | [Path length](../path-length.md) |
| `urgency/joint-family.cpp` | 3f3566a | A listing | [Joint bursts](../joint-bursts.md) |

A listing is for reading. It is a version of `starvation_guard` or `urgency` in its base's `src/control`, and may need
changes to that header before it compiles.
