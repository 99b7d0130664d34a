def report(step):
    print("step", step)
