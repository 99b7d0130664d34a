# `coastal` read feet as metres despite a comment

- Case: adapters-coastal-unit-comment-ignored. It fails on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: "Levels 2024 (feet)" and "ft-NAVD88" were not refused.
- Cause: Every word after a number counted as a measure such as "33 ft", and a word was not split at a datum.
- Fix: Only a blank may separate a measure from its number, and a datum is removed from a word.
- Cost: "Sensor at 33 (ft)" is now refused if a column has no unit.
