# `rename` and `rmdir` accepted paths that Linux refuses

Cases: `specs-trailing-slash`. Found by a model tester of the part `specs`.

## How it showed

`mv file missing/` renamed the file, `mv link/ other` moved the link's target, and `rmdir d/.` removed the directory.

## Cause

All calls shared one resolution, which followed the last link before a trailing slash and dropped a final dot.

## Fix

Calls that create, remove or rename an entry resolve its name without following it, and then check the slash and the
dots as the kernel does.

## Test

The case, and `NamesWithSlashesAndDotsFailAsInTheKernel`.

## Cost

None.
