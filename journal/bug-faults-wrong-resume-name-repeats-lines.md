# A refused --resume-from makes the next resume repeat lines

Cases: faults-wrong-resume-name-repeats-lines, operator-mistyped-resume-repeats-lines. Found by model testers of the parts `faults` and `operator`.

**Symptom.** After a mistyped name, `--resume` printed every line since the last checkpoint again.

**Cause.** The launcher started from a count of 0 because of the option, and saved that count although no program had run.

**Fix.** The branches of [the fallback's fix](bug-faults-resume-fallback-loses-lines.md). A command that prints nothing leaves `printed-lines`
as it is. Under `reprise node`, a valid name with a changed program is refused only after an epoch has reset the count, so the history keeps the
parent branch's count until the new branch commits a checkpoint.

A related repeat is gone too: a launcher that died between a write and its record. If standard output is a regular file, the record now precedes
the write, with the path, offset and hash, and the next command looks whether the bytes are there. A pipe cannot be checked, and under
`reprise node` the successor is on another machine, so both still can repeat the last lines.

**Tests.** `StandardOutput.IsNotRewoundByARefusedCommand`, `PrintRecord.*`.

**Cost.** One more small write for each 4 KiB that goes to a regular file.
