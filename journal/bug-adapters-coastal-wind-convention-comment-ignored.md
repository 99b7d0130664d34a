# `coastal` reversed the wind despite a comment

- Case: adapters-coastal-wind-convention-comment-ignored. It fails on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: "Direction the wind blows to" and "Direction (going to)" were not refused.
- Cause: The list of other conventions lacked these phrases.
- Fix: They are refused, the second kind only in a note that has the word "direction".
- Cost: None. The check of free text stays a heuristic.
