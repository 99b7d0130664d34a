// Derives a launch and its invocation from the signature of a task function.
#pragma once

#include <array>
#include <tuple>
#include <type_traits>
#include <utility>

#include "reprise/detail/issue_state.hpp"
#include "reprise/detail/values.hpp"
#include "reprise/predicate.hpp"

namespace reprise::detail {

/// A function argument together with its call site. A parameter pack cannot be followed by a default argument.
template <class T>
struct Located {
  template <class U>
  requires std::is_constructible_v<T, const U&> REPRISE_INLINE Located(const U& argument,
                                                                       CallSite site = CallSite::get_current())
      : value(argument), site(site) {}
  T value;
  CallSite site;
};

/// Reads the parameters of a running task in order.
struct ParameterReader {
  const TaskContext& context;
  const std::byte* bytes = context.record->get_arguments();
  std::size_t view_index = 0;
  std::size_t value_index = 0;
  std::size_t future_index = 0;

  /// Returns whether the next by-value parameter was passed as a future.
  bool take_future_flag() { return (context.record->future_mask >> value_index++ & 1) != 0; }
  const std::byte* take_bytes(std::size_t size) { return std::exchange(bytes, bytes + round_up_to_words(size)); }
};

/// Default behaviour of Argument<Parameter>, the launch argument for one task parameter.
struct ArgumentBase {
  static constexpr bool is_access = false, is_output = false, is_grid = false;
  static constexpr ElementType element_type{};
  static constexpr std::optional<RowRadius> radius{};
  bool is_future = false;
  FutureHeader* future = nullptr;

  [[nodiscard]] static std::size_t get_size() { return 0; }
  static bool match_access(const IssueState& /*state*/, const std::uint64_t*& /*word*/) { return true; }
  static void copy_access(DynamicAccess*& /*destination*/) {}
  static void update_digest(std::uint64_t& /*digest*/) {}
  static void copy_to(std::byte* /*destination*/) {}
};

template <class T>
struct Argument : ArgumentBase {
  static_assert(PlainValue<T>, "a by-value task parameter must be trivially copyable, and not a pointer");
  static_assert(!IndirectView<T> && !has_indirect_elements<T>() && !has_address_member<T, IsView>(),
                "a by-value task parameter must not hold views; pass each span as a parameter of its own");
  std::array<std::uint64_t, round_up_to_words(sizeof(T)) / 8> words{};

  REPRISE_INLINE explicit Argument(const T& value) { store_value(words.data(), value); }
  REPRISE_INLINE explicit Argument(const Future<T>& value) : ArgumentBase{true, value.get_header()} {}
  [[nodiscard]] std::size_t get_size() const { return is_future ? 0 : sizeof(words); }
  REPRISE_INLINE void update_digest(std::uint64_t& digest) const {
    if (is_future) return;
    for (const std::uint64_t word : words) digest = mix_hash(digest, word);
  }
  REPRISE_INLINE void copy_to(std::byte* destination) const {
    if (!is_future) std::memcpy(destination, words.data(), sizeof(words));
  }
  static T read(ParameterReader& reader) {
    return load_value<T>(reader.take_future_flag() ? reader.context.get_future_value(reader.future_index++).data()
                                                   : reader.take_bytes(sizeof(T)));
  }
};

template <class View, class T>
struct ArrayArgument : ArgumentBase {
  static_assert(alignof(T) <= 8, "an element of a span parameter must not require more than 8-byte alignment");
  static_assert(!IndirectView<T> && !has_address_member<T, IsView>(),
                "an element of a span parameter must not hold views; pass each span as a parameter of its own");
  ArrayBytes<T> values;

  explicit ArrayArgument(View view) : values(std::span<const T>(view)) {}
  explicit ArrayArgument(const Future<std::vector<T>>& value) : ArgumentBase{true, value.get_header()} {}
  [[nodiscard]] std::size_t get_size() const {
    return is_future ? 0 : 8 + round_up_to_words(values.get_bytes().size());
  }
  void update_digest(std::uint64_t& digest) const { digest = mix_hash(digest, hash_bytes(values.get_bytes())); }
  void copy_to(std::byte* destination) const {
    if (is_future) return;
    store_value(destination, values.get_bytes().size());
    ByteArguments{values.get_bytes()}.copy_to(destination + 8);
  }
  static View read(ParameterReader& reader) {
    std::span<const std::byte> bytes;
    if (reader.take_future_flag()) {
      bytes = reader.context.get_future_value(reader.future_index++);
    } else {
      const auto size = load_value<std::size_t>(reader.take_bytes(8));
      bytes = {reader.take_bytes(size), size};
    }
    return View(reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T));
  }
};

template <class View, class T, Privilege AccessPrivilege>
struct AccessArgument : ArgumentBase {
  static constexpr bool is_access = true;
  static constexpr ElementType element_type = element_type_of<T>;
  std::uint64_t field;
  std::uint64_t subset;

  REPRISE_INLINE explicit AccessArgument(const Access<T>& value)
      : field(pack_handle(value.field)), subset(pack_handle(value.subset)) {}
  REPRISE_INLINE bool match_access(const IssueState& state, const std::uint64_t*& word) const {
    return state.is_same_access({field, subset, AccessPrivilege}, word++);
  }
  REPRISE_INLINE void copy_access(DynamicAccess*& destination) const {
    store_value(&destination->field, field);
    store_value(&destination->subset, subset);
    destination++->privilege = AccessPrivilege;
  }
  static View read(ParameterReader& reader) {
    const DynamicView& view = reader.context.views[reader.view_index++];
    return {static_cast<T*>(view.data), view.size};
  }
};

template <class T, Privilege AccessPrivilege>
struct GridArgument : AccessArgument<std::span<T>, T, AccessPrivilege> {
  static constexpr bool is_grid = true;

  using AccessArgument<std::span<T>, T, AccessPrivilege>::AccessArgument;
  static GridView<T, AccessPrivilege> read(ParameterReader& reader) {
    const std::size_t index = reader.view_index++;
    return {static_cast<T*>(reader.context.views[index].data), *reader.context.access_types[index].shape};
  }
};

struct PointArgument : ArgumentBase {
  explicit PointArgument(PointIndex /*point*/) {}
  static PointIndex read(ParameterReader& reader) { return {reader.context.point}; }
};

template <std::uint32_t Before, std::uint32_t After>
struct SplittableArgument : ArgumentBase {
  static constexpr std::optional<RowRadius> radius = RowRadius{Before, After};

  explicit SplittableArgument(SplittableTag /*tag*/) {}
  static Splittable<Before, After> read(ParameterReader& reader) { return {reader.context.strip}; }
};

struct OutputArgument : ArgumentBase {
  static constexpr bool is_output = true;
  std::string_view path;

  explicit OutputArgument(std::string_view path) : path(path) {}
  static OutputFile read(ParameterReader& reader) { return {reader.context.staging_path}; }
};

/// The predicate of a launch whose task returns `Result`.
template <class Result>
struct PredicateArgument {
  FutureHeader* future;
  double threshold;
  std::string default_result{};

  explicit PredicateArgument(const Predicate& predicate)
      : future(predicate.future.get_header()), threshold(predicate.threshold) {}
  template <class T>
  explicit PredicateArgument(const PredicateWithDefault<T>& argument) : PredicateArgument(argument.predicate) {
    static_assert(std::is_convertible_v<T, Result>, "the default of a predicate must convert to the task's result");
    const Result& result = argument.default_result;
    if constexpr (is_vector<Result>) {
      const ArrayBytes<typename Result::value_type> values(result);
      default_result.assign(reinterpret_cast<const char*>(values.get_bytes().data()), values.get_bytes().size());
    } else {
      default_result.resize(sizeof(Result));
      store_value(default_result.data(), result);
    }
  }
};

constexpr Privilege get_privilege(Reduction reduction) {
  return static_cast<Privilege>(static_cast<int>(Privilege::sum) + static_cast<int>(reduction));
}

template <class Parameter>
struct SelectArgument : std::type_identity<Argument<Parameter>> {};
template <class T>
struct SelectArgument<Read<T>> : std::type_identity<AccessArgument<Read<T>, T, Privilege::read>> {};
template <class T>
struct SelectArgument<Write<T>> : std::type_identity<AccessArgument<Write<T>, T, Privilege::write>> {};
template <class T>
struct SelectArgument<ReadWrite<T>> : std::type_identity<AccessArgument<ReadWrite<T>, T, Privilege::read_write>> {};
template <class T>
struct SelectArgument<WriteDiscard<T>>
    : std::type_identity<AccessArgument<WriteDiscard<T>, T, Privilege::write_discard>> {};
template <class T, Privilege AccessPrivilege>
struct SelectArgument<GridView<T, AccessPrivilege>> : std::type_identity<GridArgument<T, AccessPrivilege>> {};
template <class T, Reduction Operator>
struct SelectArgument<Reduce<T, Operator>>
    : std::type_identity<AccessArgument<Reduce<T, Operator>, T, get_privilege(Operator)>> {};
template <class T, std::size_t Extent>
struct SelectArgument<std::span<T, Extent>>
    : std::type_identity<ArrayArgument<std::span<T, Extent>, std::remove_const_t<T>>> {
  static_assert(std::is_const_v<T>, "a span parameter must be a span of const elements");
};
template <class Character>
struct SelectArgument<std::basic_string_view<Character>>
    : std::type_identity<ArrayArgument<std::basic_string_view<Character>, Character>> {};
template <>
struct SelectArgument<PointIndex> : std::type_identity<PointArgument> {};
template <std::uint32_t Before, std::uint32_t After>
struct SelectArgument<Splittable<Before, After>> : std::type_identity<SplittableArgument<Before, After>> {};
template <>
struct SelectArgument<OutputFile> : std::type_identity<OutputArgument> {};

/// Serves issue_launch both as `Accesses` and as `Arguments`. No address escapes, so everything stays in registers.
template <class... Arguments>
struct ArgumentList {
  std::tuple<const Arguments&...> arguments;

  static constexpr std::size_t get_count() { return (0 + ... + Arguments::is_access); }
  [[nodiscard]] REPRISE_INLINE bool matches(const IssueState& state, const std::uint64_t* words) const {
    return std::apply([&](const auto&... argument) { return (argument.match_access(state, words) && ...); }, arguments);
  }
  [[nodiscard]] REPRISE_INLINE std::span<const DynamicAccess> get_span(IssueState& state) const {
    DynamicAccess* copy = state.unmatched_accesses.data();
    std::apply([&](const auto&... argument) { (argument.copy_access(copy), ...); }, arguments);
    return {state.unmatched_accesses.data(), get_count()};
  }
  [[nodiscard]] REPRISE_INLINE std::size_t get_size() const {
    return std::apply([](const auto&... argument) { return (std::size_t{0} + ... + argument.get_size()); }, arguments);
  }
  REPRISE_INLINE void update_digest(std::uint64_t& digest) const {
    std::apply([&](const auto&... argument) { (argument.update_digest(digest), ...); }, arguments);
  }
  REPRISE_INLINE void copy_to(std::byte* destination) const {
    std::apply(
        [&](const auto&... argument) { ((argument.copy_to(destination), destination += argument.get_size()), ...); },
        arguments);
  }
};

template <auto Function>
constexpr auto get_task_name() {
  const std::string_view text = __PRETTY_FUNCTION__;
  const std::size_t begin = text.find_first_not_of('&', text.find(" = ") + 3);
  return text.substr(begin, text.size() - 1 - begin);
}

constexpr std::uint64_t hash_name(std::string_view name) {
  std::uint64_t hash = 0;
  for (const char character : name) hash = mix_hash(hash, static_cast<unsigned char>(character));
  return hash;
}

template <auto Function, class Result, class... Parameters>
struct SignatureOf {
  static_assert(sizeof...(Parameters) <= max_parameter_count, "a task takes at most 64 parameters; use launch_dynamic");
  static_assert((0 + ... + std::is_same_v<Parameters, OutputFile>) <= 1, "a task declares at most one output file");
  static_assert(std::is_void_v<Result> || is_vector<Result> || PlainValue<Result>,
                "a task returns void, a trivially copyable type or a std::vector of one");
  static constexpr std::size_t arity = sizeof...(Parameters);
  using First = typename SelectArgument<std::tuple_element_t<0, std::tuple<Parameters..., int>>>::type;

  using PredicateParameter = Located<PredicateArgument<Result>>;

  static void invoke(const TaskContext& context) {
    [[maybe_unused]] ParameterReader reader{context};
    // Braces evaluate from left to right.
    std::tuple<Parameters...> values{SelectArgument<Parameters>::type::read(reader)...};
    if constexpr (std::is_void_v<Result>) {
      std::apply(Function, std::move(values));
    } else if constexpr (is_vector<Result>) {
      const Result result = std::apply(Function, std::move(values));
      context.set_result(ArrayBytes<typename Result::value_type>(result).get_bytes());
    } else {
      std::array<std::byte, sizeof(Result)> bytes;
      store_value(bytes.data(), std::apply(Function, std::move(values)));
      context.set_result(bytes);
    }
  }

  static constexpr ElementType get_result_type() {
    if constexpr (PlainValue<Result>) {
      return element_type_of<Result>;
    } else {
      return {};
    }
  }

  static constexpr std::array<ElementType, arity + 1> element_types = [] {
    std::array<ElementType, arity + 1> types{};
    [[maybe_unused]] std::size_t count = 0;
    ((types[count] = SelectArgument<Parameters>::type::element_type,
      count += SelectArgument<Parameters>::type::is_access),
     ...);
    return types;
  }();

  static constexpr std::uint64_t grid_access_mask = [] {
    std::uint64_t mask = 0;
    [[maybe_unused]] std::size_t count = 0;
    ((mask |= std::uint64_t{SelectArgument<Parameters>::type::is_grid} << count,
      count += SelectArgument<Parameters>::type::is_access),
     ...);
    return mask;
  }();

  static_assert((0 + ... + SelectArgument<Parameters>::type::radius.has_value()) <= (std::is_void_v<Result> ? 1 : 0),
                "a splittable task has one Splittable parameter and returns void");
  static constexpr std::optional<RowRadius> radius = [] {
    std::optional<RowRadius> found;
    ((found = found ? found : SelectArgument<Parameters>::type::radius), ...);
    return found;
  }();

  static constexpr TaskType task{get_task_name<Function>(),
                                 hash_name(get_task_name<Function>()),
                                 &invoke,
                                 nullptr,
                                 !std::is_void_v<Result>,
                                 get_result_type(),
                                 false,
                                 element_types.data(),
                                 grid_access_mask,
                                 0,
                                 radius};

  /// `predicate` is null for a launch that always runs.
  template <Form LaunchForm, class... Values>
  [[gnu::flatten]] REPRISE_INLINE static auto launch(IssueState& state, std::uint64_t form_value, CallSite site,
                                                     const PredicateArgument<Result>* predicate,
                                                     const Values&... values) {
    static_assert(sizeof...(Values) == arity, "the launch needs one argument for each parameter of the task");
    static_assert((std::is_constructible_v<typename SelectArgument<Parameters>::type, const Values&> && ...),
                  "a launch argument does not fit its task parameter; see the table in reprise/runtime.hpp");
    DynamicFuture result = issue(state, {.form = LaunchForm, .form_value = form_value, .site = site}, predicate,
                                 typename SelectArgument<Parameters>::type(values)...);
    if constexpr (!std::is_void_v<Result>) {
      return std::conditional_t<LaunchForm == Form::index, FutureList<Result>, Future<Result>>(std::move(result));
    }
  }

  template <class... Arguments>
  REPRISE_INLINE static DynamicFuture issue(IssueState& state, LaunchOptions options,
                                            const PredicateArgument<Result>* predicate, const Arguments&... arguments) {
    std::array<FutureHeader*, (1 + ... + !Arguments::is_access)> futures{};
    std::size_t future_count = 0;
    std::size_t value_index = 0;
    [[maybe_unused]] const auto classify = [&]<class Type>(const Type& argument) {
      if constexpr (Type::is_output) {
        options.has_output = true;
        options.output_path = argument.path;
      } else if constexpr (!Type::is_access && !std::is_same_v<Type, PointArgument> && !Type::radius) {
        if (argument.is_future) futures[future_count++] = argument.future;
        options.future_mask |= std::uint64_t{argument.is_future} << value_index++;
      }
    };
    (classify(arguments), ...);
    PredicateOptions predicate_options;
    if (predicate != nullptr) {
      futures[future_count++] = predicate->future;
      predicate_options = {predicate->threshold, std::as_bytes(std::span(predicate->default_result))};
      options.predicate = &predicate_options;
    }
    const ArgumentList<Arguments...> list{{arguments...}};
    return issue_launch(state, task, options, list, {futures.data(), future_count}, list);
  }
};

template <auto Function, class Result, class... Parameters>
SignatureOf<Function, std::remove_cv_t<Result>, std::remove_cvref_t<Parameters>...> deduce_signature(
    Result (*)(Parameters...));

template <auto Function>
using Signature = decltype(deduce_signature<Function>(+Function));

}  // namespace reprise::detail
