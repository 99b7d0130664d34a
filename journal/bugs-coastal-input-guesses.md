# `coastal` guessed the meaning of an input

A reader assumed a unit, a zone, a column or a fill value that the file contradicted.

## A resume of `coastal` refused an appended row below -3 m

- Case: adapters-coastal-appended-low-row-refused. It fails on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: Status 1: "write_masked_rows is another task", for the built-in lagoon.
- Cause: The minimum of all forcing rows, reached or not, selected the task that writes the series.
- Fix: Dry stations are always masked. The former rule applies only to the calls that 0.4.0 has made.
- Cost: That task reads the stations' cells. A run that 0.4.0 began still refuses such a row.

## `coastal` swapped day and month despite the header

- Case: adapters-coastal-declared-date-order-ignored. It fails on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: Daily rows under `date (mm.dd.yyyy)` or `date (yyyy-dd-mm)` became monthly ones, with status 0.
- Cause: The declared order applied only to dates with slashes that end with the year.
- Fix: It selects the formats with points and with a leading year too.
- A model tester of the part `branches` found that `m.d.yyyy` and a format in a comment were still ignored. The first is applied, and the second
  refused. Case: branches-coastal-date-format-ignored. The fixes of comments had also refused "Ft. Myers" and "time in Central harbour", which are read again.
- Cost: None.

## `coastal` read feet as metres despite a comment

- Case: adapters-coastal-unit-comment-ignored. It fails on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: "Levels 2024 (feet)" and "ft-NAVD88" were not refused.
- Cause: Every word after a number counted as a measure such as "33 ft", and a word was not split at a datum.
- Fix: Only a blank may separate a measure from its number, and a datum is removed from a word.
- Cost: "Sensor at 33 (ft)" is now refused if a column has no unit.

## `coastal` reversed the wind despite a comment

- Case: adapters-coastal-wind-convention-comment-ignored. It fails on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: "Direction the wind blows to" and "Direction (going to)" were not refused.
- Cause: The list of other conventions lacked these phrases.
- Fix: They are refused, the second kind only in a note that has the word "direction".
- Cost: None. The check of free text stays a heuristic.

## `coastal` read local times as UTC despite a comment

- Case: adapters-coastal-zone-pair-comment-ignored. It fails on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: "EST/EDT", "UTC+5.5", an offset with an en dash, and "Times are US Eastern" were not refused.
- Cause: Only whole words were tested, and a region only directly after "time" or "are".
- Fix: Pairs of zones and fractional offsets count as zones, dashes become hyphens, and "in" and "US" may precede a region.
- Cost: None. The check of free text stays a heuristic.

## `coastal` runs without the tide of a column such as `tide_wl`, which it used to refuse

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

## `coastal` uses a declared missing value as a water level

- Cases: bindings-coastal-missing-value-list
- Finder: a model tester of the part `bindings`
- Trigger: The note `# Missing values: -5,999` (or the spreadsheet row `Missing values,-5,999`), and a row with -5.
- Expected: An error that names the row, or the ambiguous note.
- Got: Status 0 and no warning; the elevation is -5 m.
- Cause, as the tester read it: `join_digits` (examples/coastal/io/forcing_notes.cpp) rewrites the list as the one number -5999.
  Both readings could be fill values.
- Fix: A regression of the fixes to forcing files. The values of such a list count as missing again.
- Test: `Bugs.bindings-coastal-missing-value-list`

## `coastal` refuses unambiguous forcing files that 0.4.0 read correctly

- Cases: bindings-coastal-valid-forcing-refused
- Finder: a model tester of the part `bindings`
- Trigger: (a) `date,elevation,min,max` with fractional extremes; (b) a column of AM and PM beside 24-hour times; (c) the comment
  `PST (UTC - 8)` with `--time-zone UTC-8`; (d) `Retrieved ... 10:00 AM UTC` with `--time-zone UTC-5`.
- Expected: Status 0.
- Got: (a) column "min" may be a part of the time; (b) unknown time zone "Z AM", or "is not a finite number" without the Z; (c, d)
  the text mentions the time zone "UTC". Also refused now: `MSK` of 2012 with `--time-zone UTC+4`, which was its offset.
- Cause, as the tester read it: (a) `refuse_separate_clock_parts` ignores the values; (b) `join_meridiem` appends to any time; (c,
  d) `refuse_contradicting_zone` joins only two words, and looks only one word back for a time of day.
- Fix: A regression of the fixes to forcing files. The new refusals no longer apply to these unambiguous forms.
- Test: `Bugs.bindings-coastal-valid-forcing-refused`

## A resume refuses a change to a forcing row that the run has not reached

Case: clients-coastal-unreached-forcing-row. Found by a model tester of the part `clients`.

**Symptom.** `the input file forcing.csv has changed`, also after the remedy for a missing value.

**Cause.** Since 0.4.0, every file that the program reads is compared as a whole.

**Fix.** `coastal` calls `accept_changed_input` for its forcing files. A resume then compares only the values in use,
which are arguments of launches. A recovery still compares the whole file.

**Attempts.** Reading the file outside the view would have let a recovery pick up an edit, and missed a file that a
wrapper script generates.

**Tests.** The case.

**Cost.** One more public function.

## UGRID tools take the tile sides of a Zarr snapshot for coasts

Formerly `coastal-zarr-tiles-unconnected`.

Case: none. Found by a model's review against the UGRID conventions.

**Symptom.** The lagoon had 1,130 boundary edges instead of 256.

**Cause.** Each tile numbered its own nodes.

**Fix.** Tiles list the nodes on their unpaired edges, and one task merges those. A run of 0.4.0 must repeat its
launches, so a bit in the logged result of `count_nodes` selects the new ones. Such a run keeps writing unconnected
snapshots.

**Tests.** `CoastalProgram.ZarrSnapshotHasTheValuesOfTheNetcdfOne`.

**Cost.** For each snapshot, two hash tables for each tile, and one sequential merge of all border nodes.

## `coastal` ignores notes on zones and missing values

Cases: connectors-coastal-zone-line-ignored, connectors-coastal-utc-comment-ignored,
connectors-coastal-decimal-comma-missing-value. Found by a model tester of the part `connectors`.

**Symptom.** The forcing was 5 hours off, or a declared missing value became a level.

**Cause.** Notes on zones were skipped for `hours since DATE` and whenever `--time-zone` was given, and notes were split
at every comma.

**Fix.** Zone lines apply to an origin, a note that contradicts the option is refused, and commas between digits follow
the table's decimal separator.

**Tests.** `Forcing.ZoneOfANoteAppliesToAnOriginAndMustFitTheOption`, `Forcing.MalformedFileGivesLineAndCause`.

**Cost.** None.

## `coastal` misreads forcing files, and gives a river the tide

Case: specs-daylight-abbreviation. Found by a model tester of the part `specs`.

**Symptom.** Rows marked EDT were an hour late with `--time-zone UTC-5`. A review of the same kind found ignored columns
of AM/PM and of minutes, zones named in other languages, and `height` taken as the elevation. A SCHISM river got the
tide, with a warning.

**Cause.** A fixed offset accepted any abbreviation, and unknown columns and words were ignored.

**Fix.** An abbreviation must have the zone's offset. Parts of the clock are joined or refused. A bare `height`, a
serial date, and a note with a foreign zone are refused with the remedy. Several open boundaries need
`--open-boundaries`, unless a land boundary's type shows that the mesh is ADCIRC's. Unrelated measurements and quoted
line breaks are accepted.

**Tests.** `Forcing`, `CoastalProgram.CheckMeshHasTheStatusAndTheMessagesOfARun`.

**Cost.** A mesh with two seas and only the land types 0 and 1 needs `--open-boundaries tide,tide`, also at a resume,
whose digest is unchanged. Zones in foreign text are found from lists of words, which cannot be complete. `Water Level`
and `Speed` without a unit keep their warning, because CO-OPS files must load as downloaded.
