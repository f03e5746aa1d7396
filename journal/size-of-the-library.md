# The size of the library

**The problem.** `src` had 62,960 lines in release 0.5, and was to end smaller. With the trial, sites, hints and the new law it had 67,400.
The guess was that the deleted mechanisms had left dead code behind, and that the doctor, the trial and `status` had grown copies of each other. Both guesses were wrong.

| Search | What it found in `src` |
| --- | --- |
| An index of every declaration and use, from Clang's syntax trees of all 116 units: functions that nothing calls or only tests do, fields that are only written or only read, enumerators that are never made, and arguments that never vary | Four functions and three fields. Tests alone use the check of invariants and a few seams. |
| Runs of five equal lines | One pair, the `abort` of the two dealt streams |
| Runs of 42 equal tokens, outside `control` and `path` | Eleven, and none longer than that pair |
| Functions of one name in several files, and repeated system calls | Checksums of text, random numbers, whole numbers, socket options and the test for loopback, which are now written once |
| Includes that their files do not use | Eight in source files |
| Comments that name what no longer exists | None, but 50 in the reproducers |

Together these removed about 50 lines. So the library can shrink only by losing mechanisms, and each of these would change what users see:

| Mechanism | Lines, estimated | What users would lose |
| --- | --- | --- |
| The histories of commits | 450 | A sender that repeats itself could flush only from the receiver's place on. |
| The search for ranks that can never send | 330 | After a death, a receive from any source would fail only at its timeout. |
| The tokens that find rings of waiting applications | 200 | Such a ring would fail only at its deadline. |
| `Transport::set_bids` and `SenderOptions::awaits_confirmation`, which nothing in the product sets | 30 | Programs that use them would not compile. |

Even all four would leave it over 66,000 lines. The trial alone has 2,200.
