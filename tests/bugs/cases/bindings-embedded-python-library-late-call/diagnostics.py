steps = []


def record(step):
    steps.append(step)


def print_summary(_):
    print("total", sum(steps))
