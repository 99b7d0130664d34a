"""Bug: A backup of a running case resumes, and ends with an earlier version of an output (status 0).

Trigger: Step 20 replaces a store that the program never reads, after the backup has copied out/.
"""

from harness.live_backup import check_live_backup
from harness.scenario import run_scenario

run_scenario(lambda scenario: check_live_backup(scenario, "store=10", "out/state.zarr"))
