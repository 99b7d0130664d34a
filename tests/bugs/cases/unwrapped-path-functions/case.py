"""Every function of the C library that takes a path is wrapped by libreprise-files.so, or is listed here.

The functions come from the declarations in the system's headers. The control is the same check.
"""

import re
import subprocess

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

HEADERS = """dirent dlfcn fcntl fts ftw glob libgen mntent mqueue nl_types semaphore spawn stdio stdlib unistd
    utime utmp utmpx wordexp sys/acct sys/fanotify sys/file sys/inotify sys/ipc sys/mman sys/mount sys/socket sys/stat
    sys/statfs sys/statvfs sys/swap sys/time sys/xattr""".split()
PATH_PARAMETER = re.compile(
    r"char \*(const \*)?(__restrict )? *"
    r"__(\w*(file|path|dir|name)\w*|old|new|from|to|template|pattern|words|command)\b")

UNWRAPPED_FUNCTIONS = {
    "The text is no path, or the function only examines it":
        """__xpg_basename dirname dlsym dlvsym fgetxattr fsopen getdomainname gethostname getlogin_r glob_pattern_p
        logwtmp setdomainname sethostname setlogin""",
    "The wrapper of posix_spawn translates the action":
        "posix_spawn_file_actions_addchdir_np posix_spawn_file_actions_addopen",
    "It chooses a random name, and creates no file": "mktemp tempnam",
    "The object belongs to the machine, as a FIFO does":
        "__mq_open_2 ftok mq_open mq_unlink sem_open sem_unlink shm_open shm_unlink",
    "It reads or changes the configuration of the system":
        """acct catopen chroot fspick mount mount_setattr move_mount name_to_handle_at open_tree revoke setmntent
        swapoff swapon umount umount2 updwtmp updwtmpx utmpname utmpxname""",
    "It sees the real files, as docs/files.md says": "dlmopen fanotify_mark wordexp",
}


def read_output(*command: object, text: str = "") -> str:
    return subprocess.run(list(map(str, command)), input=text, text=True, capture_output=True, check=True).stdout


def list_exports(library: object) -> set[str]:
    return {line.split()[-1].split("@")[0] for line in read_output("nm", "-D", "--defined-only", library).splitlines()}


def check_scenario(scenario: Scenario) -> Verdict:
    declarations = read_output("cc", "-D_GNU_SOURCE", "-D_FORTIFY_SOURCE=2", "-O2", "-E", "-P", "-",
                               text="".join(f"#include <{header}.h>\n" for header in HEADERS))
    names = {name for name, parameters in re.findall(r"extern[^;(]*?(\w+) *\(([^;]*);", declarations)
             if PATH_PARAMETER.search(parameters)}
    names &= list_exports(read_output("cc", "-print-file-name=libc.so.6").strip())
    wrapped_names = list_exports(next(scenario.prefix.rglob("libreprise-files.so")))
    unknown_names = names - wrapped_names - set(" ".join(UNWRAPPED_FUNCTIONS.values()).split())
    is_complete = {"open", "renameat2", "mknod", "glob"} <= names
    return is_complete and not unknown_names, "no unknown path function", f"{sorted(unknown_names)} of {len(names)}"


run_scenario(check_scenario)
