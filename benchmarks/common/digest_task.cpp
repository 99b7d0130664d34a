#include "common/digest_task.hpp"

#include <xxhash.h>

namespace bench {

DigestTask& DigestTask::add_input(std::span<const double> values) {
  digest_ = mix_bits(digest_, XXH3_64bits(values.data(), values.size_bytes()));
  return *this;
}

DigestTask& DigestTask::write_output(std::span<double> values) {
  constexpr std::uint64_t exponent_bits = std::bit_cast<std::uint64_t>(1.0);
  const std::uint64_t increment = mix_bits(digest_, 0);
  std::uint64_t bits = digest_;
  for (double& value : values) {
    value = std::bit_cast<double>(exponent_bits | (bits >> 12));
    bits += increment;
  }
  return *this;
}

}  // namespace bench
