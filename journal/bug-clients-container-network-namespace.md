# A child in another network namespace acts on the real files from every node

Cases: clients-container-network-namespace and clients-container-network-and-pid-namespaces. The model that fixed
bug-specs-child-in-container.md noted it as a remainder.

**Cause.** The server's abstract socket exists only in its own network namespace.

**Fix.** The server has a second socket, with a file in `/dev/shm`. A process that the first refuses connects through `/proc/PID/fd`, if that
link has the run's random name. One in a user or PID namespace cannot follow that link, and uses the file's name.

**Cost.** A killed agent leaves that empty file behind. The next agent or local launcher that exits in the same mount namespace removes it. The first version
of the fix unlinked the file at once for that reason, and so left the second case open.

**Remainder.** A container that also has its own `/dev/shm` reaches neither socket.

**Rejected.** A socket in the run directory makes `shutil.copytree` and `std::filesystem::copy` of a backup fail. An inherited descriptor is
lost when a process closes those that it does not know.

The case clients-container-with-own-shared-memory shows the remainder, and is expected to fail.
