"""Bug: `load_fields` accepts a record whose members u and v are exchanged, so u gets the values of v (status 0).

Trigger: They are members of a nested record, or a third member is renamed. Control: They are the only members.
"""

from harness.scenario import run_scenario
from harness.self_check import check_reported_differences

run_scenario(check_reported_differences)
