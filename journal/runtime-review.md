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
