# With `coordinator`, the staging path had another file name

Cases: `connectors-staging-name-in-archive`. Found by a model tester of the part `connectors`.

## How it showed

The member of a ZIP archive was named `1-4`, and a `.tar.gz` was no TAR archive.

## Cause

The staged file was named after the epoch and the position, with only the last extension.

## Fix

It has its final name, in a directory of its own.

## Test

The case.

## Cost

One directory for each staged file.
