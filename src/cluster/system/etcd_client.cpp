// In the JSON gateway, keys and values are base64, 64-bit integers are strings, and default values are omitted.
#include <fmt/format.h>
#include <httplib.h>

#include "cluster/system/etcd.hpp"
#include "encoding/serialization.hpp"

namespace reprise::cluster {
namespace {

using Json = nlohmann::json;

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
        urls_(urls) {
    const auto timeout = std::chrono::duration_cast<std::chrono::microseconds>(config.failure_timeout / 4);
    for (const std::string& url : urls) {
      auto& client = *clients_.emplace_back(std::make_unique<httplib::Client>(url, tls.certificate, tls.key));
      if (!client.is_valid()) throw StoreError(fmt::format("cannot use {} with certificate {}", url, tls.certificate));
      if (!tls.authority.empty()) client.set_ca_cert_path(tls.authority);
      client.set_keep_alive(true);
      client.set_tcp_nodelay(true);
      client.set_connection_timeout(timeout);
      client.set_read_timeout(timeout);
      client.set_write_timeout(timeout);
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
                                         {{"request_range", {{"key", record_key_}}}}});
    const Json responses = post("kv/txn", {{"success", operations}}).at("responses");
    const std::string stored_claim = get_range_value(responses.at(1));
    const std::size_t epoch_size = format_epoch(0).size();
    return {{std::stoull(stored_claim.substr(0, epoch_size)), stored_claim.substr(epoch_size)},
            get_range_value(responses.at(2))};
  }

  bool commit_record(const Contents& expected, const std::string& record) override {
    Json comparisons = expected.record.empty()
                           ? create_absence_comparison(record_key_)
                           : create_comparison(record_key_, "EQUAL", encode_base64(expected.record));
    comparisons.push_back(create_comparison(claim_key_, "EQUAL", encode_claim(expected.claim)).at(0));
    return post("kv/txn",
                {{"compare", comparisons}, {"success", Json::array({create_put(record_key_, encode_base64(record))})}})
        .value("succeeded", false);
  }

  std::vector<MemberInfo> list_members() override {
    std::vector<MemberInfo> members;
    const Json response = post("cluster/member/list", Json::object());
    for (const Json& member : response.at("members")) {
      NodeId node = 0;
      const std::string url = member.at("peerURLs").at(0);
      while (node < config_.nodes.size() && get_etcd_url(config_, node, Service::store_peer) != url) ++node;
      members.push_back({std::stoull(member.at("ID").get<std::string>()), node, member.value("name", ""),
                         member.value("isLearner", false)});
    }
    return members;
  }

  void add_learner(NodeId node) override {
    post("cluster/member/add",
         {{"peerURLs", Json::array({get_etcd_url(config_, node, Service::store_peer)})}, {"isLearner", true}});
  }

  bool promote_member(std::uint64_t id) override {
    try {
      post("cluster/member/promote", {{"ID", std::to_string(id)}});
      return true;
    } catch (const StoreError& error) {
      if (std::string_view(error.what()).find("in sync with leader") == std::string_view::npos) throw;
      return false;
    }
  }

  void remove_member(std::uint64_t id) override { post("cluster/member/remove", {{"ID", std::to_string(id)}}); }

 private:
  /// After a failure, the next request goes to the next endpoint.
  Json post(const std::string& path, const Json& request) {
    if (clients_.empty()) throw StoreError("no etcd member is running");
    const auto response = clients_[endpoint_index_]->Post("/v3/" + path, request.dump(), "application/json");
    if (response && response->status == 200) {
      Json body = Json::parse(response->body, nullptr, false);
      if (body.contains("header")) return body;
    }
    const std::string& url = urls_[endpoint_index_];
    endpoint_index_ = (endpoint_index_ + 1) % clients_.size();
    throw StoreError(fmt::format("{}/v3/{}: {}", url, path,
                                 response ? response->body.substr(0, 300) : httplib::to_string(response.error())));
  }

  const AgentConfig& config_;
  std::string claim_key_;
  std::string record_key_;
  std::vector<std::string> urls_;
  std::vector<std::unique_ptr<httplib::Client>> clients_;
  std::size_t endpoint_index_ = 0;
};

}  // namespace

std::unique_ptr<MetadataStore> connect_etcd(const AgentConfig& config, const std::string& run_id,
                                            const std::vector<std::string>& urls, const TlsFiles& tls) {
  return std::make_unique<EtcdClient>(config, run_id, urls, tls);
}

}  // namespace reprise::cluster
