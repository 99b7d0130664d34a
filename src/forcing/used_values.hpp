// The evidence that a repeat, a resume or another machine reads the same forcing: see files::InputPart.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace reprise::forcing {

struct RecordLayout;
struct SourceFile;

// A task calls these before it uses values. The agent ends the process if they differ from an earlier use.
/// `pattern` is absolute.
void record_used_layout(const std::string& pattern, const std::string& variable, const RecordLayout& layout);
/// The first record after the `time` of the `series` has the time `next_time`.
void record_next_time(const std::string& pattern, const std::string& series, double time, double next_time);
/// Returns whether each machine may have its own copy of `file`.
bool record_used_file(const SourceFile& file);
/// Returns the first record of the files that hold `record`: of the NetCDF file, or of a row of chunks or shards.
std::size_t find_first_record_of_files(const SourceFile& file, std::size_t record);
/// The machines compare the whole of the files from `first_record`, since each reads other parts of them.
void record_used_copy(const SourceFile& file, std::size_t first_record);
/// `bytes` are those of `record` in the `chunk`, and `stamp` is that of its file before the read.
void record_used_values(const SourceFile& file, std::size_t record, std::size_t chunk, std::string_view bytes,
                        std::uint64_t stamp);

/// Compares the values that the run has used before its checkpoint with the files that still exist. It reads only those
/// whose stamps have changed.
void verify_used_values();

}  // namespace reprise::forcing
