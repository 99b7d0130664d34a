#include <algorithm>
#include <bitset>
#include <numeric>
#include <random>

#include "runtime/script.hpp"

namespace reprise::testing {
namespace {

constexpr std::size_t max_element_count = 200;
constexpr std::size_t tiling_count = 4;
constexpr std::size_t lists_per_tiling = 4;
constexpr std::size_t free_subset_count = 72;

/// Privileges of the operands of each kind but `dynamic`.
std::vector<Privilege> get_privileges(Kind kind) {
  using enum Privilege;
  switch (kind) {
    case Kind::fill_tile:
    case Kind::write:
      return {write};
    case Kind::update_tile:
    case Kind::scale_tile:
    case Kind::absorb_samples:
      return {read_write};
    case Kind::copy_tile:
    case Kind::copy_part:
      return {read, write};
    case Kind::apply_stencil:
      return {read, read, read_write};
    case Kind::scatter_sums:
      return {read, sum};
    case Kind::measure_tile:
    case Kind::sample_tile:
    case Kind::read:
      return {read};
    case Kind::replace_fields:
    case Kind::swap_fields:
      return {read, read};
    default:
      return {};
  }
}

class ScriptGenerator {
 public:
  ScriptGenerator(std::uint64_t seed, const ScriptProfile& profile) : random_(seed), profile_(profile) {}

  Script generate() {
    generate_layout();
    // Programs differ in what they do at all: a stream with waits or temporaries everywhere never has long traces.
    for (double& weight : kind_weights_) weight = draw(4) == 0 ? 0 : 1 + static_cast<double>(draw(10));
    set_weight(Kind::apply_stencil, 8);
    set_weight(Kind::dynamic, 1 + static_cast<double>(draw(30)));
    for (const Kind kind : {Kind::replace_fields, Kind::swap_fields, Kind::wait, Kind::read}) {
      set_weight(kind, draw(2) == 0 ? 0 : 30.0 / static_cast<double>(profile_.max_body_length));
    }
    temporary_interval_ = draw(2) == 0 ? 1000 : 12;

    std::vector<Body> bodies;
    while (script_.operations.size() < profile_.operation_count) {
      if (bodies.empty() || draw(3) != 0) {
        append_loop(bodies.emplace_back(generate_body()));
      } else {
        append_loop(bodies[draw(bodies.size())]);
      }
    }
    for (const Kind kind : profile_.injected_kinds) {
      Operation& operation = script_.operations[draw(script_.operations.size())];
      operation = {};
      operation.kind = kind;
    }
    return std::move(script_);
  }

 private:
  struct Statement {
    Operation operation;
    std::size_t period = 1;  ///< Issued in the iterations that are a multiple of this.
  };
  using Body = std::vector<Statement>;

  std::size_t draw(std::size_t bound) { return random_() % bound; }
  void set_weight(Kind kind, double weight) { kind_weights_[static_cast<std::size_t>(kind)] = weight; }

  void add_subset(Indices indices) {
    auto& members = member_sets_.emplace_back();
    for (const std::size_t index : indices) members.set(index);
    script_.layout.subsets.push_back(std::move(indices));
  }

  static Indices create_range(std::size_t begin, std::size_t end) {
    Indices indices(end - begin);
    std::iota(indices.begin(), indices.end(), begin);
    return indices;
  }

  /// A range, which may be empty or whole; a sorted or shuffled sample; or a list with duplicates.
  Indices generate_indices(std::size_t element_count) {
    const std::size_t length = draw(draw(4) == 0 ? element_count + 1 : 16);
    const std::size_t begin = draw(element_count - length + 1);
    const std::size_t shape = draw(6);
    Indices indices = create_range(begin, begin + length);
    if (shape < 2) return indices;
    if (shape == 2) {
      for (std::size_t& index : indices) index = begin + draw(length);
      return indices;
    }
    if (shape == 3) indices = create_range(0, element_count);
    std::shuffle(indices.begin(), indices.end(), random_);
    indices.resize(draw(length + 1));
    if (draw(2) == 0) std::sort(indices.begin(), indices.end());
    return indices;
  }

  void generate_layout() {
    Layout& layout = script_.layout;
    const std::size_t element_count = 24 + draw(max_element_count - 23);
    for (std::size_t index = 0; index < free_subset_count; ++index) add_subset(generate_indices(element_count));
    for (std::size_t tiling = 0; tiling < tiling_count; ++tiling) {
      const std::size_t tile_count = tiling == 0 ? 8 : 1 + draw(12);
      Indices offsets{0, element_count};
      while (offsets.size() <= tile_count) offsets.push_back(draw(element_count + 1));
      std::sort(offsets.begin(), offsets.end());
      Layout::Tiling& added = layout.tilings.emplace_back(Layout::Tiling{{}, layout.subsets.size()});
      for (std::size_t tile = 0; tile < tile_count; ++tile) {
        added.tile_sizes.push_back(offsets[tile + 1] - offsets[tile]);
        add_subset(create_range(offsets[tile], offsets[tile + 1]));
      }
      // The tiles, the tiles rotated by one, and two lists of arbitrary subsets.
      Indices list = create_range(added.first_subset, added.first_subset + tile_count);
      layout.lists.push_back(list);
      std::rotate(list.begin(), list.begin() + 1, list.end());
      layout.lists.push_back(list);
      while (layout.lists.size() % lists_per_tiling != 0) {
        for (std::size_t& subset : list) subset = draw(layout.subsets.size());
        layout.lists.push_back(list);
      }
    }
  }

  [[nodiscard]] std::size_t get_subset(const Operand& operand, std::size_t point) const {
    return operand.is_list ? script_.layout.lists[operand.subset][point] : operand.subset;
  }

  /// Whether the runtime must accept `operand` beside the other operands of `operation`.
  [[nodiscard]] bool is_valid(const Operation& operation, const Operand& operand) const {
    if (operand.privilege >= Privilege::sum && field_types[operand.field].scalar == ScalarType::none) return false;
    for (std::size_t point = 0; point < operation.point_count; ++point) {
      const std::size_t subset = get_subset(operand, point);
      const bool has_duplicates = member_sets_[subset].count() != script_.layout.subsets[subset].size();
      if (operand.privilege != Privilege::read && has_duplicates) return false;
      for (const Operand& other : operation.operands) {
        if (&other == &operand || other.field != operand.field) continue;
        if (other.privilege == Privilege::read && operand.privilege == Privilege::read) continue;
        if ((member_sets_[subset] & member_sets_[get_subset(other, point)]).any()) return false;
      }
    }
    return true;
  }

  void draw_field(const Operation& operation, Operand& operand) {
    if (operation.kind == Kind::scatter_sums && operand.privilege == Privilege::sum) {
      operand.field = word_field_count + draw(2);
    } else {
      const bool is_any_type =
          operation.kind == Kind::dynamic || operation.kind == Kind::read || operation.kind == Kind::replace_fields;
      operand.field = draw(is_any_type ? field_types.size() : word_field_count);
    }
  }

  void draw_subset(const Operation& operation, Operand& operand) {
    operand.is_list = operation.form >= Form::index && draw(6) != 0;
    operand.is_temporary = draw(temporary_interval_) == 0;
    if (operand.is_list) {
      operand.subset = operation.tiling * lists_per_tiling + draw(lists_per_tiling);
    } else {
      operand.subset = draw(script_.layout.subsets.size());
    }
  }

  void draw_privilege(Operand& operand) { operand.privilege = static_cast<Privilege>(draw(2) == 0 ? 0 : draw(6)); }

  void make_valid(const Operation& operation, Operand& operand) {
    while (!is_valid(operation, operand)) {
      draw_field(operation, operand);
      draw_subset(operation, operand);
    }
  }

  Placement draw_placement() {
    const auto tile_count = static_cast<std::uint32_t>(1 + draw(9));
    return {static_cast<std::uint32_t>(draw(tile_count)), tile_count};
  }

  Operation generate_operation() {
    Operation operation;
    operation.kind = static_cast<Kind>(std::discrete_distribution(kind_weights_.begin(), kind_weights_.end())(random_));
    constexpr std::array forms{Form::single, Form::single, Form::single, Form::placed, Form::index, Form::loop};
    if (operation.kind <= Kind::dynamic) operation.form = forms[draw(forms.size())];
    operation.tiling = draw(tiling_count);
    if (operation.form >= Form::index) {
      operation.point_count = script_.layout.tilings[operation.tiling].tile_sizes.size();
    }
    operation.placement = draw_placement();
    operation.input_slots.resize(operation.kind == Kind::dynamic ? draw(5) / 2 : 2 + draw(3));
    for (std::size_t& slot : operation.input_slots) slot = draw(future_slot_count);
    operation.output_slot = draw(future_slot_count);
    operation.reduction = static_cast<Reduction>(draw(2) == 0 ? 0 : draw(3));
    operation.is_gathered = draw(4) == 0;
    operation.has_result = draw(4) == 0;
    // Derived from another draw, which leaves the other operations of each seed as they are.
    if (operation.placement.tile_count % 3 == 0)
      operation.predicate_slot = operation.placement.tile % future_slot_count;

    std::vector<Privilege> privileges = get_privileges(operation.kind);
    if (operation.kind == Kind::dynamic) privileges.resize(draw(max_operand_count + 1));
    for (const Privilege privilege : privileges) {
      Operand& operand = operation.operands.emplace_back(Operand{.privilege = privilege});
      if (operation.kind == Kind::dynamic) draw_privilege(operand);
      draw_field(operation, operand);
      draw_subset(operation, operand);
      make_valid(operation, operand);
    }
    return operation;
  }

  /// Changes one attribute, so that the operation is easily mistaken for the original.
  void alter_operation(Operation& operation) {
    const std::size_t attribute = draw(6);
    if (attribute == 0 && !operation.input_slots.empty()) {
      operation.input_slots[draw(operation.input_slots.size())] = draw(future_slot_count);
    } else if (attribute == 1 && operation.form == Form::placed) {
      operation.placement = draw_placement();
    } else if (attribute == 2 && operation.kind == Kind::copy_tile) {
      operation.kind = Kind::copy_part;
    } else if (operation.kind == Kind::replace_fields) {
      operation.tiling = draw(tiling_count);
    } else if (operation.operands.empty()) {
      operation = generate_operation();
    } else {
      Operand& operand = operation.operands[draw(operation.operands.size())];
      if (attribute == 3 && operation.kind == Kind::dynamic) {
        draw_privilege(operand);
      } else if (attribute == 4) {
        draw_field(operation, operand);
      } else {
        draw_subset(operation, operand);
      }
      make_valid(operation, operand);
    }
  }

  void mutate_body(Body& body) {
    const auto target = body.begin() + static_cast<std::ptrdiff_t>(draw(body.size()));
    const std::size_t mutation = draw(6);
    if (mutation == 0) {
      body.insert(target, {generate_operation()});
    } else if (mutation == 1) {
      body.insert(target, Statement(*target));
    } else if (mutation == 2 && body.size() > 1) {
      body.erase(target);
    } else {
      alter_operation(target->operation);
    }
  }

  Body generate_body() {
    Body body(1 + draw(profile_.max_body_length));
    for (Statement& statement : body) statement.operation = generate_operation();
    for (std::size_t count = draw(3); count > 0; --count) body[draw(body.size())].period = 2 + draw(6);
    return body;
  }

  void append_loop(Body& body) {
    const std::size_t iteration_count = profile_.min_iteration_count + draw(2 * profile_.min_iteration_count);
    const std::size_t inner_length = draw(3) == 0 ? draw(std::min<std::size_t>(body.size(), 8) + 1) : 0;
    for (std::size_t iteration = 0; iteration < iteration_count; ++iteration) {
      Body current = body;
      if (draw(profile_.mutation_interval) == 0) {
        mutate_body(current);
        if (draw(4) == 0) body = current;
      }
      for (std::size_t repeat = draw(4); repeat > 0; --repeat) {
        append_statements(std::span(current).first(std::min(inner_length, current.size())), iteration);
      }
      append_statements(current, iteration);
    }
  }

  void append_statements(std::span<const Statement> statements, std::size_t iteration) {
    for (const Statement& statement : statements) {
      if (iteration % statement.period == 0) script_.operations.push_back(statement.operation);
    }
  }

  std::mt19937_64 random_;
  ScriptProfile profile_;
  Script script_;
  std::vector<std::bitset<max_element_count>> member_sets_;
  std::array<double, static_cast<std::size_t>(Kind::checkpoint)> kind_weights_{};
  std::size_t temporary_interval_ = 1;
};

}  // namespace

Script generate_script(std::uint64_t seed, const ScriptProfile& profile) {
  return ScriptGenerator(seed, profile).generate();
}

}  // namespace reprise::testing
