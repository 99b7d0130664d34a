from small_model import Model

model = Model()
with open("series.txt", "w") as series:
    for step in range(400):
        print(step, model.advance_step(step), file=series)
        print(f"step {step}", flush=True)
