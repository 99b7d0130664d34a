# A task saw a later mode and time

Cases: `layer-task-sees-later-attributes`. Found by a model tester of the part `layer`.

## How it showed

`utime` and `chmod` after a launch reached its tasks.

## Cause

Only changes of the content were recorded.

## Fix

A change of attributes adds a record without bytes.

## Test

The case.

## Cost

One request for `fchmod` and `futimens` while tasks are unfinished.

## Rejected and left open

Open: the same for a file that the program has not written.
