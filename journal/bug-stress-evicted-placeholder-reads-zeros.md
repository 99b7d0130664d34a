# Open outputs read as zeros

Cases: `stress-evicted-placeholder-reads-zeros`. Found by a model tester of the part `stress`.

## How it showed

With more than eight outputs open for reading and writing, a recovery read zeros from the first ones.

## Cause

Only eight placeholders were kept. An evicted one that was still open was never filled.

## Fix

A placeholder for which the program has a descriptor stays until its first read.

## Test

The case.

## Cost

One sparse file for each output that is opened in this way and never read.
