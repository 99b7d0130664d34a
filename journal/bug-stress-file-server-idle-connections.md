# Another user's idle connections stalled a run

Cases: `stress-file-server-idle-connections`. Found by a model tester of the part `stress`.

## How it showed

The agent ran out of descriptors, and the run made no progress.

## Cause

Credentials were checked only when a request arrived. Any idle connection also suspended the server's maintenance.

## Fix

The server checks credentials when it accepts, and maintenance no longer depends on the connections.

## Test

The case.

## Cost

None.
