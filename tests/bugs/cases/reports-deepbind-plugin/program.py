import ctypes
import os
import sys

from small_model import Model

plugin = ctypes.CDLL(sys.argv[2], mode=os.RTLD_DEEPBIND if sys.argv[1] == "trigger" else os.RTLD_LOCAL)
model = Model()
for step in range(4):
    model.advance_step(step)
    plugin.record_step(step)
