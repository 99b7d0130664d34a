// etcd's JSON gateway refuses a client certificate that has a common name. Its gRPC interface accepts one.
#pragma once

#include <nlohmann/json.hpp>

#include "cluster/system/grpc_connection.hpp"

namespace reprise::cluster {

/// Makes the gateway's request "kv/txn" or "auth/authenticate" over gRPC. Returns the HTTP status and the body with
/// which the gateway would answer.
std::pair<int, nlohmann::json> post_over_grpc(GrpcConnection& connection, const std::string& path,
                                              const nlohmann::json& content, const std::string& token,
                                              Duration timeout);

}  // namespace reprise::cluster
