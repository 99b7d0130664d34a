"""Passes the label of each station, an element of a NumPy array of texts, to a task.

Usage: model.py trigger|control
"""
import sys

import numpy as np
import reprise


def count_characters(label: str) -> int:
    return len(label)


runtime = reprise.Runtime()
for label in np.array(["harbour", "" if sys.argv[1] == "trigger" else "pier"]):
    print(runtime.wait(runtime.launch(count_characters, label)))
