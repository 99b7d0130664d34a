import os
import sys
from pathlib import Path

import reprise

IS_CONTROL = sys.argv[1] == "control"
PATH = "project/forcing.txt"


def read_group() -> int:
    return os.stat(PATH).st_gid


def read_scale() -> int:
    return int(os.getxattr(PATH, "user.scale")) if "user.scale" in os.listxattr(PATH) else 1


os.mkdir("project")
Path(PATH).write_text("4")
os.chown(PATH, -1, 61001)
os.setxattr(PATH, "user.scale", b"100")
runtime = reprise.Runtime()
for read_value in (read_group, read_scale):
    print(read_value.__name__, read_value() if IS_CONTROL else int(runtime.wait(runtime.launch(read_value))))
