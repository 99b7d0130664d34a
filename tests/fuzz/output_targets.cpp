#include <numeric>

#include "files/memory_file.hpp"
#include "fuzz/targets.hpp"
#include "output/output_record.hpp"
#include "reprise/error.hpp"
#include "zarr/chunk_reader.hpp"

namespace reprise::fuzzing {
namespace {

using namespace storage;
using namespace std::string_literals;

constexpr std::size_t max_read_bytes = std::size_t{1} << 12;

/// The input has the array's metadata, its attributes and the content of every chunk, separated by form feeds.
void parse_zarr_store(std::string_view input) {
  const auto take_section = [&] {
    std::string section(input.substr(0, input.find('\f')));
    input.remove_prefix(std::min(input.size(), section.size() + 1));
    return section;
  };
  const zarr::MetadataFiles metadata{{"a/.zarray", take_section()}, {"a/.zattrs", take_section()}};
  try_parse<Error>([&] {
    const zarr::Array array = zarr::parse_metadata(metadata).arrays.at(0);
    zarr::check_readable(array);
    if (array.format == zarr::Format::netcdf) return;  // Another process reads those.
    if (array.get_chunk_bytes() > max_read_bytes || array.get_scalar_count() > max_read_bytes) return;
    const zarr::PieceLayout layout(array, array.get_scalar_count() / 3);
    if (layout.get_piece_count() == 0) return;
    const zarr::Box piece = layout.get_box(layout.get_piece_count() - 1);
    const auto read_values = [&](std::byte initial_value) {
      std::vector<std::byte> values(
          std::reduce(piece.shape.begin(), piece.shape.end(), array.get_scalar_size(), std::multiplies()),
          initial_value);
      zarr::read_piece(array, piece, values, [&](const std::string& name) {
        return name.ends_with('1') ? Descriptor() : files::create_memory_file(input);
      });
      return values;
    };
    require_property(read_values(std::byte{0}) == read_values(std::byte{1}), "a read assigns every value");
  });
}

std::string create_store(const std::string& compressor, const std::string& order, const std::string& chunk) {
  return R"({"shape":[5,3,2],"chunks":[2,2,1],"dtype":"<f4","fill_value":NaN,"compressor":)" + compressor +
         R"(,"order":")" + order +
         "\"}\f"
         R"({"_ARRAY_DIMENSIONS":["y","x\"","z"],"range":[-Infinity,1.5]})"
         "\f" +
         chunk;
}

void parse_output_structure(std::string_view input) {
  try_parse([&] { decode<std::vector<OutputRecord>>(input); });
  try_parse([&] { decode<std::vector<OutputReport>>(input); });
  try_parse([&] { decode<std::vector<MemberEntry>>(input); });
}

}  // namespace

std::vector<Target> list_output_targets() {
  const std::string values(16, 'a');
  const Blob blob{{{1, 2, 3}, 4, 5, {6, 7}}};
  const OutputRecord record{"path", 1, 2, 0600, 3, blob, {blob}, {Pack{}}, {"token", 1}};
  return {{"zarr_store",
           parse_zarr_store,
           {create_store("null", "C", values), create_store("null", "F", values),
            create_store(R"({"id":"blosc"})", "C", "\x02\x01\x33\x04\x10\0\0\0\x10\0\0\0\x20\0\0\0"s + values),
            create_store(R"({"id":"zstd"})", "C", "\x28\xb5\x2f\xfd\x20\x10\x81\0\0"s + values),
            create_store(R"({"id":"zlib"})", "C", "\x78\x9c\x4b\x4c\x44\x05\0\x33\x98\x06\x11"s)}},
          {"output_structure",
           parse_output_structure,
           {encode(std::vector{record}), encode(std::vector<OutputReport>{{record, true, true, 1, 2}}),
            encode(std::vector<MemberEntry>{{"a/0", blob}})}}};
}

}  // namespace reprise::fuzzing
