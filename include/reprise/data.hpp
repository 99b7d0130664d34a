// Handles that name data. They are plain values: copying one does not copy the data.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <vector>

namespace reprise {

enum class Reduction : std::uint8_t { sum, min, max };
enum class Privilege : std::uint8_t { read, write, read_write, sum, min, max, write_discard };
/// The types up to `uint64` can be reduced. The later ones only give a field its type in stores and in Python.
enum class ScalarType : std::uint8_t {
  none,
  float32,
  float64,
  int32,
  int64,
  uint32,
  uint64,
  boolean,
  int8,
  uint8,
  int16,
  uint16,
  float16,
  complex64,
  complex128
};

/// Layout of a field element or a task result. Reductions require a `scalar` other than `none`; they apply
/// separately to each scalar of an element.
struct ElementType {
  constexpr ElementType() = default;
  constexpr ElementType(std::uint32_t size, ScalarType type = ScalarType::none)
      : size(size), scalar(type <= ScalarType::uint64 ? type : ScalarType::none), stored_scalar(type) {
    if (type == ScalarType::float32 || type == ScalarType::complex64) float_scalar = ScalarType::float32;
    if (type == ScalarType::float64 || type == ScalarType::complex128) float_scalar = ScalarType::float64;
  }
  /// Ignores the last two members, so that C and Fortran can pass as bytes the types that they lack.
  constexpr bool operator==(const ElementType& other) const { return size == other.size && scalar == other.scalar; }

  std::uint32_t size = 0;
  ScalarType scalar = ScalarType::none;         ///< `none` unless it can be reduced.
  ScalarType stored_scalar = ScalarType::none;  ///< Any type.
  ScalarType float_scalar = ScalarType::none;   ///< `float32` or `float64` if the element consists only of those.
};

namespace detail {
template <class T>
constexpr ScalarType get_scalar_type() {
  using enum ScalarType;
  if constexpr (std::is_same_v<T, bool>) {
    return boolean;
  } else if constexpr (std::is_integral_v<T> && !std::is_same_v<T, char> && sizeof(T) <= 8) {
    constexpr std::size_t index = std::countr_zero(sizeof(T));
    return (std::is_signed_v<T> ? std::array{int8, int16, int32, int64}
                                : std::array{uint8, uint16, uint32, uint64})[index];
  } else if constexpr (requires(T number) { number.imag(); }) {  // std::complex, whose header is slow to compile
    constexpr ScalarType part = get_scalar_type<decltype(T().imag())>();
    return part == float32 && sizeof(T) == 8 ? complex64 : part == float64 && sizeof(T) == 16 ? complex128 : none;
  } else {
    return std::is_same_v<T, float> ? float32 : std::is_same_v<T, double> ? float64 : none;
  }
}
}  // namespace detail

template <class T>
inline constexpr ElementType element_type_of{sizeof(T), detail::get_scalar_type<T>()};
template <class T, std::size_t N>
inline constexpr ElementType element_type_of<std::array<T, N>>{sizeof(std::array<T, N>),
                                                               element_type_of<T>.stored_scalar};
template <class T>
inline constexpr ScalarType scalar_type_of = element_type_of<T>.scalar;

/// Identifies a field or a subset. A default-constructed handle is never valid.
struct Handle {
  std::uint32_t slot = 0;
  std::uint32_t generation = 0;
  bool operator==(const Handle&) const = default;
};

/// An ordered list of element indices. It applies to any field that is large enough.
struct Subset {
  Handle handle;
};

/// One subset for each point of an index launch.
struct SubsetList {
  Handle handle;
  std::size_t point_count = 0;
};

/// Runs a task on the home node of tile `tile` of any partition with `tile_count` tiles.
struct Placement {
  std::uint32_t tile = 0;
  std::uint32_t tile_count = 1;
};

/// Divides the indices [0, element count) into consecutive tiles. Each node starts as home to a consecutive block of
/// tiles, so give neighbouring tiles nearby numbers.
class Partition {
 public:
  Subset operator[](std::size_t tile) const;  ///< Throws Error if `tile` is out of range.
  [[nodiscard]] std::size_t get_tile_count() const { return tiles_.size(); }
  [[nodiscard]] std::size_t get_element_count() const { return offsets_.back(); }
  /// Index of the first element of `tile`; the element count for `tile == get_tile_count()`.
  [[nodiscard]] std::size_t get_offset(std::size_t tile) const { return offsets_.at(tile); }
  [[nodiscard]] Placement get_placement(std::size_t tile) const {
    return {static_cast<std::uint32_t>(tile), static_cast<std::uint32_t>(tiles_.size())};
  }
  [[nodiscard]] SubsetList get_tiles() const { return list_; }  ///< Point `i` is tile `i`.
  [[nodiscard]] Subset get_whole() const { return whole_; }     ///< Every element.

  /// Whether Runtime::create_grid or add_ghost_cells made the partition. The following calls throw Error if not.
  [[nodiscard]] bool has_ghost_cells() const { return !padded_tiles_.empty(); }
  /// A tile with its ghost cells, as one array.
  [[nodiscard]] Subset get_padded_tile(std::size_t tile) const;
  /// A tile in that same memory, for a ReadGrid, WriteGrid or ReadWriteGrid that needs no ghost cells.
  [[nodiscard]] Subset get_interior(std::size_t tile) const;
  [[nodiscard]] SubsetList get_padded_tiles() const;
  [[nodiscard]] SubsetList get_interiors() const;

 private:
  friend class Runtime;
  void require_ghost_cells() const;
  [[noreturn]] void throw_tile_out_of_range(std::size_t tile) const;
  std::vector<Subset> tiles_;
  std::vector<std::size_t> offsets_{0};
  SubsetList list_;
  Subset whole_;
  std::vector<Subset> padded_tiles_;
  std::vector<Subset> interiors_;
  SubsetList padded_list_;
  SubsetList interior_list_;
};

inline Subset Partition::operator[](std::size_t tile) const {
  if (tile >= tiles_.size()) throw_tile_out_of_range(tile);
  return tiles_[tile];
}

/// The elements of a field that a task parameter receives.
template <class T>
struct Access {
  Handle field;
  Handle subset;
};

/// A distributed array of `T`.
template <class T>
struct Field {
  static_assert(std::is_trivially_copyable_v<T>, "a field element must be trivially copyable");
  static_assert(alignof(T) <= 16, "a field element must not require more than 16-byte alignment");
  Handle handle;

  Access<T> operator[](Subset subset) const {
    // Whole words, because the compiler would otherwise split each handle and join it again at every launch.
    return std::bit_cast<Access<T>>(
        std::array{std::bit_cast<std::uint64_t>(handle), std::bit_cast<std::uint64_t>(subset.handle)});
  }
  /// In an index launch, point `i` receives subset `i` of `list`.
  Access<T> operator[](SubsetList list) const { return {handle, list.handle}; }
  /// In an index launch, point `i` receives tile `i` of `partition`.
  Access<T> operator[](const Partition& partition) const { return (*this)[partition.get_tiles()]; }
};

/// An access whose privilege is chosen at run time.
struct DynamicAccess {
  Handle field;
  Handle subset;
  Privilege privilege = Privilege::read;
};

}  // namespace reprise
