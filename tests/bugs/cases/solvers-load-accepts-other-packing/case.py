"""Bug: `load_fields` accepts an array whose `add_offset` differs from that of the field (status 0).

Trigger: The offset is a list or text, or both are equal in single precision. Control: Only offsets that match.
"""

from harness.scenario import run_scenario
from harness.self_check import check_reported_differences

run_scenario(check_reported_differences)
