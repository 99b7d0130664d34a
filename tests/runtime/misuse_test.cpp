// A misused call is refused with the same error in every mode, and changes nothing.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>

#include "runtime/modes.hpp"
#include "runtime/ring.hpp"

namespace reprise::testing {
namespace {

using ::testing::HasSubstr;
using Indices = std::vector<std::size_t>;

/// Returns the message of the Error that `call` throws, or an empty string. Expects that it names `line`.
std::string catch_error(int line, const std::function<void()>& call) {
  try {
    call();
  } catch (const Error& error) {
    EXPECT_THAT(error.what(), HasSubstr(fmt::format("misuse_test.cpp:{}", line)));
    return error.what();
  }
  return "";
}
#define CATCH_ERROR(...) catch_error(__LINE__, [&] { __VA_ARGS__; })

/// The arguments of every call in a loop body. They are valid until a Misuse alters them.
struct LoopArguments {
  explicit LoopArguments(Node& node)
      : runtime(node.runtime),
        ring(node, 6),
        field(runtime.create_field<Word>("salinity", ring.tiles)),
        input(runtime.create_range(1, 6)),
        output(runtime.create_subset(Indices{22, 9, 17})),
        list(runtime.create_subset_list(std::vector{ring.tiles[2], ring.tiles[5]})),
        future(ring.issue_sum()) {}

  Runtime& runtime;
  Ring ring;
  Field<Word> field;
  Subset input;
  Subset output;
  SubsetList list;
  Future<double> future;
  Placement placement{2, 3};
  std::size_t point_count = 2;
  std::size_t value_count = 3;
};

/// Maps each refused call, by task or method name, to its error.
using Errors = std::map<std::string, std::string>;

Errors issue_body(Node& node, const LoopArguments& arguments) {
  Runtime& runtime = node.runtime;
  const auto input = arguments.field[arguments.input];
  const auto output = arguments.field[arguments.output];
  const auto list = arguments.field[arguments.list];
  const TaskId id = node.create_id();
  Errors errors;
  arguments.ring.issue_launches(0, 7);
  errors["copy_tile"] = CATCH_ERROR(runtime.launch<copy_tile>(input, output, id));
  errors["copy_part"] = CATCH_ERROR(runtime.launch_at<copy_part>(arguments.placement, input, output, id));
  errors["update_tile"] = CATCH_ERROR(runtime.launch_index<update_tile>(arguments.point_count, list, id));
  errors["scale_tile"] = CATCH_ERROR(runtime.launch<scale_tile>(output, arguments.future, id));
  errors["write"] = CATCH_ERROR(runtime.write(output, std::vector<Word>(arguments.value_count, id)));
  errors["reduce"] = CATCH_ERROR(runtime.reduce(Reduction::sum, std::vector{arguments.future}));
  arguments.ring.issue_launches(7, 12);
  errors["read"] = CATCH_ERROR(node.observe(runtime.read(input)));
  errors["wait"] = CATCH_ERROR(node.observe(runtime.wait(arguments.future)));
  std::erase_if(errors, [](const auto& entry) { return entry.second.empty(); });
  return errors;
}

struct Misuse {
  const char* name;
  void (*apply)(LoopArguments&);
  std::vector<std::string> refused_calls;
  std::vector<std::string> message_parts;
};

const std::vector<std::string> field_calls{"copy_tile", "copy_part", "update_tile", "scale_tile", "write", "read"};
const std::vector<std::string> input_calls{"copy_tile", "copy_part", "read"};
const std::vector<std::string> output_calls{"copy_tile", "copy_part", "scale_tile", "write"};

const std::array misuses{
    Misuse{"DestroyedField",
           [](LoopArguments& loop) { loop.runtime.destroy(loop.field); },
           field_calls,
           {"field", "destroyed"}},
    Misuse{"DestroyedFieldWithRecycledId",
           [](LoopArguments& loop) {
             loop.runtime.destroy(loop.field);
             loop.runtime.create_field<Word>("salinity", loop.ring.tiles);
           },
           field_calls,
           {"field", "destroyed"}},
    Misuse{"UninitializedField", [](LoopArguments& loop) { loop.field = {}; }, field_calls, {"field"}},
    Misuse{"DestroyedSubset",
           [](LoopArguments& loop) { loop.runtime.destroy(loop.input); },
           input_calls,
           {"subset", "destroyed"}},
    Misuse{"DestroyedSubsetWithRecycledId",
           [](LoopArguments& loop) {
             loop.runtime.destroy(loop.input);
             loop.runtime.create_range(1, 6);
           },
           input_calls,
           {"subset", "destroyed"}},
    Misuse{"DestroyedSubsetWithLiveEqualSubset",
           [](LoopArguments& loop) {
             loop.runtime.create_range(1, 6);
             loop.runtime.destroy(loop.input);
           },
           input_calls,
           {"subset", "destroyed"}},
    Misuse{"UninitializedSubset", [](LoopArguments& loop) { loop.output = {}; }, output_calls, {"subset"}},
    Misuse{
        "DestroyedList", [](LoopArguments& loop) { loop.runtime.destroy(loop.list); }, {"update_tile"}, {"destroyed"}},
    Misuse{"EmptyFuture",
           [](LoopArguments& loop) { loop.future.reset(); },
           {"scale_tile", "reduce", "wait"},
           {"future", "empty"}},
    Misuse{"RangeOutOfBounds",
           [](LoopArguments& loop) { loop.input = loop.runtime.create_range(23, 25); },
           input_calls,
           {"salinity", "24"}},
    Misuse{"IndexOutOfBounds",
           [](LoopArguments& loop) {
             loop.output = loop.runtime.create_subset(Indices{9, 7777, 10});
           },
           output_calls,
           {"salinity", "7777", "24"}},
    Misuse{"ListMemberOutOfBounds",
           [](LoopArguments& loop) {
             loop.list =
                 loop.runtime.create_subset_list(std::vector{loop.input, loop.runtime.create_subset(Indices{7777})});
           },
           {"update_tile"},
           {"salinity", "7777", "24"}},
    Misuse{"DuplicateWrittenIndex",
           [](LoopArguments& loop) {
             loop.output = loop.runtime.create_subset(Indices{19, 9, 19});
           },
           output_calls,
           {"salinity", "19"}},
    Misuse{"OverlapWithAWrite",
           [](LoopArguments& loop) { loop.input = loop.runtime.create_range(15, 19); },
           {"copy_tile", "copy_part"},
           {"salinity", "17"}},
    Misuse{"PlacementOutOfRange",
           [](LoopArguments& loop) {
             loop.placement = {731, 547};
           },
           {"copy_part"},
           {"731", "547"}},
    Misuse{"PlacementWithoutTiles",
           [](LoopArguments& loop) {
             loop.placement = {0, 0};
           },
           {"copy_part"},
           {"0"}},
    Misuse{"MorePointsThanSubsets", [](LoopArguments& loop) { loop.point_count = 731; }, {"update_tile"}, {"731", "2"}},
    Misuse{"WrongValueCount", [](LoopArguments& loop) { loop.value_count = 731; }, {"write"}, {"salinity", "731", "3"}},
};

using MisusedLoop = ::testing::TestWithParam<Misuse>;

TEST_P(MisusedLoop, IsRefusedAlikeInEveryMode) {
  std::array<Errors, 3> errors;
  const Program program = [&](Node& node) {
    LoopArguments arguments(node);
    for (int step = 0; step < 50; ++step) EXPECT_EQ(issue_body(node, arguments), Errors{});
    GetParam().apply(arguments);
    errors[node.index] = issue_body(node, arguments);
    for (int step = 0; step < 10; ++step) EXPECT_EQ(issue_body(node, arguments), errors[node.index]);
    node.observe_checksum();
  };
  const ClusterResult expected = run_cluster(create_sequential_config(), program);
  const Errors expected_errors = errors[0];
  std::vector<std::string> refused_calls;
  for (const auto& [call, message] : expected_errors) {
    refused_calls.push_back(call);
    EXPECT_THAT(message, HasSubstr(call));
    for (const std::string& part : GetParam().message_parts) EXPECT_THAT(message, HasSubstr(part));
  }
  EXPECT_THAT(refused_calls, ::testing::UnorderedElementsAreArray(GetParam().refused_calls));

  for (const auto& [name, config] : get_modes()) {
    SCOPED_TRACE(name);
    errors = {};
    const ClusterResult actual = run_cluster(config, program);
    expect_equal_results(expected, actual);
    EXPECT_THAT(std::span(errors).first(actual.nodes.size()), ::testing::Each(expected_errors));
    EXPECT_EQ(actual.count_replayed() > 0, config.options.is_tracing && !config.options.is_sequential);
  }
}

INSTANTIATE_TEST_SUITE_P(, MisusedLoop, ::testing::ValuesIn(misuses), [](const auto& info) { return info.param.name; });

using MisusedCall = ModeTest;
INSTANTIATE_FOR_ALL_MODES(MisusedCall);

TEST_P(MisusedCall, InvalidCreationIsRefused) {
  run_program([](Node& node) {
    Runtime& runtime = node.runtime;
    EXPECT_THAT(CATCH_ERROR(runtime.create_range(731, 547)), AllOf(HasSubstr("731"), HasSubstr("547")));
    EXPECT_THAT(CATCH_ERROR(runtime.create_partition(10, 0)), HasSubstr("tile"));
    EXPECT_THAT(CATCH_ERROR(runtime.create_partition(Indices{})), HasSubstr("tile"));
    EXPECT_NE(CATCH_ERROR(runtime.create_partition(Indices{SIZE_MAX, 2})), "");
    EXPECT_NE(CATCH_ERROR(runtime.create_partition(10, SIZE_MAX)), "");
    EXPECT_THAT(CATCH_ERROR(runtime.create_field<Word>("field", Partition{})), HasSubstr("partition"));
    EXPECT_THAT(CATCH_ERROR(runtime.create_subset_list(std::vector{Subset{}})), HasSubstr("subset"));
    const Ring ring(node, 6);
    EXPECT_THAT([&] { ring.tiles[731]; }, ::testing::ThrowsMessage<Error>(AllOf(HasSubstr("731"), HasSubstr("6"))));
    // A negative index that was converted to std::size_t, and one that would be valid if truncated to 32 bits.
    for (const std::size_t index : {SIZE_MAX, (std::size_t{1} << 32) + 1}) {
      const auto field = ring.fields[0];
      const std::string error = CATCH_ERROR(runtime.read(field[runtime.create_subset(Indices{index})]));
      EXPECT_THAT(error, HasSubstr(std::to_string(static_cast<std::int64_t>(index))));
    }
  });
}

TEST_P(MisusedCall, SecondDestructionIsRefused) {
  run_program([](Node& node) {
    LoopArguments loop(node);
    Runtime& runtime = node.runtime;
    const auto expect_refusal = [&](const auto& object) {
      runtime.destroy(object);
      EXPECT_THAT(CATCH_ERROR(runtime.destroy(object)), HasSubstr("destroyed"));
    };
    expect_refusal(loop.field);
    expect_refusal(loop.input);
    expect_refusal(loop.list);
    expect_refusal(loop.ring.tiles);
    EXPECT_THAT(CATCH_ERROR(runtime.create_field<Word>("field", loop.ring.tiles)), HasSubstr("destroyed"));
  });
}

TEST_P(MisusedCall, WrongKindOfHandleIsRefused) {
  run_program([](Node& node) {
    const LoopArguments loop(node);
    Runtime& runtime = node.runtime;
    const auto list = loop.field[loop.list];
    EXPECT_THAT(CATCH_ERROR(runtime.launch<update_tile>(list, TaskId{0})), HasSubstr("update_tile"));
    EXPECT_THAT(CATCH_ERROR(runtime.read(list)), HasSubstr("list"));
    const auto narrow = Field<Word>{runtime.create_field<char>("narrow", loop.ring.tiles).handle}[loop.input];
    EXPECT_THAT(CATCH_ERROR(runtime.launch<update_tile>(narrow, TaskId{0})), HasSubstr("narrow"));
    const Future<double> results(runtime.launch_index<measure_tile>(2, list, node.create_id()));
    EXPECT_NE(CATCH_ERROR(runtime.wait(results)), "");
    EXPECT_THAT(CATCH_ERROR(runtime.launch<combine_values>(results, 1.0, TaskId{0})), HasSubstr("combine_values"));
    EXPECT_NE(CATCH_ERROR(runtime.reduce(Reduction::min, std::vector<Future<double>>{})), "");

    const TaskType& task = runtime.define_task("sum_characters", [](const TaskContext&) {});
    const std::array accesses{DynamicAccess{narrow.field, narrow.subset, Privilege::sum}};
    EXPECT_THAT(CATCH_ERROR(runtime.launch_dynamic(task, {accesses})), HasSubstr("sum_characters"));
  });
}

TEST_P(MisusedCall, CallFromATaskEndsTheRun) {
  const ClusterResult result = run_cluster(GetParam().config, [](Node& node) {
    const auto call_runtime = [](const TaskContext& context) {
      static_cast<Runtime*>(context.user_data)->create_range(0, 1);
    };
    node.runtime.launch_dynamic(node.runtime.define_task("call_runtime", call_runtime, &node.runtime), {});
  });
  for (const NodeResult& node : result.nodes)
    EXPECT_THAT(node.error, AllOf(HasSubstr("call_runtime"), HasSubstr("must not")));
}

TEST_P(MisusedCall, CallAfterFinishIsRefused) {
  run_program([](Node& node) {
    const Ring ring(node, 6);
    ring.issue_steps(100);
    node.runtime.finish();
    const auto expect_refusal = ::testing::ThrowsMessage<Error>(HasSubstr("finish"));
    EXPECT_THAT([&] { ring.issue_launch(0); }, expect_refusal);
    EXPECT_THAT([&] { node.runtime.create_range(0, 1); }, expect_refusal);
    EXPECT_THAT([&] { node.runtime.compute_checksum(); }, expect_refusal);
  });
}

/// Adds to every view that is not read-only. The arguments are the two privileges.
void modify_views(const TaskContext& context) {
  for (std::size_t index = 0; index < 2; ++index) {
    const std::span values(static_cast<Word*>(context.views[index].data), context.views[index].size);
    const auto privilege = static_cast<Privilege>(context.get_arguments()[index]);
    if (privilege == Privilege::read) record_inputs(0, values);
    if (privilege != Privilege::read) fill_words(values, static_cast<Word>(privilege));
  }
}

using RepeatedAccess = ModeTest;
INSTANTIATE_FOR_ALL_MODES(RepeatedAccess);

TEST_P(RepeatedAccess, OverlapIsRefusedUnlessBothAccessesRead) {
  check_against_sequential(GetParam().config, [](Node& node) {
    Runtime& runtime = node.runtime;
    const Ring ring(node, 6);
    node.create_id();
    const TaskType& task = runtime.define_task("modify_views", modify_views);
    const Subset first = runtime.create_range(3, 14);
    const Subset overlapping = runtime.create_subset(Indices{20, 13, 0});
    const Subset disjoint = runtime.create_subset(Indices{14, 2, 23});
    for (std::size_t pair = 0; pair < 36; ++pair) {
      const std::array privileges{static_cast<Privilege>(pair / 6), static_cast<Privilege>(pair % 6)};
      for (int step = 0; step < 20; ++step) {
        for (const Subset second : {first, overlapping, disjoint}) {
          const std::array accesses{DynamicAccess{ring.fields[0].handle, first.handle, privileges[0]},
                                    DynamicAccess{ring.fields[0].handle, second.handle, privileges[1]}};
          const DynamicLaunch launch{accesses, std::as_bytes(std::span(privileges))};
          const std::string error = CATCH_ERROR(runtime.launch_dynamic(task, launch));
          ASSERT_EQ(error.empty(), pair == 0 || second.handle == disjoint.handle) << "pair " << pair << ": " << error;
        }
        ring.issue_steps(1);
      }
    }
    node.observe_checksum();
  });
}

}  // namespace
}  // namespace reprise::testing
