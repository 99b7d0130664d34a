# Names, networks and toolchains of other sites

## Addresses

Agents must agree on the node list, and etcd on its URLs. So `--interface` replaces hosts by numeric addresses before the
agents start: through the launcher or PMIx where there is one, and otherwise from the addresses of each name. A bootstrap
exchange for `--hosts` was rejected, because it would need every node to be up.

A silent name server blocked the event loop for 5 s at each connection. Failing a connection while a background thread
resolves its name would look like a lost node. Each agent instead resolves all names concurrently before it starts, hands
numeric addresses to its program, and refreshes old entries in the background. The cost is N queries on each of N nodes;
`--interface` with a launcher needs none.

## Exported symbols

libreprise exported 2,197 symbols, and now 193. Visibility attributes would have left the standard library's
instantiations visible. My hand-written version script missed three classes at the first link, so CMake derives it from
the headers. Tests and the command link the library's object files, which are compiled once.

## Serialization

msgpack-cxx was considered, partly for compile time. In the release's build log, the files that define JSON
conversions are slow (codec.cpp is the slowest, with 2% of the total), but so are those with `std::regex`, CLI11 or fmt,
and no group dominates. State files are MessagePack maps that must stay readable. Only the subclass of
`nlohmann::detail` was replaced, by a builder on the public SAX interface.
