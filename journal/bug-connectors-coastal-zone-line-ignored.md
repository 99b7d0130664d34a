# `coastal` ignores notes on zones and missing values

Cases: connectors-coastal-zone-line-ignored, connectors-coastal-utc-comment-ignored,
connectors-coastal-decimal-comma-missing-value. Found by a model tester of the part `connectors`.

**Symptom.** The forcing was 5 hours off, or a declared missing value became a level.

**Cause.** Notes on zones were skipped for `hours since DATE` and whenever `--time-zone` was given, and notes were split
at every comma.

**Fix.** Zone lines apply to an origin, a note that contradicts the option is refused, and commas between digits follow
the table's decimal separator.

**Tests.** `Forcing.ZoneOfANoteAppliesToAnOriginAndMustFitTheOption`, `Forcing.MalformedFileGivesLineAndCause`.

**Cost.** None.
