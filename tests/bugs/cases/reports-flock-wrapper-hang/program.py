from small_model import Model

model = Model()
print([model.advance_step(step) for step in range(4)])
