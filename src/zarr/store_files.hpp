// The files of a store. Only a file that certainly does not exist counts as absent: a link without a target, or an
// entry that cannot be read, is thrown as reprise::Error or std::system_error.
#pragma once

#include "platform/descriptor.hpp"
#include "zarr/zarr_format.hpp"

namespace reprise::zarr {

/// Returns false if `path` is absent.
bool check_existence(const Path& path);
/// The path of the file with the chunk name `name` in `store`.
inline Path get_chunk_path(const Path& store, const std::string& name) { return name.empty() ? store : store / name; }
/// Returns no descriptor if that file of a Zarr store is absent.
Descriptor open_chunk_file(const Path& store, const std::string& name);
/// Returns `pattern` if that path exists, and otherwise the sorted paths that it matches as in a shell. Throws if there
/// is none. A relative pattern and its results start at the absolute `directory`.
std::vector<Path> expand_pattern(const std::string& directory, const std::string& pattern);
/// Returns the files and directories in an array's `directory` that may hold chunks. It follows links.
std::vector<std::filesystem::directory_entry> list_chunk_entries(const Path& directory);
/// Returns an entry of the array's `directory` that looks like a chunk key of another layout. Returns nothing if there
/// is none, or if every chunk exists under its declared key.
std::optional<std::string> find_undeclared_chunk_key(const Path& directory, const Array& array);

}  // namespace reprise::zarr
