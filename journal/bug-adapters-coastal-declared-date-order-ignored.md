# `coastal` swapped day and month despite the header

- Case: adapters-coastal-declared-date-order-ignored. It fails on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: Daily rows under `date (mm.dd.yyyy)` or `date (yyyy-dd-mm)` became monthly ones, with status 0.
- Cause: The declared order applied only to dates with slashes that end with the year.
- Fix: It selects the formats with points and with a leading year too.
- A model tester of the part `branches` found that `m.d.yyyy` and a format in a comment were still ignored. The first is applied, and the second
  refused. Case: branches-coastal-date-format-ignored. The fixes of comments had also refused "Ft. Myers" and "time in Central harbour", which are read again.
- Cost: None.
