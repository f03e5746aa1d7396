# A newcomer waited for a dead contact

## Found by

A tester of the fixes to admission.

## How it showed

The member that a newcomer had asked was killed. The survivors shrank and tried to grow, but `join` waited for its whole timeout (`membership/newcomer-waits-for-a-dead-contact`).

## Cause

The newcomer knew of no other member, and nothing ended its wait.

## Fix

Each answer refers it to a member on another host, and it keeps three contacts. If all fall silent for `silence`, it fails with `peer_silent`.

Programs add up the ranks' `newcomers_waiting`, and would wait for three newcomers. So a request names the contacts before this one, and counts only where none of those is still a member.

## Cost

A waiting newcomer keeps up to three members busy, in place of one. It now fails if a cut from all three outlasts `silence`, where it used to wait for its whole timeout.

## Test

`Addresses.ANewcomerOutlivesItsContactsAndIsCountedOnce` and `Addresses.ANewcomerLearnsThatTheWholeGroupHasGone`.
