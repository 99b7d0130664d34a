# A task sees the mode that the program gives an input after its launch

- Case: context-input-mode, which is expected to fail. It fails on 3920f81 too
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: Attributes are versioned only for the files that the program has written.
- Fix: none yet
