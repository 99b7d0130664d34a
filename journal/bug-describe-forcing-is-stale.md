# `describe_forcing` described files that had changed

**Found by** a model acting as a tester of 0.7.0. After a resume it gave the old `last_time`, and the grid of removed files. It also missed the records that the run had appended.

**Cause.** Its result comes from the wait log, and its task counted as internal, which the file layer does not order after outputs.

**Fix.** A description has the id of its invocation. A later invocation takes `last_time` from its own first index, and stops if the layout differs. `first_time` stays, because `coastal` derives its
start date from it. The layout is also a part of the run's evidence, for programs that never describe their files.

**Cost.** A program that passes `last_time` to a launch is refused after files were added.

**Test.** `Bugs.records-extension-describes-old-forcing`, `formats-wind-resume-keeps-old-grid` and `interfaces-describe-forcing-misses-own-records`.
