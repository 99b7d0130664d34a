# A takeover lost the outputs that were written through a link for each point

Case: workflows-takeover-loses-linked-member-output. Found by a model tester of the part `workflows`.

**Symptom.** `main` retargeted the links `member_N` for each year, and launched `member_{}/level.txt`. The new rank 0 restored only the last year, with status 0.

**Cause.** A launch has one path, so only the program's links before `{}` were resolved. The catalog took both years for versions of the same files.

**Fix.** The file server resolves the path of each point at the launch, and the task fetches it before it stages its file.

**Cost.** Once the program has created a symbolic link, each node resolves all points of an index launch with outputs. While one follows such a link, each task makes
one more request.

**A regression** (listings-refused-launch-redirects-outputs; a model tester of the part `listings`). The resolved paths of a refused launch stayed, and the next
launch had the same positions. Each declaration now erases the paths from its position on.
