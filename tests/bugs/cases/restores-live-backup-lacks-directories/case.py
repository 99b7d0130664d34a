"""Bug: A backup of a running case resumes without the directories that were created meanwhile (status 0).

Trigger: Each output has a directory of its own. That of step 20 is created after the backup has copied out/.
"""

from harness.live_backup import check_live_backup
from harness.scenario import run_scenario

run_scenario(lambda scenario: check_live_backup(scenario, "directory=10", "out/step-20"))
