# A relative path of an executable failed in a new directory

Cases: `specs-relative-exec`. Found by a model tester of the part `specs`.

## How it showed

`mkdir case; cd case; ../model` failed on the other nodes.

## Cause

The server let the caller use its own spelling, which the kernel resolved from a proxy directory.

## Fix

It does so only if that spelling leads to the same file from the process's real working directory.

## Test

The case.

## Cost

Two `stat` calls.
