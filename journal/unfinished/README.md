# Unfinished work

## The next control law

[next-law.patch](next-law.patch) replaces release 0.5's law, its guard and their estimators. Apply it with `git apply --3way journal/unfinished/next-law.patch`.
It takes turns on noisy and long paths, but some tests still fail, and it is worse than release 0.5 beside TCP and on `rack-ecmp`.
