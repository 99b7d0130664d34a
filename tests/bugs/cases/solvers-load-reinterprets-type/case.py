"""Bug: `load_fields` reinterprets the bytes of an array for a field of another type (status 0).

Trigger: `save_fields` has saved unsigned bytes, dates, text or records, and the field has another type of that size; or
an unsigned array has `_Unsigned` = "false". Control: Only the loads into compatible fields.
"""

from harness.scenario import run_scenario
from harness.self_check import check_reported_differences

run_scenario(check_reported_differences)
