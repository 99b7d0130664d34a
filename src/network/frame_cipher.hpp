#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

struct evp_cipher_ctx_st;

namespace reprise {

/// Must protect only one direction of one connection, since the nonces of every FrameCipher start at 0.
using FrameKey = std::array<unsigned char, 16>;
using FrameTag = std::array<unsigned char, 16>;

/// AES-128-GCM for a sequence of frames. A frame's nonce is the number of earlier frames.
class FrameCipher {
 public:
  explicit FrameCipher(const FrameKey& key);

  /// Writes the ciphertext of the concatenation of `parts` to `output`. The tag also covers `associated_data`.
  FrameTag encrypt_frame(std::uint32_t associated_data, std::span<const std::string_view> parts, char* output);
  /// Decrypts `data` in place, and returns whether `tag` is valid. If not, `data` must be discarded.
  [[nodiscard]] bool decrypt_frame(std::uint32_t associated_data, std::span<char> data, FrameTag tag);

 private:
  void begin_frame(bool is_encrypting, std::uint32_t associated_data);
  /// With a null `output`, `input` is only authenticated.
  void process_bytes(std::string_view input, char* output);
  bool end_frame();

  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
  std::uint64_t frame_count_ = 0;
};

}  // namespace reprise
