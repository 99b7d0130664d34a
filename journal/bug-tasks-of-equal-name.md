# A resume accepted another task of the same name

**Found by** a model acting as a tester of 0.7.0. An argument selected one of two lambdas with one signature. `--resume` with the
other argument mixed the two runs, with status 0.

**Cause.** The digest has the hash of a task's name, which the compiler derives. It is equal for such lambdas, and for functions of
one name in the unnamed namespaces of two files. Two Python definitions of one qualified name are equal too.

**Fix.** A second digest covers a key for each launch: the offset of a C++ task's code in its file, or the line of a Python task. Checkpoints and loop marks
save it, and a resume compares it unless it accepts a changed program. Nodes and recoveries do not compare it, so it can cause no false divergence.

| Rejected | Why |
| --- | --- |
| A unique name in the digest | No stored run with a lambda would resume. `typeid` also needs RTTI, and is equal across unnamed namespaces |
| The ordinal among the tasks of one name, in the digest | A jump of the loop skips first launches, so nodes would number them differently |
| Refusing a second task of one name | Such programs are valid, and work today |
| Comparing only the first launch of each task | It was the first fix. Testers got past it with two `static` functions, with another order, and with a later choice |

**What remains.** A checkpoint of 0.7.0 has no such digest.

**Cost.** One look-up in a hash map for each launch that is not replayed, and one multiplication and addition for each fragment. A replayed launch does nothing more.

**Test.** `Bugs.dataflow-resume-accepts-other-task-of-equal-name`, `Bugs.engine-resume-accepts-*` and `Bugs.leads-resume-accepts-python-task-of-equal-name`.
