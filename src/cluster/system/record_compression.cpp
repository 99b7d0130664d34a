#include "cluster/system/record_compression.hpp"

#include <xxhash.h>
#include <zstd.h>

#include <memory>

#include "cluster/host.hpp"

namespace reprise::cluster {
namespace {

constexpr char compressed_record_marker = 1;
constexpr std::size_t record_prefix_size = 1 + sizeof(XXH128_canonical_t);
constexpr std::size_t max_record_bytes = std::size_t{16} << 20;

}  // namespace

std::string get_record_prefix(std::string_view record) {
  XXH128_canonical_t hash;
  XXH128_canonicalFromHash(&hash, XXH3_128bits(record.data(), record.size()));
  return compressed_record_marker + std::string(std::begin(hash.digest), std::end(hash.digest));
}

bool is_compressed_record(std::string_view value) { return value.starts_with(compressed_record_marker); }

std::string compress_record(std::string_view record, std::string_view base) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size());
  std::string frame(ZSTD_compressBound(record.size()), '\0');
  const std::size_t size = ZSTD_compress2(context.get(), frame.data(), frame.size(), record.data(), record.size());
  if (ZSTD_isError(size) != 0)
    throw MetadataStoreError(std::string("cannot compress the commit record: ") + ZSTD_getErrorName(size));
  return get_record_prefix(record).append(frame, 0, size);
}

std::string decompress_record(std::string_view value, std::string_view base) {
  const std::string_view frame = value.substr(std::min(value.size(), record_prefix_size));
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  std::string record(size <= max_record_bytes ? size : 0, '\0');
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size());
  if (ZSTD_decompressDCtx(context.get(), record.data(), record.size(), frame.data(), frame.size()) != size ||
      !value.starts_with(get_record_prefix(record)))
    throw MetadataStoreRefusal("the run's commit record in etcd is corrupt");
  return record;
}

}  // namespace reprise::cluster
