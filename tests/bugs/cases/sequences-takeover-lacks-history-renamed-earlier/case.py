"""Bug: A takeover in an extension stops at the rename of a history that the first invocation has made.

Trigger: On separate disks, a run renames its history and succeeds. Rank 0's machine is lost after two checkpoints of
its extension. The control loses no machine.
"""

from harness.scenario import run_scenario
from renamed_history import check_takeover

run_scenario(lambda scenario: check_takeover(scenario, 12, is_hot_start=False))
