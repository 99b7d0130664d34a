# Restarted nodes repeated `--resume-from` within their run

Case: audits-restarted-majority-repeats-resume-from. Found by a model tester of the part `audits`. 0.4.0 has it too.

**Symptom.** Most nodes crashed and repeated their command while the survivor was paused. The run went back to the named checkpoint.

**Cause.** Only a repeated `--overwrite` waited for nodes that may still run the command.

**Fix.** The history records the command's `--resume-from`, and crashed nodes that repeat it wait in the same way.

**Cost.** To repeat a killed `--resume-from` on purpose while a node is missing, pass `--startup-timeout`.
