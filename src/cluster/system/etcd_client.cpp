// In the JSON gateway, keys and values are base64, 64-bit integers are strings, and default values are omitted.
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <httplib.h>

#include <regex>

#include "cluster/system/etcd.hpp"
#include "cluster/system/etcd_grpc.hpp"
#include "cluster/system/record_compression.hpp"
#include "encoding/serialization.hpp"
#include "platform/resolver.hpp"

namespace reprise::cluster {
namespace {

using Json = nlohmann::json;

/// etcd itself gives up on a request after 7 s.
constexpr Duration max_response_timeout = std::chrono::seconds(8);
constexpr std::size_t max_response_bytes = std::size_t{16} << 20;

struct EtcdEndpoint {
  std::string url;
  Address address;
  bool is_secure = false;
};

/// httplib::Client parses URLs too, but version 0.11 refuses hexadecimal IPv6 addresses and a trailing slash.
EtcdEndpoint parse_endpoint(const std::string& url) {
  static const std::regex pattern(R"((?:(https?)://)?(?:\[([^\]]+)\]|([^:/\[\]]+))(?::(\d{1,5}))?/*)");
  std::smatch match;
  if (!std::regex_match(url, match, pattern)) throw MetadataStoreRefusal(url + " is not http[s]://HOST[:PORT]");
  const bool is_secure = match[1] == "https";
  const int port = match[4].matched ? std::stoi(match[4]) : is_secure ? 443 : 80;
  if (port > UINT16_MAX) throw MetadataStoreRefusal(url + " has a port above 65535");
  return {url, {match.str(2) + match.str(3), static_cast<std::uint16_t>(port)}, is_secure};
}

std::unique_ptr<httplib::ClientImpl> create_client(const EtcdEndpoint& endpoint, const TlsFiles& tls) {
  const auto& [host, port] = endpoint.address;
  auto client = endpoint.is_secure ? std::make_unique<httplib::SSLClient>(host, port, tls.certificate, tls.key)
                                   : std::make_unique<httplib::ClientImpl>(host, port);
  client->set_hostname_addr_map({{host, get_numeric_host(host)}});
  if (!client->is_valid())
    throw MetadataStoreError(fmt::format("cannot use {} with certificate {}", endpoint.url, tls.certificate));
  if (!tls.authority.empty()) client->set_ca_cert_path(tls.authority);
  return client;
}

/// etcd compares values as bytes, so the epoch has a fixed width.
std::string format_epoch(std::uint64_t epoch) { return fmt::format("{:020}", epoch); }

std::string encode_claim(const MetadataStore::Claim& claim) {
  return encode_base64(format_epoch(claim.epoch) + claim.token);
}

Json create_put(const std::string& key, const std::string& value) {
  return {{"request_put", {{"key", key}, {"value", value}}}};
}

Json create_comparison(const std::string& key, const char* result, const std::string& value) {
  return Json::array({{{"key", key}, {"target", "VALUE"}, {"result", result}, {"value", value}}});
}

/// A comparison of values fails on a missing key.
Json create_absence_comparison(const std::string& key) {
  return Json::array({{{"key", key}, {"target", "VERSION"}, {"version", "0"}}});
}

/// Whether `key` holds `record` in compressed form.
Json create_record_comparison(const std::string& key, const std::string& record) {
  const std::string prefix = get_record_prefix(record);
  return Json::array({create_comparison(key, "GREATER", encode_base64(prefix)).at(0),
                      create_comparison(key, "LESS", encode_base64(prefix + '\xff')).at(0)});
}

std::string get_range_value(const Json& response) {
  return decode_base64(response.value(Json::json_pointer("/response_range/kvs/0/value"), ""));
}

class EtcdClient final : public MetadataStore {
 public:
  EtcdClient(const AgentConfig& config, const std::string& run_id, const std::vector<std::string>& urls,
             const TlsFiles& tls)
      : config_(config),
        claim_key_(encode_base64("reprise/" + run_id + "/epoch")),
        record_key_(encode_base64("reprise/" + run_id + "/checkpoint")),
        base_key_(encode_base64("reprise/" + run_id + "/base")),
        tls_(tls),
        min_timeout_(config.failure_timeout / 4),
        response_timeout_(min_timeout_) {
    for (const std::string& url : urls) {
      auto& client = *clients_.emplace_back(create_client(endpoints_.emplace_back(parse_endpoint(url)), tls));
      client.set_keep_alive(true);
      client.set_tcp_nodelay(true);
      client.set_connection_timeout(min_timeout_);
      client.set_write_timeout(min_timeout_);
    }
  }

  Contents claim_epoch(const Claim& claim) override {
    const Json put = Json::array({create_put(claim_key_, encode_claim(claim))});
    const Json put_if_higher = {
        {"compare", create_comparison(claim_key_, "LESS", encode_base64(format_epoch(claim.epoch)))}, {"success", put}};
    const Json update = {{"compare", create_absence_comparison(claim_key_)},
                         {"success", put},
                         {"failure", Json::array({{{"request_txn", put_if_higher}}})}};
    const Json operations = Json::array({{{"request_txn", update}},
                                         {{"request_range", {{"key", claim_key_}}}},
                                         {{"request_range", {{"key", record_key_}}}},
                                         {{"request_range", {{"key", base_key_}}}}});
    const Json responses = post("kv/txn", {{"success", operations}}).at("responses");
    const std::string stored_claim = get_range_value(responses.at(1));
    const std::size_t epoch_size = format_epoch(0).size();
    return {{std::stoull(stored_claim.substr(0, epoch_size)), stored_claim.substr(epoch_size)},
            decode_record(get_range_value(responses.at(2)), get_range_value(responses.at(3)))};
  }

  bool commit_record(const Contents& expected, const std::string& record) override {
    Json comparisons = expected.record.empty() ? create_absence_comparison(record_key_)
                       : expected.record == uncompressed_record_
                           ? create_comparison(record_key_, "EQUAL", encode_base64(expected.record))
                           : create_record_comparison(record_key_, expected.record);
    comparisons.push_back(create_comparison(claim_key_, "EQUAL", encode_claim(expected.claim)).at(0));
    Json operations = Json::array();
    Base base = base_;
    // A new base is due once the growth of the differences has cost as much.
    if (base.growth_bytes >= base.value.size()) {
      base = {record, compress_record(record, "")};
      operations.push_back(create_put(base_key_, encode_base64(base.value)));
    } else {
      for (const Json& comparison : create_record_comparison(base_key_, base.record)) comparisons.push_back(comparison);
    }
    const std::string difference = compress_record(record, base.record);
    operations.push_back(create_put(record_key_, encode_base64(difference)));
    if (!post("kv/txn", {{"compare", comparisons}, {"success", operations}}).value("succeeded", false)) return false;
    if (record != base.record) {
      base.min_difference_bytes = std::min(base.min_difference_bytes, difference.size());
      base.growth_bytes += difference.size() - base.min_difference_bytes;
    }
    base_ = std::move(base);
    uncompressed_record_.clear();
    return true;
  }

  std::vector<MemberInfo> list_members() override {
    std::vector<MemberInfo> members;
    const Json response = post("cluster/member/list", Json::object());
    for (const Json& member : response.at("members")) {
      NodeId node = 0;
      const std::string url = member.at("peerURLs").at(0);
      while (node < config_.get_node_count() && get_etcd_url(config_, node, Service::metadata_store_peer) != url)
        ++node;
      members.push_back({std::stoull(member.at("ID").get<std::string>()), node, member.value("name", ""),
                         member.value("isLearner", false)});
    }
    return members;
  }

  void add_learner(NodeId node) override {
    post("cluster/member/add",
         {{"peerURLs", Json::array({get_etcd_url(config_, node, Service::metadata_store_peer)})}, {"isLearner", true}});
  }

  bool promote_member(std::uint64_t id) override {
    try {
      post("cluster/member/promote", {{"ID", std::to_string(id)}});
      return true;
    } catch (const MetadataStoreError& error) {
      if (std::string_view(error.what()).find("in sync with leader") == std::string_view::npos) throw;
      return false;
    }
  }

  void remove_member(std::uint64_t id) override { post("cluster/member/remove", {{"ID", std::to_string(id)}}); }

 private:
  /// The record from which the stored one is a difference.
  struct Base {
    std::string record;
    std::string value;             ///< As stored.
    std::size_t growth_bytes = 0;  ///< By how much the differences have exceeded the smallest one, in total.
    std::size_t min_difference_bytes = SIZE_MAX;
  };
  struct Answer {
    int status = 0;  ///< Of HTTP, or 0 if there is none.
    std::string text;
  };

  std::string decode_record(const std::string& value, const std::string& base_value) {
    if (base_value != base_.value) base_ = {base_value.empty() ? "" : decompress_record(base_value, ""), base_value};
    if (is_compressed_record(value)) return decompress_record(value, base_.record);
    return uncompressed_record_ = value;
  }

  /// Logs in first if the site's etcd has a user, which is given as for etcdctl.
  Json post(const std::string& path, const Json& content) {
    const char* user = std::getenv("ETCDCTL_USER");
    if (config_.is_metadata_store_external && user != nullptr && token_.empty()) {
      std::pair<std::string, std::string> login = absl::StrSplit(user, absl::MaxSplits(':', 1));
      if (const char* password = std::getenv("ETCDCTL_PASSWORD")) login = {user, password};
      token_ =
          post_with_token("auth/authenticate", {{"name", login.first}, {"password", login.second}}).value("token", "");
    }
    return post_with_token(path, content);
  }

  /// After a failure, the next request goes to the next endpoint, with a new token.
  Json post_with_token(const std::string& path, const Json& content) {
    if (clients_.empty()) throw MetadataStoreError("no etcd member is running");
    auto [status, text] = send_request(path, content);
    if (status == 400 && text.starts_with("CommonName of client") && !std::exchange(needs_grpc_, true))
      return post_with_token(path, content);
    Json body = Json::parse(text, nullptr, false);
    if (status == 200 && body.contains("header")) return body;

    const std::string& url = endpoints_[endpoint_index_].url;
    endpoint_index_ = (endpoint_index_ + 1) % clients_.size();
    grpc_connection_.reset();
    token_.clear();
    if (status == 0) throw MetadataStoreError(fmt::format("{} does not answer ({})", url, text));
    if (body.contains("message") && body["message"].is_string()) {
      text = body["message"];
    } else if (status == 404) {
      text = "it has no JSON gateway; see the etcd option enable-grpc-gateway";
    }
    const std::string message =
        fmt::format("{} answers /v3/{} with status {}: {}", url, path, status, text.substr(0, 300));
    // A full quota has the same status as an overload.
    const bool is_transient = status == 408 || (status == 429 && text.find("space exceeded") == std::string::npos);
    if (config_.is_metadata_store_external && status / 100 == 4 && !is_transient) throw MetadataStoreRefusal(message);
    throw MetadataStoreError(message);
  }

  /// The timeout follows the slowest recent responses, since the site's etcd may have a slow disk.
  Answer send_request(const std::string& path, const Json& content) {
    const Duration start_time = get_system_clock().get_time();
    Answer answer = needs_grpc_ ? send_grpc_request(path, content) : send_gateway_request(path, content);
    const Duration elapsed_time = get_system_clock().get_time() - start_time;
    response_timeout_ =
        std::max({min_timeout_, std::min(3 * elapsed_time, max_response_timeout), response_timeout_ * 31 / 32});
    return answer;
  }

  Answer send_gateway_request(const std::string& path, const Json& content) {
    // etcd 3.4 ends its errors with a chunked trailer, at which httplib 0.11 discards the response.
    Answer answer;
    httplib::Request request;
    request.method = "POST";
    request.path = "/v3/" + path;
    request.body = content.dump();
    request.set_header("Content-Type", "application/json");
    if (!token_.empty()) request.set_header("Authorization", token_);
    request.response_handler = [&](const httplib::Response& response) {
      answer.status = response.status;
      return true;
    };
    request.content_receiver = [&](const char* bytes, std::size_t size, auto /*offset*/, auto /*total_size*/) {
      return answer.text.append(bytes, size).size() <= max_response_bytes;
    };
    httplib::ClientImpl& client = *clients_[endpoint_index_];
    client.set_read_timeout(response_timeout_);
    const httplib::Error error = client.send(request).error();
    if (answer.status == 0) answer.text = httplib::to_string(error);
    return answer;
  }

  Answer send_grpc_request(const std::string& path, const Json& content) try {
    if (!grpc_connection_) grpc_connection_ = connect_grpc(endpoints_[endpoint_index_].address, tls_);
    const auto [status, body] = post_over_grpc(*grpc_connection_, path, content, token_, response_timeout_);
    return {status, body.dump(-1, ' ', false, Json::error_handler_t::replace)};
  } catch (const std::runtime_error& error) {
    return {0, error.what()};
  }

  const AgentConfig config_;
  std::string claim_key_;
  std::string record_key_;
  std::string base_key_;
  Base base_;
  std::string uncompressed_record_;  ///< The stored one, if version 0.6.0 or earlier has written it.
  TlsFiles tls_;
  std::vector<EtcdEndpoint> endpoints_;
  bool needs_grpc_ = false;
  std::unique_ptr<GrpcConnection> grpc_connection_;  ///< To the present endpoint.
  std::string token_;
  Duration min_timeout_;
  Duration response_timeout_;
  std::vector<std::unique_ptr<httplib::ClientImpl>> clients_;
  std::size_t endpoint_index_ = 0;
};

}  // namespace

std::unique_ptr<MetadataStore> connect_etcd(const AgentConfig& config, const std::string& run_id,
                                            const std::vector<std::string>& urls, const TlsFiles& tls) {
  return std::make_unique<EtcdClient>(config, run_id, urls, tls);
}

}  // namespace reprise::cluster
