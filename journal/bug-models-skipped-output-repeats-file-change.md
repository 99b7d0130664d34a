# After a skipped launch, a recovery saw what the failed epoch had done to the output

Case: models-skipped-output-repeats-file-change. Found by a model tester of the part `models`.

**Symptom.** A row was appended twice, a removed file was absent too early, and a rotated one had its successor's content, with status 0.

**Cause.** The publication of a later version keeps the file for the earlier checkpoints. A skipped task publishes nothing, and the journal's entry of its
version ends with the epoch.

**Fix.** When the program changes the path of a predicated launch, the real file is kept for the checkpoints before that launch. A recovery puts it back.

**Cost.** A hard link for each kept checkpoint.
