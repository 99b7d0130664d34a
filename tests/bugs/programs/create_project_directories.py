"""Creates `project`, with a group and a default ACL, `secret`, with an ACL and no default one, and files in both."""
import os
import struct
from pathlib import Path

OWNER, OWNING_GROUP, NAMED_GROUP, MASK, OTHERS, NO_ID = 1, 4, 8, 16, 32, 0xFFFFFFFF


def encode_acl(group: int, permissions: int) -> bytes:
    entries = [(OWNER, 7, NO_ID), (OWNING_GROUP, 0, NO_ID), (NAMED_GROUP, permissions, group), (MASK, 7, NO_ID)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in [*entries, (OTHERS, 0, NO_ID)])


for name, group in (("project", 61003), ("secret", 61004)):
    os.mkdir(name)
    os.chown(name, -1, group)
    os.chmod(name, 0o2770)
    for file in (Path(name, "earlier.log"), Path(name, "result.txt")):
        file.write_text("previous job\n")
        os.chown(file, -1, 61005)
        file.chmod(0o640)
os.setxattr("project", "system.posix_acl_default", encode_acl(61006, 7))
os.setxattr("secret", "system.posix_acl_access", encode_acl(61007, 5))
