# A resume accepted another task of the same name

**Found by** a model acting as a tester of 0.7.0. An argument selected one of two lambdas with one signature. `--resume` with the
other argument mixed the two runs, with status 0.

**Cause.** The digest has the hash of a task's name, which the compiler derives. It is equal for such lambdas, and for functions of
one name in the unnamed namespaces of two files.

**Fix.** At the first launch of a task of the program, the checkpoint's identity records the offset of its code in the executable or library.
That reuses the record of a Python task's defaults. A resume that launches a task of that name with another offset before the checkpoint, or before the recorded first launch, is refused.
The offsets are stable, because changed code is refused or accepted as a whole.

| Rejected | Why |
| --- | --- |
| A unique name in the digest | No stored run with a lambda would resume. `typeid` also needs RTTI, and is equal across unnamed namespaces |
| Refusing a second task of one name | Such programs are valid, and work today |

**What remains.** My first version looked only at names with `lambda` or `anonymous`, and only at the set of offsets. A tester of the fix got past it with two
`static` functions, and with two lambdas in the other order. A resume that first launches equally named tasks at the same positions, and later chooses differently between them, is still accepted, and so is one from a checkpoint of 0.7.0.
A second digest over the offsets would find the first, at the price of one more hash for each launch. It was not built.

**Cost.** One look-up in a hash set for each launch that is not replayed, on node 0 and in a fast-forward.

**Test.** `Bugs.dataflow-resume-accepts-other-task-of-equal-name` and `Bugs.engine-resume-accepts-*`. `Bugs.engine-resume-accepts-later-choice-of-lambda` shows what remains.
