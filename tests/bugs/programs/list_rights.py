"""Prints the mode, the group and the ACLs of all entries below the working directory."""
import os
from pathlib import Path

for path in sorted(Path().rglob("*")):
    status = path.lstat()
    acls = {name: os.getxattr(path, name).hex() for name in sorted(os.listxattr(path)) if "acl" in name}
    print(path, oct(status.st_mode), status.st_gid, acls)
