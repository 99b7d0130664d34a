# `coastal` runs without the tide of a column such as `tide_wl`, which it used to refuse

- Cases: bindings-coastal-elevation-column-ignored
- Finder: a model tester of the part `bindings`
- Trigger: The header `time,tide_wl,wind_x,wind_y`; likewise `barotropic_tide` and `station_elevation`.
- Expected: A refusal, or the column as the elevation.
- Got: Status 0 without that elevation, with only the warning "ignoring the columns".
- Cause, as the tester read it: `is_unrelated_measurement` (examples/coastal/io/forcing_columns.cpp) looks for stems anywhere in
  the name without punctuation: "tidewl" and "tidewater" contain "dew", "barotropic" has "baro", and "station". Only "level"
  overrides it, not "tide" or "elevation".
- Fix: A regression of the fixes to forcing files. Such a column is refused again.
- Test: `Bugs.bindings-coastal-elevation-column-ignored`
