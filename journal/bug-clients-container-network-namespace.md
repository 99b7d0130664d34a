# A child in another network namespace acts on the real files from every node

Cases: clients-container-network-namespace, and clients-container-network-and-pid-namespaces, which is expected to fail. The model that fixed
bug-specs-child-in-container.md noted it as a remainder.

**Cause.** The server's abstract socket exists only in its own network namespace.

**Fix.** The server has a second socket, whose file it removes at once and keeps open. A process that the first refuses connects through
`/proc/PID/fd`, if that link has the run's random name.

**Open.** A container that also has a user or PID namespace cannot follow that link.

**Rejected.** A socket that keeps its name. In the run directory it makes `shutil.copytree` and `std::filesystem::copy` of a backup fail, and in
`/tmp` a killed run would leave it behind.
