#include "cluster/system/certificates.hpp"

#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>
#include <stdexcept>

namespace reprise::cluster {
namespace {

template <class T, void (*Free)(T*)>
using Handle = std::unique_ptr<T, std::integral_constant<void (*)(T*), Free>>;
using Key = Handle<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Handle<X509, X509_free>;

void check_call(bool is_successful, const std::string& description) {
  if (!is_successful) throw std::runtime_error("cannot create a certificate for etcd: " + description + " failed");
}

const unsigned char* get_bytes(const std::string& text) { return reinterpret_cast<const unsigned char*>(text.c_str()); }

Key derive_key(const std::string& secret, const std::string& purpose) {
  std::array<unsigned char, 32> seed{};
  check_call(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), get_bytes(purpose), purpose.size(),
                  seed.data(), nullptr) != nullptr,
             "HMAC");
  Key key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.data(), seed.size()));
  check_call(key != nullptr, "key derivation");
  return key;
}

/// The validity is unlimited, so that it does not depend on the nodes' clocks.
Certificate create_certificate(const std::string& name, EVP_PKEY* key, EVP_PKEY* authority_key,
                               std::initializer_list<std::pair<int, std::string>> extensions) {
  Certificate certificate(X509_new());
  X509* raw = certificate.get();
  X509_set_version(raw, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(raw), key == authority_key ? 1 : 2);
  ASN1_TIME_set_string_X509(X509_getm_notBefore(raw), "19700101000000Z");
  ASN1_TIME_set_string_X509(X509_getm_notAfter(raw), "99991231235959Z");
  X509_NAME_add_entry_by_txt(X509_get_subject_name(raw), "CN", MBSTRING_ASC, get_bytes(name), -1, -1, 0);
  X509_NAME_add_entry_by_txt(X509_get_issuer_name(raw), "CN", MBSTRING_ASC, get_bytes("reprise run"), -1, -1, 0);
  X509_set_pubkey(raw, key);
  for (const auto& [type, value] : extensions) {
    const Handle<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, nullptr, type, value.c_str()));
    check_call(extension && X509_add_ext(raw, extension.get(), -1) == 1, "adding " + value);
  }
  check_call(X509_sign(raw, authority_key, nullptr) > 0, "signing");
  return certificate;
}

template <class Writer>
std::string write_pem(const Path& path, const Writer& write) {
  const Handle<BIO, BIO_free_all> buffer(BIO_new(BIO_s_mem()));
  check_call(write(buffer.get()) == 1, "encoding " + path.string());
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &data));
  write_file(get_system_disk(), path, {data, size}, OpenMode::replace_private);
  return path;
}

}  // namespace

TlsFiles write_certificates(const std::string& secret, const std::string& host, const Path& directory) {
  const Key authority_key = derive_key(secret, "etcd authority");
  const Key key = derive_key(secret, "etcd node " + host);
  const Certificate authority =
      create_certificate("reprise run", authority_key.get(), authority_key.get(),
                         {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}});
  const bool is_numeric = Handle<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free>(a2i_IPADDRESS(host.c_str())) != nullptr;
  const Certificate certificate = create_certificate(
      "reprise node", key.get(), authority_key.get(),
      {{NID_subject_alt_name, (is_numeric ? "IP:" : "DNS:") + host}, {NID_ext_key_usage, "serverAuth,clientAuth"}});
  std::filesystem::create_directories(directory);
  return {
      write_pem(directory / "authority.pem", [&](BIO* buffer) { return PEM_write_bio_X509(buffer, authority.get()); }),
      write_pem(directory / "node.pem", [&](BIO* buffer) { return PEM_write_bio_X509(buffer, certificate.get()); }),
      write_pem(directory / "node-key.pem", [&](BIO* buffer) {
        return PEM_write_bio_PrivateKey(buffer, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
      })};
}

}  // namespace reprise::cluster
