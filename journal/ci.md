# Shortening CI

## The problem

CI took 33 to 40 minutes on 32 cores, though its work came to about ten minutes of them. The tests of three builds ran in turn, eight
at a time, because some use real time. Then came the independent checks, beside 46 scripts whose results could not fail the run.

All figures below were taken at loads of 25 to 100, so they overstate the costs. Each part was timed once.

| Work | Core-minutes | Longest piece |
| --- | --- | --- |
| clang-tidy | 59 | |
| PyTorch's tests, for each of two versions | 30 | 114 s |
| Build with the address sanitizer | About 50 | 62 s |
| Its virtual-time tests | Not timed to the end | Over 105 s |
| Build with the thread sanitizer | 20 | |
| Virtual-time tests | 22 | 111 s |
| Real-time tests and independent checks | 23, in 44 minutes of waiting | 190 s |

## What changed

| Change | Gain by itself |
| --- | --- |
| The check of includes is a target of its own. | Its stamp was a source of each module, so no module compiled until those below it were linked. A sanitized build with eight jobs made 66 steps in 200 s. Now no object waits for another module. |
| Virtual-time tests run beside the compilers. | They no longer hold up the real-time tests. |
| The real-time tests of all builds and the independent checks share one schedule, 20 at a time, longest first. | Their 5,000 s or so should take four minutes. Each pytest file is now a test, so that no folder is the longest piece. |
| The simulated tests of groups are a program of their own. | They left the second phase. By strace they start no thread, so the thread sanitizer no longer runs them, where one took 164 s. |
| The packages are built first, and ccache serves the other release builds. | Six builds of the library, of about 7 to 15 core-minutes each. |
| The tests' headers are precompiled. | 26% of the time to compile a sample of release files. |
| The linters run through both phases, on a third of the cores. | They use the cores that the real-time tests leave idle, which should save a minute. |
| The open bugs' scripts moved to `make test-reproducers`. | Half the machine, in the last phase. |

From a fresh clone with an empty compiler cache, the whole took 954 s beside other work, and 820 s on a nearly quiet machine. Debian's and conda-forge's
packages had been downloaded before. The second run failed one PyTorch test, in which a rank aborted at its exit. A daemon thread that returns from
a call just as Python ends does that, so every other thread that has called the backend now sleeps there. With that thread starved of its core, 7 of 198 ranks
aborted before, and none of 194 after.

## What was tried and left

- **Pinning each real-time test to its own cores.** An endpoint starts no more lanes than it has cores, and the lane pool's tests skip
  themselves below four. Two cores each would have weakened the tests in silence, and four would have allowed only the old eight at a
  time. So they stay unpinned. They use half a core each on average, and none failed by its timing at loads of 25 to 100.
- **Precompiled headers for the library's sanitized builds.** GCC 12 crashed on `reduce_kernel.cpp`.
- **clang-tidy 22,** which skips system headers, took 24 core-minutes. With the same checks it has 66 new findings, mostly of style.
  It is the next minute to gain.
- **A user namespace for each test,** so that every user gets a private network. The tests would then run with other rights than the user's.

## Wrong guesses

The sleeps in the C++ tests seemed to be waste. But the long ones are the faults themselves, such as a pause that must outlast a timeout, and most short
ones are polls.

## Skips

A test that skips itself on CI's machine checks nothing, and nobody saw those within a pytest file. Every check now writes a JUnit report, and `.ci/skips` fails on a skip that
its short list lacks. A rule that each test must run in some build would have needed no list, but it would have let all of a build's tests be skipped.
The list allows skips for a few kernel features, since CI's kernel is not ours to choose.

# Shortening it again

## The problem

By release 0.5, CI took 33 to 40 minutes again. Most of its work was parsing the same headers, importing PyTorch and linting.

## What changed

The machine's 32 processors are hyperthreads, so a second of CPU time is worth less while all are busy.

| Change | Gain by itself |
| --- | --- |
| Each folder is compiled as one unit. | A cold `make build` on 16 processors took 49 to 59 s, against 117 to 131 s, in three runs by turns on a quiet machine. Its CPU time fell to a third. |
| The tests' own code is compiled with `-Og`, but for the searches. | One folder took 6.4 s against 10.7, and 14.4 against 22.0 with sanitizers. `-O0` took 5.9 and 12.2, but would slow the loops of real-time tests. Precompiled headers went. |
| PyTorch's ranks are forked. | About 480 tests take 850 s of CPU for each version, where 0.5's took about 1,800. Each running rank has a template of its own, so ranks still differ in addresses and hashes. |
| clang-tidy 22 | One file took about 3 s against 7 to 10. It keeps every check but `readability-redundant-member-init`, which now objects to the `{}` that users' compilers need. |
| The wheel's compiler lies outside the checkout. | ccache had rewritten the paths of its headers for each build folder, and missed. Each of three wheels took 155 s of CPU against 755. |
| Each check starts once what it needs is built, and the steady reproducers are on CTest's schedule. | The real-time tests and reproducers take five minutes together, beside all the rest. |

With these, a fresh clone took 1,116 s beside other work, with Debian's and conda-forge's packages already downloaded. Its checks used 26,000 s of CPU, of which the simulated tests took 6,400 with sanitizers and 3,400 without.
The last 130 s were two tests of training styles under the sanitizers. Like their neighbours, those now run only without.

## Wrong guesses

- **A clash of names in a unit would be a compiler's error.** A constant in one file's anonymous namespace hid a header's in the later files, and six tests failed with the other value.
  `tools/check-units.py` now asks clang-query for every use of another file's private name. It found no other case.
- **Idle priority would do for all that bears a busy machine.** The longest tests then crawl beside 80 others, and end last.
