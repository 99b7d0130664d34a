"""In each step, a task overwrites the number in counter.txt with the next one."""
from reprise import ReadWrite
from small_model import Model


def increment_counter(tile: ReadWrite) -> None:
    with open("counter.txt", "r+b", buffering=0) as counter:
        count = int(counter.read())
        counter.seek(0)
        counter.write(b"%d\n" % (count + 1))


model = Model()
for step in range(200):
    model.runtime.launch(increment_counter, model.field[model.tiles[0]])
    print("step", step, model.advance_step(step), flush=True)
