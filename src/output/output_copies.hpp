// Turns an output into replicated copies, and those into files. Failures of the disk are thrown as std::system_error.
#pragma once

#include <functional>
#include <span>

#include "checkpoint/pack_writer.hpp"
#include "output/output_record.hpp"

namespace reprise::output {

/// Passes the content of each block of `blob` to `consume`, in order.
using BlockReader =
    std::function<void(const storage::Blob& blob, const std::function<void(std::string_view)>& consume)>;

// These two list the packs in `record.packs`, with only their ids.
/// Returns the content of `file`.
storage::Blob append_file(storage::PackWriter& writer, File& file, storage::OutputRecord& record);
/// Adds the files `names` of a directory to `record.parts`.
void append_members(storage::PackWriter& writer, std::span<const std::string> names, storage::OutputRecord& record,
                    const std::function<std::unique_ptr<File>(const std::string& name)>& open_member);

/// The number of pieces in which `record` can be restored concurrently.
inline std::size_t count_pieces(const storage::OutputRecord& record) {
  return record.is_directory() ? record.parts.size() : 1;
}

/// Gives `path` the modification time of `record`, if that has one. Ignores failures.
void set_recorded_time(const storage::OutputRecord& record, const Path& path);
/// Writes a piece of `record` at `path`, whose parent exists, and returns the number of files written. A file is
/// synced. A directory needs set_recorded_time() and sync_all_members() after its last piece, when one commit of the
/// journal covers all of them. The sorted `omitted_members` are not written.
std::uint64_t restore_piece(Disk& disk, const storage::OutputRecord& record, std::size_t piece_index, const Path& path,
                            const BlockReader& read_blocks, std::span<const std::string> omitted_members = {});
/// Returns the names of the files of that piece of a directory.
std::vector<std::string> list_piece_members(const storage::OutputRecord& record, std::size_t piece_index,
                                            const BlockReader& read_blocks);
/// Returns the record of a file for each of `record.links`.
std::vector<storage::OutputRecord> expand_links(const storage::OutputRecord& record, const BlockReader& read_blocks);
/// Whether `path` is readable and has the content of `record`. A directory may have further files, and may differ in
/// `record.replaced_members`.
bool has_content(Disk& disk, const Path& path, const storage::OutputRecord& record, const BlockReader& read_blocks);
/// Equal for two files with the same content.
std::uint64_t hash_content(const storage::OutputRecord& record);
/// Writes the file `target`, and syncs it.
void copy_content(Disk& disk, const Path& source, const Path& target, OpenMode mode);
/// Copies the file or directory `path` into `backup_directory`, under its own ancestors. Does nothing if it is missing.
void back_up_output(Disk& disk, const Path& path, const Path& backup_directory);

}  // namespace reprise::output
