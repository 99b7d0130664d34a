"""Bug: `load_fields` gives a number, or a NaN in place of `_FillValue`, for a value that xarray masks (status 0).

Trigger: The array has no dimension; the value is a NaN with a payload, a complex NaN or -0.0; the `missing_value` of an
`_Unsigned` array exceeds the signed type. Control: A one-dimensional array with an ordinary `_FillValue`.
"""

from harness.scenario import run_scenario
from harness.self_check import check_reported_differences

run_scenario(check_reported_differences)
