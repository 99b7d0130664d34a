"""Prints a row in each step, and appends it to log.txt."""
from small_model import Model

model = Model()
for step in range(400):
    row = f"private row {model.advance_step(step)}"
    print(row)
    with open("log.txt", "a") as log:
        print(row, file=log)
    if step == 10:
        model.runtime.request_checkpoint()
