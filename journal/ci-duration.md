# The duration of `.ci/run`

## Problem

A run took 32 to 38 minutes on 32 cores, so it was rarely repeated, and three of five submissions were refused. The last refusal had four failures in the
thread sanitizer's tests at once, one of them a two-byte write to `/tmp`. That fits a full disk, but the message had no reason, so it is unconfirmed.

The stages ran one after another, and each of 850 bug cases reserved four cores. The limit is the CPU time: 15 minutes on 32 cores are 28,800 s.
Our first estimate for all stages was 26,600 s, so overlapping them was not enough. docs/testing.md has today's times.

All figures below are single measurements on a machine that other builds and tests kept busy. CPU times there vary by about 15%.

## Options

| Option | Gain | Kept |
| --- | --- | --- |
| One core for each bug case instead of four | They use 0.27 cores on average: 2,234 s of CPU in 8,336 s. About 17 minutes become 4 | Yes |
| The sanitizer builds, conda-forge's build and clang-tidy at idle priority, beside the tests | They fill the 60% of the cores that the tests leave idle | Yes |
| clang-tidy 22 instead of 14. It does not match inside system headers | Three files: 12.1, 13.6 and 13.9 s become 5.9, 6.8 and 4.9 s | Yes |
| clang-tidy on one translation unit for each directory of `src` | 2,917 s become 1,597 s. `misc-unused-using-decls` no longer sees `src` | Yes |
| The same unity build for the test of FetchContent | 1,698 s become 505 s | Yes |
| The same for the sanitizers | The thread sanitizer's build: 2,264 s, with precompiled headers, become 1,507 s. Ten names had to change | Yes |
| The same for conda-forge's compiler | Not measured. It would hide a missing `#include`, and that build found one on the same day | No |
| The same for the release build | Not measured. The tests would no longer run the code that users get | No |
| Precompiled headers | 11 to 26% on six large files, 150 MB for each header, and no compiler cache. With them GCC 12 reports `-Warray-bounds` inside `std::string`, which is an error here | No. Commit d4373046 has them |
| `-Og` instead of `-O1` for AddressSanitizer | Two files: 21.8 and 21.1 s become 15.6 and 13.6 s | Yes |
| `-Og` for the thread sanitizer | 8% of the build, and its tests are the slowest | No |
| `-O0` for either | The same build time as `-Og` | No |
| `asan-instrumentation-with-call-threshold=0`; a larger `ggc-min-heapsize`; clang 22 | 18%, with slower tests; 5 to 9%, for a quarter more memory; 17% | No |
| Compiling the shared programs of the cases once | About 250 compilations of 2 to 3 s | Yes |
| The longest tests first, and the two sanitizers' tests at the same time | One after the other they took 198 and 117 s, each with a tail of 100 s from two fuzz tests | Yes |

clang-tidy 22 has 46 checks that 14 lacks in our groups. Those that fired, mostly on style, are off. So is `performance-inefficient-vector-operation`, which 14 ran
too: 22 reports over 15 more loops. The findings of the other old checks were fixed.

## A second round

With 2,939 tests a run took 1,155 s and 22 GiB, for 31,600 s of CPU. We profiled every second release test on an idle machine with `perf record -a`.

| Share of the tests' CPU time | |
| --- | --- |
| Spinning in `spin_for_work`, `spin_for_event` and `sched_yield`, estimated from the symbols | 25% |
| `reprise`: launchers, agents and `reprise status`, 60% of it in the kernel | 18% |
| The simulators, a third of it TLS | 15% |
| Python | 8% |
| Compilers and linkers, without the test of FetchContent | 7% |
| etcd | 4% |

| Option | Gain | Kept |
| --- | --- | --- |
| A thread stops spinning after four waits of over 2 ms with little between them (`WaitHistory`) | A program that sleeps for 10 ms in each step, on 2 workers: 3.3 s of CPU become 0.4. Tasks of 20 ms on one of 2 nodes: 2.3 s become 0.4. The wall times are equal | Yes |
| The same for an issuing thread that polls sockets | Not measured. The hops of a reduction between machines fit the pattern, and each would gain a wake-up. The cases with network namespaces therefore still spin | No |
| `-Og` for the sources of tests that run no tasks in their own process | Two files: 9.7 and 13.6 s become 4.3 and 5.9 s. The longest such test is 3% slower | Yes |
| `-Og` instead of `-O0` for conda-forge's compiler | With GCC 12, three files: 5.4, 6.5 and 7.5 s become 4.3, 4.5 and 5.9 s | Yes |
| `ggc-min-heapsize` of 512 MiB | 0 to 12% of a file, which is near the noise | Yes |
| With sanitizers, the tests link `libreprise` instead of its objects | 144 MB less for each test with AddressSanitizer | Yes |
| `clear_shadow_mmap_threshold` of 4 MB for ThreadSanitizer. A remapped shadow page is read and then written, so it faults twice and flushes the TLBs | A tracing test: 4.4 s become 1.7. Random programs: 2.3 become 1.8. At 16 MB, which includes the stacks, tests with many processes lose | Yes |
| Huge pages for that shadow | From a third less to twice as much | No |
| GCC 16's libtsan under GCC 12's code | A further 25%, but a runtime that users of `make test` lack | No |
| Huge pages for clang-tidy's heap | 10% on two files. Nothing for GCC | Yes |
| clang-tidy starts after the sanitizer builds, for which tests wait | Not measured by itself | Yes |
| `chattr +T` on the temporary directory. ext4 without a journal scans the recently deleted inodes of a group | That scan was up to 21% of a short run, and 2% of all tests | Yes |
| Precompiled headers again, with `-Og` | 10 to 25% | No |
| Fewer cores for each test, by affinity | Not measured. It would change the default worker counts, and turn off compiled schedules | No |

| CPU seconds | Release build, tests | AddressSanitizer | ThreadSanitizer | clang-tidy | conda-forge | All |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 4,918, 9,789 | 2,936, 2,135 | 2,130, 4,583 | 2,318 | 2,796 | 31,600 |
| After | 3,686, 7,927 | 2,316, 1,667 | 1,613, 3,052 | 1,557 | 2,135 | 24,100 |

The later run shared its machine with a load of 100 to 180, where contention also ends some spinning, so its 1,396 s say little. A second, beside less other work, took 930 s for 24,300 s of CPU.
For an idle machine we estimate 830 s:
125 for the release build, 490 for its tests, which are limited by the cores that they reserve and leave enough for all other builds, and 190 for the sanitizers' tests.
Five programs whose tests use 0.3 to 0.7 cores now reserve one instead of two, which neither run included.

Starting a run of 2 nodes costs 0.2 s, with no part above a tenth. Hashing, etcd and the harness's imports (0.07 s) were wrong guesses, and so was the linker (2% of the release build).
`nlohmann/json.hpp` instantiates its parser for `operator""_json` in every file that includes it, which is 7% of Clang's parsing, and version 3.11.2 has no switch for that.

## A third round

A run took 790 to 930 s, and had to fit into 900 s beside a full build. Two limits were equally near. One was the CPU time, 25,000 s. The other was the chain of the release
build, its tests and the sanitizers' tests: 128 + 544 + 206 s. The release tests reserved 17,400 core-seconds and used 8,200, and the other builds just filled that gap.
So cheaper background builds alone would have gained nothing, and neither would more jobs alone.

We timed every compilation and test of one run. All figures of this section are single measurements at a load of 60 to 290, where CPU times are about a fifth higher than on an idle machine.

| The release tests | CPU seconds |
| --- | --- |
| 887 bug cases. The 30 most expensive have a quarter of it | 3,830 |
| Simulated clusters and checkpoints. TLS handshakes are 25 to 53% | 1,350 |
| 16 `Promises` | 940 |
| The test of FetchContent and 11 other package tests | 660 |
| The other 2,000 | 2,300 |

| Option | Gain | Kept |
| --- | --- | --- |
| The sources of a test program in one translation unit, and 50 programs merged into 14 (`REPRISE_UNITY_TESTS`) | Release: 1,353 s become 955. Nine files of tests/files take 9 s together, as much as one did alone. Twelve files needed a namespace | Yes |
| The same with sanitizers, with the bindings and `coastal` grouped too | ThreadSanitizer's build: 1,658 s become 1,060. AddressSanitizer's: 2,405 become 1,640 | Yes |
| The same for clang-tidy | The 73 groups of tests, bindings and examples take 480 s. `misc-unused-using-decls` no longer sees them | Yes |
| Groups of up to 15 files for the code that does not run for each task, in every build by default (`PARTIAL`) | `src` in the release build: 1,924 s become 1,270. conda-forge's build gains too. The two objections of the first round lapse, since users now get the same groups | Yes |
| Groups for the code that runs for each task, in the release build | Not measured. It would change the inlining under every published figure | No |
| A third more jobs for the release tests | By calculation, 515 s become 390, which still leaves room for the cheaper builds. Half more would gain nothing, since the CPU time then limits | Yes |
| Polls start `reprise status` only after a status file has changed, or after 0.25 s, and the driver of `Promises` reads only the new part of each log | One start costs 7 to 14 ms, nearly all for loading 39 libraries, and the polls paused for 5 or 20 ms. Four `Promises`: 256 s become 156, but the second run had a lower load | Yes |
| A precompiled `reprise.hpp` for the 177 C++ programs of single bug cases | Two programs: 1.7 and 1.8 s become 0.8 and 1.0 | Yes |
| Huge pages for GCC's own heap, through a preloaded `mmap` | Five parses: 4.8 to 6.1 s become 5.4 to 6.3 | No |
| `may_spin=false` for the bug cases on separate networks, whose programs spin through sleeps of 20 ms | Up to a third of the cases' CPU time, estimated from the symbols. The bugs were reproduced with the default, and we cannot check 887 cases with their fixes reverted | No |
| Stopping that spinning in the runtime after waits of 10 ms | Not measured. It would add a wake-up to each hop of a reduction | No |

| CPU seconds | Release build, tests | AddressSanitizer | ThreadSanitizer | clang-tidy | conda-forge | All |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 3,251, 8,179 | 2,405, 1,700 | 1,658, 3,218 | 1,513 | 2,231 | 24,300 |
| After | 2,371, 7,718 | 1,854, 1,653 | 1,179, 3,213 | 951 | 1,598 | 20,700 |

The later run passed, but got only 20 of the 32 cores, and took 1,030 s. The aim of 20,000 s was missed.

The profile of ThreadSanitizer's tests is flat: no caller has over 6%. Random programs take a fifth, and the file layer's tests a sixth.

## Wrong guesses

- We expected parsing to dominate, and precompiled headers to save a third. Parsing is 35 to 55% of a file, but most of that instantiates templates,
  which GCC repeats after a precompiled header. The unity build shares them.
- A sampling profiler that follows child processes misses those that are shorter than its period. At 19 Hz it saw half of the sanitizer's CPU time.
- We counted the builds in the Makefile, and missed that one test builds the whole library again.
- An idle priority starves a stage completely while other work runs at any nice value. Only builds get it: the programs that the toolchain's stage runs have timeouts.

## Leftovers of tests

`isolate_test` first reported every entry of a test's directory and of its `/dev/shm`. That failed 11 of 2,590 tests. Ten had left the `.reprise-*` link or socket
of a run, and in one a killed run had written into a `TemporaryDirectory` during its removal. Both depend on the moment of a kill, so they would make tests
fail now and then. The launcher removes these two kinds once all processes have ended, and reports everything else.

## Each suite alone

Every full run under load found [another rare failure](flaky-tests.md), and a refusal costs more than five minutes do. So the builds and linters now come first,
and then the three suites run one after the other, with one job for each core. The idle priority had protected the tests only from the builds' CPU time, not from their disk writes.
