"""Ends while a task draws a figure."""
import sys
import time

import reprise
import matplotlib.pyplot as plt  # After reprise, so its exit handler runs first.


def draw_figure(path: reprise.OutputFile) -> None:
    plt.plot([1, 3, 2])
    time.sleep(3)  # Stands for the computation of a second curve.
    plt.plot([2, 1, 3])
    plt.savefig(path)


plt.switch_backend("Agg")
runtime = reprise.Runtime()
runtime.launch(draw_figure, "levels.png")
runtime.flush_launches()
time.sleep(1.5)  # Stands for the last computation of the program.
if sys.argv[1] == "control":
    runtime.finish()
