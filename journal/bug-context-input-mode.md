# A task saw the mode that the program gave an input after its launch

- Case: context-input-mode
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: Attributes were versioned only for the files that the program has written.
- Fix: A change of an original's or an output's mode or time keeps the earlier values for the unfinished tasks. They get a placeholder with
  those values.
- Cost: One copy of the file, if such a task opens it.
