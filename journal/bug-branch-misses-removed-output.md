# A resume from an earlier checkpoint lacks an output that `main` has later removed

Cases: branch-misses-removed-output; branches-removed-output-reads-as-absent, which a model tester of the part `branches` found. The first was found by seed 33 of the file campaign with `--resume-from`, which the model that owns the journal ran.

**Symptom.** `load_fields` failed after `--resume-from`. The campaign's program caught that, and ended with other results and status 0.

**Cause.** The checkpoint had kept its version when a later task replaced it. `main` then removed that later one, and the resume took the
missing file for one that the user had removed.

**Fix.** A missing output is restored if the journal shows that the program has ended a later version of it.
