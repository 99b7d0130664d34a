"""Bug: `reprise node` resumes a backup of a running case without some outputs (status 0).

Trigger: The output of step 20 is written after the backup has copied out/.
"""

from harness.live_backup import check_live_backup
from harness.scenario import run_scenario

run_scenario(lambda scenario: check_live_backup(scenario, "file=10", "out/step-20.txt", has_launcher=False))
