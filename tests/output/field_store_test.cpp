// save_fields and load_fields, on nodes that are threads of this process.
#include <gmock/gmock.h>

#include <complex>
#include <numeric>
#include <random>

#include "files/memory_file.hpp"
#include "output/local_outputs.hpp"
#include "output/read_tree.hpp"
#include "runtime/modes.hpp"
#include "support/command.hpp"
#include "zarr/chunk_reader.hpp"

namespace reprise::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

using Vector = std::array<float, 3>;
struct Pair {
  double first, second;
  bool operator==(const Pair&) const = default;
};

constexpr std::size_t element_count = 150'000;

template <class T>
std::vector<T> create_values(std::size_t count, const auto& get_value) {
  std::vector<T> values(count);
  for (std::size_t index = 0; index < count; ++index) values[index] = get_value(static_cast<float>(index));
  return values;
}

/// Fields of each kind, whose values follow from the index in their array.
struct State {
  State(Runtime& runtime, std::size_t tile_count)
      : runtime(runtime),
        tiles(runtime.create_partition(element_count, tile_count)),
        few_tiles(runtime.create_partition(std::array<std::size_t, 3>{2, 0, 3})) {
    fields[0].shape = {300, 500};
    fields[2].scalar = ScalarType::float64;
    fields[2].order = {{100'000, element_count}, {0, 100'000}};
  }

  void write_values() const {
    runtime.write(height[tiles.get_whole()], heights);
    runtime.write(velocity[tiles.get_whole()], velocities);
    runtime.write(pair[tiles.get_whole()], pairs);
    runtime.write(label[few_tiles.get_whole()], labels);
  }

  void expect_values() const {
    EXPECT_TRUE(runtime.read(height[tiles.get_whole()]) == heights);
    EXPECT_TRUE(runtime.read(velocity[tiles.get_whole()]) == velocities);
    EXPECT_TRUE(runtime.read(pair[tiles.get_whole()]) == pairs);
    EXPECT_EQ(runtime.read(label[few_tiles.get_whole()]), labels);
  }

  Runtime& runtime;
  Partition tiles;
  Partition few_tiles;
  Field<double> height = runtime.create_field<double>("height", tiles);
  Field<Vector> velocity = runtime.create_field<Vector>("velocity", tiles);
  Field<Pair> pair = runtime.create_field<Pair>("pair", tiles);
  Field<int> label = runtime.create_field<int>("label", few_tiles);
  Field<int> empty = runtime.create_field<int>("empty", runtime.create_partition(0, 1));
  std::vector<NamedField> fields{{"height", height, {"y", "x"}, {{"units", "m"}}},
                                 {"velocity", velocity},
                                 {"pair", pair},
                                 {"label", label},
                                 {"empty", empty}};

  std::vector<double> heights = create_values<double>(element_count, [](float index) { return index; });
  std::vector<Vector> velocities = create_values<Vector>(element_count, [](float index) {
    return Vector{index, -index, 0};
  });
  std::vector<Pair> pairs = create_values<Pair>(element_count, [](float index) {
    return Pair{index < 100'000 ? index + 50'000 : index - 100'000, 1};
  });
  std::vector<int> labels{0, 0, -2, 3, 4};
};

const Attributes attributes{{"title", "\"Tide\" \\ é {}"}, {"step", std::int64_t{1} << 60}, {"time", 0.1 + 0.2}};

class FieldStoreTest : public ::testing::Test {
 protected:
  static std::string run_program(ClusterConfig config, const std::function<void(Runtime&)>& program) {
    config.configure_node = [outputs = create_local_output_service()](NodeContext& context) {
      context.outputs = outputs;
    };
    return run_cluster(config, [&](Node& node) { program(node.runtime); }).nodes.at(0).error;
  }

  static void save_state(const ClusterConfig& config, const std::string& path, std::size_t tile_count) {
    EXPECT_EQ(run_program(config,
                          [&](Runtime& runtime) {
                            const State state(runtime, tile_count);
                            state.write_values();
                            runtime.save_fields(path, state.fields, attributes);
                          }),
              "");
  }

  void run_python(const std::string& script) {
    const CommandResult result =
        run_command({"/usr/bin/python3", "-c", "import numcodecs, numpy, xarray, zarr\n" + script}, default_timeout,
                    directory.get_path());
    ASSERT_EQ(result.exit_status, 0) << result;
  }

  TemporaryDirectory directory;
  std::string path = directory / "state.zarr";
};

class FieldStores : public FieldStoreTest, public ::testing::WithParamInterface<Mode> {};
INSTANTIATE_FOR_ALL_MODES(FieldStores);

TEST_P(FieldStores, StoreEqualsThatOfASequentialRunWithAnotherPartition) {
  save_state(create_sequential_config(), directory / "expected", 1);
  save_state(GetParam().config, directory / "{}/", 13);
  EXPECT_EQ(read_tree(directory / "{}"), read_tree(directory / "expected"));
}

TEST_P(FieldStores, ProgramLoadsTheLastVersionThatItSaved) {
  EXPECT_EQ(run_program(GetParam().config,
                        [&](Runtime& runtime) {
                          const State saved(runtime, 5);
                          const State loaded(runtime, 11);
                          runtime.save_fields(path, {{"removed", saved.label}});
                          saved.write_values();
                          runtime.save_fields(path, saved.fields, attributes);
                          EXPECT_EQ(runtime.load_fields(path, loaded.fields), attributes);
                          loaded.expect_values();
                          const StoreDescription description = runtime.describe_store(path);
                          EXPECT_FALSE(description.shapes.contains("removed"));
                          EXPECT_THAT(description.shapes.at("velocity"), ::testing::ElementsAre(element_count, 3));
                        }),
            "");
}

TEST_F(FieldStoreTest, AnyShapeRoundTripsInChunksOfBoundedSize) {
  std::mt19937 random(1);
  std::vector<std::vector<std::size_t>> shapes{{1, 400'001}, {3, 300'000}, {2, 2, 400, 400}};
  for (int count = 0; count < 8; ++count) shapes.push_back({1 + random() % 4, 1 + random() % 600, 1 + random() % 600});
  for (const std::vector<std::size_t>& shape : shapes) {
    std::vector<int> values(std::accumulate(shape.begin(), shape.end(), std::size_t{1}, std::multiplies()));
    std::iota(values.begin(), values.end(), 0);
    EXPECT_EQ(run_program(create_sequential_config(),
                          [&](Runtime& runtime) {
                            const Partition tiles = runtime.create_partition(values.size(), 3);
                            const auto source = runtime.create_field<int>("source", tiles);
                            const auto target = runtime.create_field<int>("target", tiles);
                            runtime.write(source[tiles.get_whole()], values);
                            NamedField field("values", source);
                            field.shape = shape;
                            runtime.save_fields(path, {field});
                            runtime.load_fields(path, {{"values", target}});
                            EXPECT_TRUE(runtime.read(target[tiles.get_whole()]) == values);
                          }),
              "");
    for (const auto& chunk : fs::directory_iterator(path + "/values")) EXPECT_LT(chunk.file_size(), 1'500'000U);
  }
}

TEST_F(FieldStoreTest, XarrayReadsAStoreAndItsRewrittenFormsLoad) {
  save_state(create_config(3), path, 7);
  run_python(R"(
data = xarray.open_zarr('state.zarr', chunks=None, consolidated=True).load()
indices = numpy.arange(150000)
assert data.attrs == {'title': '"Tide" \\ \xe9 {}', 'step': 2**60, 'time': 0.1 + 0.2}, data.attrs
assert data.height.dims == ('y', 'x') and data.height.units == 'm' and (data.height == indices.reshape(300, 500)).all()
assert (data.velocity == numpy.stack([indices, -indices, 0 * indices], 1)).all() and data.velocity.dtype == 'f4'
assert (data.pair[:, 0] == indices).all() and (zarr.open('state.zarr', 'r').pair[:, 1] == 1).all()
assert data.label.values.tolist() == [0, 0, -2, 3, 4] and data.empty.size == 0
data.to_zarr('same')
for variable in data.values():
    variable.encoding = {}
data.assign_attrs(missing=numpy.nan, levels=[1, 2]).assign(name=('letter', ['a', 'b'])).to_zarr('default')
data.transpose('x', 'y', ...).to_zarr('transposed')
for name, options in {'zlib': dict(compressor=numcodecs.Zlib(), order='F'),
                      'gzip': dict(compressor=numcodecs.GZip(), dimension_separator='/'),
                      'zstd': dict(compressor=numcodecs.Zstd(), write_empty_chunks=False)}.items():
    group = zarr.open_group(name, 'w')
    for key, variable in data.items():
        group.array(key, variable.values, chunks=[length * 2 // 7 + 1 for length in variable.shape], **options)
)");
  for (const std::string name : {"same", "default", "zlib", "gzip", "zstd", "transposed"}) {
    const std::string error = run_program(create_config(2), [&](Runtime& runtime) {
      const State state(runtime, 4);
      runtime.load_fields((directory / name).string(), state.fields);
      state.expect_values();
    });
    if (name == "transposed") {
      EXPECT_THAT(error, HasSubstr("has the shape (500, 300), but the field has (300, 500)"));
    } else {
      EXPECT_EQ(error, "") << name;
    }
  }
}

TEST_F(FieldStoreTest, EachRecordOfAnXarrayStoreLoadsAndOtherIndicesAreRefused) {
  run_python(R"(
wind = numpy.arange(210.0).reshape(7, 5, 6)
encodings = {'single': {'chunks': (1, 5, 6)}, 'blocks': {'chunks': (3, 2, 4)},
             'uncompressed': {'chunks': (10, 1, 6), 'compressor': None}}
variables = {name: (('time', 'y', 'x'), wind) for name in encodings}
xarray.Dataset({**variables, 'depth': (('y', 'x'), wind[0]), 'gravity': 9.81}).to_zarr('state.zarr', encoding=encodings)
zarr.open_group('state.zarr').array('column_major', wind, chunks=(3, 2, 4), order='F', dimension_separator='/')
)");
  const auto load_records = [&](Runtime& runtime) {
    const Partition tiles = runtime.create_partition(30, 4);
    const auto field = runtime.create_field<double>("field", tiles);
    for (const char* name : {"single", "blocks", "uncompressed", "column_major"}) {
      for (int record = 0; record < 7; ++record) {
        runtime.load_fields(path, {{name, field}}, record);
        EXPECT_EQ(runtime.read(field[tiles.get_whole()]),
                  create_values<double>(30, [&](double index) { return 30 * record + index; }))
            << name;
      }
    }
    const auto expect_error = [&](const char* name, int record, const char* cause) {
      EXPECT_THAT([&] { runtime.load_fields(path, {{name, field}}, record); }, ThrowsMessage<Error>(HasSubstr(cause)));
    };
    expect_error("blocks", 7, R"(no record 7 (counted from 0): its leading dimension "time" has the length 7)");
    expect_error("blocks", -1, "no record -1");
    expect_error("gravity", 0, R"("gravity" has no dimension)");
    expect_error("depth", 0, R"("depth" along its leading dimension "y" has the shape (6))");
  };
  EXPECT_EQ(run_program(create_config(2), load_records), "");
}

TEST_F(FieldStoreTest, MisuseIsRefusedWithTheCallSiteAndTheCause) {
  save_state(create_sequential_config(), path, 1);
  EXPECT_EQ(
      run_program(create_config(2),
                  [&](Runtime& runtime) {
                    const State state(runtime, 2);
                    const auto expect_save_error = [&](const std::vector<NamedField>& fields, const char* cause) {
                      EXPECT_THAT([&] { runtime.save_fields(path, fields); },
                                  ThrowsMessage<Error>(AllOf(HasSubstr("save_fields at " __FILE__), HasSubstr(cause))));
                    };
                    expect_save_error({{"../height", state.height}}, "no slash");
                    expect_save_error({{"a", state.height}, {"a", state.label}}, "two fields have the name \"a\"");
                    expect_save_error({{"a", state.height, {"x"}}, {"b", state.label, {"x"}}},
                                      "\"x\" has the lengths 5 and 150000");
                    expect_save_error({{"a", state.height, {}, {{"units", "\xff"}}}}, "not UTF-8");
                    expect_save_error({{"a", Field<int>{}}}, "destroyed or never created");
                    NamedField wrong_shape("label", state.label);
                    wrong_shape.shape = {2, 3};
                    expect_save_error({wrong_shape}, "has 5 elements, but the shape (2, 3)");

                    const auto expect_load_error = [&](const std::string& store, const NamedField& field,
                                                       const char* cause) {
                      EXPECT_THAT([&] { runtime.load_fields(store, {field}); },
                                  ThrowsMessage<Error>(AllOf(HasSubstr(store), HasSubstr(cause))));
                    };
                    expect_load_error(path + "x", {"label", state.label}, "it does not exist");
                    expect_load_error(directory.get_path(), {"label", state.label}, "it is no Zarr store");
                    expect_load_error(path, {"salt", state.label}, "no array \"salt\", only [empty, height, label");
                    expect_load_error(path, {"label", state.height}, "has the type <i4, but the field has <f8");
                    expect_load_error(path, {"empty", state.label}, "has the shape (0), but the field has (5)");
                  }),
      "");
}

TEST_F(FieldStoreTest, PathWithANetcdfExtensionIsRefused) {
  const auto save_stores = [&](Runtime& runtime) {
    const State state(runtime, 2);
    for (const char* name : {"a.nc", "a.NC", "a.nc/", "a.zarr.nc3", "a.nc4", "a.cdf", "a.ncdf", "a.netcdf"}) {
      EXPECT_THAT(
          [&] {
            runtime.save_fields((directory / name).string(), {{"label", state.label}});
          },
          ThrowsMessage<Error>(AllOf(HasSubstr("denotes a NetCDF file"), HasSubstr("use the extension .zarr"))))
          << name;
    }
    for (const char* name : {"a.nc.zarr", "b.nc/sync"})
      runtime.save_fields((directory / name).string(), {{"label", state.label}});
  };
  EXPECT_EQ(run_program(create_config(2), save_stores), "");
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path()))
    names.push_back(entry.path().filename());
  EXPECT_THAT(names, ::testing::UnorderedElementsAre("a.nc.zarr", "b.nc"));
}

TEST_F(FieldStoreTest, MissingOrTruncatedChunkIsAnError) {
  save_state(create_sequential_config(), path, 1);
  const auto load_state = [&](Runtime& runtime) { runtime.load_fields(path, State(runtime, 2).fields); };
  fs::resize_file(path + "/velocity/1.0", 10);
  EXPECT_THAT(run_program(create_config(2), load_state), HasSubstr("the chunk velocity/1.0 has 10 bytes"));
  fs::remove(path + "/velocity/1.0");
  EXPECT_THAT(run_program(create_config(2), load_state), HasSubstr("the chunk velocity/1.0 is missing"));
}

TEST_F(FieldStoreTest, SmallTypesAreSavedWithTheirTypeAndLoadFromBytes) {
  const auto program = [&](Runtime& runtime) {
    const Partition tiles = runtime.create_partition(1, 1);
    const auto check_type = [&]<class T>(const std::string& name, T value) {
      const auto field = runtime.create_field<T>(name, tiles);
      runtime.write(field[tiles[0]], std::array{value});
      runtime.save_fields((directory / name).string(), {{"value", field}});
      NamedField bytes("value", field);
      bytes.scalar = ScalarType::uint8;
      runtime.save_fields(path, {bytes});
      runtime.write(field[tiles[0]], std::array<T, 1>{});
      runtime.load_fields(path, {{"value", field}});
      EXPECT_EQ(runtime.read(field[tiles[0]]).at(0), value);
      runtime.destroy(field);  // The next field of this size reuses its key.
    };
    check_type("int8", std::int8_t{-100});
    check_type("uint8", std::uint8_t{200});
    check_type("int16", std::int16_t{-300});
    check_type("uint16", std::uint16_t{60'000});
    check_type("complex64", std::complex<float>{1, -2});
    check_type("complex128", std::complex<double>{3, 4});
  };
  EXPECT_EQ(run_program(create_config(2), program), "");
  run_python(R"(
for name, value in dict(int8=-100, uint8=200, int16=-300, uint16=60000, complex64=1 - 2j, complex128=3 + 4j).items():
    array = zarr.open(name, 'r')['value']
    assert array.dtype == name and array[:].tolist() == [value], (name, array.dtype, array[:])
)");
}

TEST(StorePieces, CoverAnArrayAndReadEachChunkOnce) {
  std::mt19937 random(2);
  for (int round = 0; round < 500; ++round) {
    zarr::Array array{"a", "<u4"};
    for (std::size_t rank = random() % 4; rank != 0; --rank) {
      array.shape.push_back(1 + random() % 9);
      array.chunk_shape.push_back(1 + random() % 11);
    }
    if (!array.shape.empty() && random() % 2 == 0) array.component_count = array.shape.back();
    // Each scalar holds the index of its chunk.
    std::map<std::string, std::uint32_t> unread_chunks;
    for (std::uint32_t chunk = 0; chunk < array.get_chunk_count(); ++chunk)
      unread_chunks[array.get_chunk_name(chunk)] = chunk;
    const auto all_chunks = unread_chunks;
    const auto read_chunk = [&](const std::string& name) {
      const std::vector values(array.get_chunk_bytes() / 4, unread_chunks.at(name));
      unread_chunks.erase(name);
      return files::create_memory_file({reinterpret_cast<const char*>(values.data()), array.get_chunk_bytes()});
    };
    std::vector<std::uint32_t> actual(array.get_scalar_count(), ~0U);
    const zarr::PieceLayout layout(array, random() % 100);
    for (std::size_t piece = 0; piece < layout.get_piece_count(); ++piece) {
      std::vector<std::uint32_t> values(actual.size());
      zarr::read_piece(array, layout.get_box(piece), std::as_writable_bytes(std::span(values)), read_chunk);
      auto value = values.begin();
      for (const auto [begin, end] : layout.list_elements(piece)) {
        for (std::size_t index = begin * array.component_count; index < end * array.component_count; ++index)
          actual[index] = *value++;
      }
    }
    for (std::size_t index = 0; index < actual.size(); ++index) {
      std::vector<std::size_t> expected(array.shape.size());
      for (std::size_t dimension = expected.size(), rest = index; dimension-- != 0; rest /= array.shape[dimension])
        expected[dimension] = rest % array.shape[dimension] / array.chunk_shape[dimension];
      ASSERT_LT(actual[index], array.get_chunk_count()) << round;
      ASSERT_EQ(array.get_chunk_indices(actual[index]), expected) << round;
    }
    for (std::size_t begin = 0; begin < actual.size(); begin += 37) {
      std::vector<std::uint32_t> values(std::min<std::size_t>(37, actual.size() - begin));
      unread_chunks = all_chunks;
      zarr::read_range(array, begin, std::as_writable_bytes(std::span(values)), read_chunk);
      ASSERT_TRUE(std::ranges::equal(values, std::span(actual).subspan(begin, values.size()))) << round;
    }
  }
}

TEST_F(FieldStoreTest, APartlyRemovedStoreIsReplaced) {
  const auto save_store = [&](const std::string& target) {
    return run_program(create_config(2), [&](Runtime& runtime) { runtime.save_fields(target, {}); });
  };
  const std::string target = path + "-state";
  fs::create_directories(target + "/depth");
  write_file(target + "/depth/0.1", "chunk");
  EXPECT_THAT(save_store(target), HasSubstr("exists and is not a Zarr store"));
  write_file(target + "/depth/.zarray", "{}");
  write_file(target + "/depth/notes.txt", "text");
  EXPECT_THAT(save_store(target), HasSubstr("exists and is not a Zarr store"));
  fs::remove(target + "/depth/notes.txt");
  fs::rename(target + "/depth", target + "/depth.zarr");
  EXPECT_THAT(save_store(target), HasSubstr("exists and is not a Zarr store"));
  fs::rename(target + "/depth.zarr", target + "/depth");
  EXPECT_THAT(save_store(target), HasSubstr("exists and is not a Zarr store")) << "it may hold the user's own arrays";
  write_file(target + "/.zmetadata", "{}");
  EXPECT_EQ(save_store(target), "");
  EXPECT_TRUE(fs::exists(target + "/.zgroup"));
  EXPECT_FALSE(fs::exists(target + "/depth"));
}

TEST_F(FieldStoreTest, OnlyAStoreIsReplaced) {
  fs::create_directory(path);
  write_file(path + "/thesis.tex", "text");
  for (const std::string& target : {path, path + "/thesis.tex"}) {
    EXPECT_THAT(run_program(create_config(2), [&](Runtime& runtime) { runtime.save_fields(target, {}); }),
                HasSubstr("exists and is not a Zarr store"));
  }
  EXPECT_EQ(read_file(path + "/thesis.tex"), "text");
}

}  // namespace
}  // namespace reprise::testing
