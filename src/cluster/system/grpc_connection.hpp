#pragma once

#include <memory>
#include <string>

#include "cluster/process_config.hpp"

namespace reprise::cluster {

struct GrpcResponse {
  int code = -1;  ///< The gRPC status; 0 on success.
  std::string error;
  std::string message;  ///< In the format of Protocol Buffers.
};

/// Unary gRPC calls over HTTP/2 and TLS. A failure to communicate throws MetadataStoreError, and ends its use.
class GrpcConnection {
 public:
  virtual ~GrpcConnection() = default;
  /// `token` is etcd's authentication token, or empty.
  virtual GrpcResponse call_method(const std::string& path, const std::string& message, const std::string& token,
                                   Duration timeout) = 0;
};

/// Does not block. The server's certificate must be valid for `address.host`.
std::unique_ptr<GrpcConnection> connect_grpc(const Address& address, const TlsFiles& tls);

}  // namespace reprise::cluster
