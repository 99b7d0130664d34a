#include "network/frame_cipher.hpp"

#include <openssl/evp.h>

#include <cstring>

#include "network/openssl_error.hpp"

namespace reprise {

FrameCipher::FrameCipher(const FrameKey& key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  check_openssl_call(
      context_ != nullptr && EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr) == 1,
      "initializing AES-128-GCM");
}

FrameTag FrameCipher::encrypt_frame(std::uint32_t associated_data, std::span<const std::string_view> parts,
                                    char* output) {
  begin_frame(true, associated_data);
  for (const std::string_view part : parts) {
    process_bytes(part, output);
    output += part.size();
  }
  FrameTag tag{};
  check_openssl_call(
      end_frame() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, sizeof tag, tag.data()) == 1,
      "encrypting a frame");
  return tag;
}

bool FrameCipher::decrypt_frame(std::uint32_t associated_data, std::span<char> data, FrameTag tag) {
  begin_frame(false, associated_data);
  process_bytes({data.data(), data.size()}, data.data());
  check_openssl_call(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, sizeof tag, tag.data()) == 1,
                     "setting the tag of a frame");
  return end_frame();
}

void FrameCipher::begin_frame(bool is_encrypting, std::uint32_t associated_data) {
  std::array<unsigned char, 12> nonce{};
  std::memcpy(nonce.data(), &frame_count_, sizeof frame_count_);
  ++frame_count_;
  check_openssl_call(
      EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(), is_encrypting ? 1 : 0) == 1,
      "setting the nonce of a frame");
  process_bytes({reinterpret_cast<const char*>(&associated_data), sizeof associated_data}, nullptr);
}

void FrameCipher::process_bytes(std::string_view input, char* output) {
  if (input.empty()) return;  // A null input would end the frame.
  int output_size = 0;
  check_openssl_call(
      EVP_CipherUpdate(context_.get(), reinterpret_cast<unsigned char*>(output), &output_size,
                       reinterpret_cast<const unsigned char*>(input.data()), static_cast<int>(input.size())) == 1,
      "EVP_CipherUpdate");
}

bool FrameCipher::end_frame() {
  std::array<unsigned char, EVP_MAX_BLOCK_LENGTH> output{};  // GCM writes nothing here.
  int output_size = 0;
  return EVP_CipherFinal_ex(context_.get(), output.data(), &output_size) == 1;
}

}  // namespace reprise
