# Forcing was applied at other dates, or refused for its times

**Found by** a model acting as a tester of 0.7.0. The calendar `JULIAN` shifted the wind by 13 days, and cfgrib's forecasts were applied at their reference time. The zone `0:00` of `wgrib2`, a first record that was late by 1e-7 s, and the change of GFS to
3-hourly records were refused.

**Cause.** Times were converted as astronomical days, from the leading coordinate whatever its `standard_name`, and compared without a tolerance.

**Fix.** A record keeps its date in the model's calendar, and counts at its valid time. A time within rounding of a whole second, or of a record at an end, is that. An interval that occurs three times in a row is no gap.
`coastal` passes `--maximum-forcing-gap` outside the launch's arguments, so that a resume may add it.

UDUNITS was not used for the units: it has only the standard calendar, so the reference date of a 360-day file would still need a parser, and every program would need its database.

**Cost.** None.

**Test.** `Bugs.formats-julian-calendar-shifts-wind`, `interfaces-forcing-uses-forecast-reference-time`, `ownership-forcing-refuses-analysis-time`, `lab-wgrib2-time-units`, `formats-forcing-refuses-rounded-first-time`, `formats-wind-stops-at-longer-interval`, and `CfTimeTest`.
