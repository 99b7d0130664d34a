# `coastal` misreads forcing files, and gives a river the tide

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
