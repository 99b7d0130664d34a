// etcd keeps every revision of a value. So a commit record is stored as its difference from a base, which rarely
// changes.
#pragma once

#include <string>
#include <string_view>

namespace reprise::cluster {

/// The start of compress_record(record, base) for any base. It identifies `record`, and the byte after it is below
/// 0xff.
std::string get_record_prefix(std::string_view record);
/// False for a record of version 0.6.0 or earlier, which is stored as it is.
bool is_compressed_record(std::string_view value);
std::string compress_record(std::string_view record, std::string_view base);
/// Throws MetadataStoreRefusal unless `value` is a result of compress_record() with this `base`.
std::string decompress_record(std::string_view value, std::string_view base);

}  // namespace reprise::cluster
