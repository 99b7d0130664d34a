# Review of the runtime core

The random programs had found no wrong answer, so someone who had not written the core read it for cases that they do not
generate. Each suspicion got a test first. Five failed.

| Fault | Why the random programs missed it | Fix |
| --- | --- | --- |
| Deadlock: two futures of 40 MiB cross in one fragment. Each sender waits for its window to drain before it publishes the mark that gives the other credit | Tiny windows and tiny credits were separate variants | Publish the mark, then wait. A node can now receive one fragment's messages more |
| Wrong result: a loop with registered state is entered twice, and a resume from the second entry jumps into the first | Their loop is entered once | No further marks once the counter has its first value again |
| Resume refused: a `std::string` in the loop state was saved without its length | Only vectors and deques were registered | Every sequence with `push_back` saves its length; other variable-length containers do not compile |
| Resume refused: a future that its owner had destroyed was still held on another node | Node-dependent destruction was tested without checkpoints | A missing future is an error only when it is used |
| 1,000 MiB of copies for destroyed ranges of 4 KiB elements | Their elements have at most 8 bytes | A subset's weight follows the widest element type so far |

Ranked scheduling and held messages had no test against the sequential mode in `tests/runtime`, whose tasks are far below
10 us. With tasks of 25 us, and with windows of 1 operation and 0 bytes, no further fault appeared.

## Options that were rejected

- **Telling two entries of a loop apart by their call stacks.** A compiler may duplicate the call when it peels the first
  iteration, and an outer loop has one stack for all entries. A second entry that continues the count of the first
  therefore remains undetected; docs/api.md requires the outermost loop.
- **Hashing only the unqualified name of a task,** so that g++ and Clang agree. `ocean::g<long int>` is `ocean::g` under
  Clang 14, `{anonymous}` is `(anonymous namespace)`, and a lambda is `{}`. Equal hashes for `a::update` and `b::update`
  would hide a divergence, while the present difference only refuses a resume after a change of compiler.
- **Staging names that depend only on the final path,** so that a rerun replaces what a killed program left. Two
  concurrent programs would then write one file. The name holds the host and the process id instead.

## A resume whose loop should already have ended

A jump skips the loop's end condition, so resuming a checkpoint of step 40 with 30 steps gave the result of 41 steps. The
first answer was a sentence in the manual. A jump now lands one iteration earlier, so the program must evaluate its end
condition once before it reaches the checkpoint, and the shorter run is refused. It costs one more skipped iteration.

## Review of 0.4.0

**A cycle of held frames.** A reduction's message may wait for any send whose producer precedes the result's first use. Only
launches and waits recorded a use. So in `reduce(max, {sum1, sum2})`, a leaf held its part of `sum1` for a halo that depended on
the maximum. The divergence probe flushes a frame after 2 s, so the deadlock looked like a slow run, and no test failed. A
reduction now records the use of its inputs. The random programs run without probes, so that such a cycle is a failure. A timeout
for holds was rejected: the probe already is one, and a shorter one would hide the next cycle better.

**A race in the checked mode.** ThreadSanitizer on 40 new seeds of the random chains found that a fill could write a tile's ghost
cells while the checker copied them with an interior. In that mode, an interior now counts as a read of the ghost cells.

**Suspected, and not confirmed.**

| Suspicion | Result |
| --- | --- |
| A send that lacks credit holds a frame which the peer needs | It copies its payload and finishes |
| The removal of superseded copies takes a version that a checkpoint needs | A node's reports stay together in the relay. Seven interrupted runs that overwrite 1 MiB in each step could all be collected |
| The run directory grows while they do | Level for 25 s: the 256 MiB of staging and up to 55 MB of copies on each node |
| A follower's set-up removes or truncates published files | It does not, under `auto` or `coordinator` |

**The bound of the schedule `concurrent`** is the failure timeout plus four heartbeat intervals, 6 s. Its first value, 5.5 s,
failed. The succession gives a silent neighbour one whole interval to answer, which takes up to two ticks, so the first value
was a miscount and not a promise.
