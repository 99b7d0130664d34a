# `coastal` refuses unambiguous forcing files that 0.4.0 read correctly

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
