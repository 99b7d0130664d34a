# A run that loads a store after its last step cannot be extended

- Case: defaults-final-load-refuses-extension, which is expected to stop. It does so on 3920f81 too
- Finder: a model tester of the part `defaults`
- Cause: `load_fields` requests a checkpoint, which displaces the one that the program has requested after its last step. The longer run
  matches neither that one nor `final`.
- Fix: None was attempted. Retention would have to tell this checkpoint from the program's own, but the kind `requested` also decides
  how a resume matches it. That needs a new kind in the commit record.
- Workaround: Name the checkpoint after the last step.
