# In an extended run, a former coordinator loaded its own outdated store

Cases: `files-extension-on-former-coordinator`. Found by a model tester of the part `files`.

## How it showed

Node 0 was lost early, and got rank 0 again in an extension of the finished run. It loaded the store of day 10 instead
of day 90, with status 0.

## Cause

The success had released the copies, so nothing verified the file at the path.

## Fix

The wrong answer is now a stop that names the store, and the bug stays open. The journal notes the last checkpoint that
its machine began as rank 0. A file from before then is left over if the view has a later version and the catalog has no
copies of it. Copying the right file there and resuming continues the run.

## Test

The case, with the outcome `stops`.

## Cost

None.

## Other attempts, and what remains

The only right copy was on the lost machine. An exact answer needs the first epoch of an extension to replicate the
outputs of the finished run again, which was not tried. A previous job's file on a machine that never had rank 0 is not
detected.
