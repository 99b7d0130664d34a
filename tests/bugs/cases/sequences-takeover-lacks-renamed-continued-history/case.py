"""Bug: A takeover in a hot start stops at the rename of a history that the hot start has continued.

Trigger: On separate disks, every machine has a copy of the history. A new run appends to it and renames it. Rank 0's
machine is lost after a later checkpoint. The control loses no machine.
"""

from harness.scenario import run_scenario
from renamed_history import check_takeover

run_scenario(lambda scenario: check_takeover(scenario, 6, is_hot_start=True))
