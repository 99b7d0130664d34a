#pragma once

#include <fmt/format.h>
#include <openssl/err.h>

#include <array>
#include <stdexcept>

namespace reprise {

/// Throws std::runtime_error with the reason from OpenSSL's error queue, unless `is_successful`.
inline void check_openssl_call(bool is_successful, const char* operation) {
  if (is_successful) return;
  std::array<char, 256> reason{};
  ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
  throw std::runtime_error(fmt::format("{} failed: {}", operation, reason.data()));
}

}  // namespace reprise
