# `coastal` read local times as UTC despite a comment

- Case: adapters-coastal-zone-pair-comment-ignored. It fails on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: "EST/EDT", "UTC+5.5", an offset with an en dash, and "Times are US Eastern" were not refused.
- Cause: Only whole words were tested, and a region only directly after "time" or "are".
- Fix: Pairs of zones and fractional offsets count as zones, dashes become hyphens, and "in" and "US" may precede a region.
- Cost: None. The check of free text stays a heuristic.
