# A resume of `coastal` refused an appended row below -3 m

- Case: adapters-coastal-appended-low-row-refused. It fails on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: Status 1: "write_masked_rows is another task", for the built-in lagoon.
- Cause: The minimum of all forcing rows, reached or not, selected the task that writes the series.
- Fix: Dry stations are always masked. The former rule applies only to the calls that 0.4.0 has made.
- Cost: That task reads the stations' cells. A run that 0.4.0 began still refuses such a row.
