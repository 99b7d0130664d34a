import ctypes
import os
import pathlib
import subprocess
import sys

from small_model import Model

pathlib.Path("drag.c").write_text("int get_drag(void) { return 7; }")
pathlib.Path("kernel.c").write_text("int get_drag(void); int get_source(void) { return 2 * get_drag(); }")
compiler = ["gcc", "-shared", "-fPIC"]
subprocess.run([*compiler, "drag.c", "-o", "libdrag.so"], check=True)
dependency = ["-L.", "-ldrag", "-Wl,-rpath,$ORIGIN"] if sys.argv[1] == "trigger" else ["drag.c"]
subprocess.run([*compiler, "kernel.c", "-o", "libkernel.so", *dependency], check=True)
source = ctypes.CDLL(os.path.abspath("libkernel.so")).get_source()
print(Model().advance_step(source))
