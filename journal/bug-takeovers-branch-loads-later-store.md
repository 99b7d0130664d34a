# After a takeover, a branch loaded a later version of a store

Cases: takeovers-branch-loads-later-store, takeovers-branch-loads-replaced-input, takeovers-branch-restores-renamed-output,
and takeovers-branch-lacks-released-store, which is expected to stop.
Found by a model tester of the outputs.

**Symptom.** On separate disks, a run lost rank 0's machine and succeeded. `--resume-from` an earlier checkpoint then loaded the last version of a store, with status 0.

**Causes.** The versions that a checkpoint needs are hard links in the journal of rank 0, and the success releases their copies.

| The new rank 0 | Fix |
| --- | --- |
| Had no journal yet when it learned of the kept checkpoints, so it kept nothing for them | It creates the journal if the program has outputs |
| Never had the versions that were replaced before the takeover | The success keeps the copies if a named checkpoint may precede a takeover. The journal also marks those versions as missing, so a read without copies stops the run |
| Replaced a store of the previous job without keeping it, since no task of its machine had read that | It keeps such a store while a checkpoint of another machine exists |

**Mistake of the first fix**, found by random sequences of file operations. With the copies, the branch restored an output while the program, which found it
in the journal, renamed it, so both names remained. The program now waits for the restoration if another machine has saved the checkpoint.

**Cost.** Such a run keeps three copies of its outputs until `reprise collect`.

**What remains.** The branch stops if the copies were released before the takeover, if the checkpoint has no name, or if node 0 has got rank 0 back.
An exact answer needs the copies of every successful run to stay, which triples the space of its outputs.
