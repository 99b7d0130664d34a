#pragma once

#include <memory>

#include "cluster/host.hpp"
#include "cluster/process_config.hpp"

namespace reprise::cluster {

std::string get_etcd_url(const AgentConfig& config, NodeId node, Service service);

/// A client of the JSON gateway at `urls`. Its keys are under a prefix that contains `run_id`. The process must ignore
/// SIGPIPE.
std::unique_ptr<MetadataStore> connect_etcd(const AgentConfig& config, const std::string& run_id,
                                            const std::vector<std::string>& urls, const TlsFiles& tls);

/// The one on PATH, or else the one beside this program, as in a conda environment that is not activated.
std::optional<std::string> find_etcd_executable();

/// Starts that etcd, which accepts only clients and peers with a certificate of `tls.authority`.
std::unique_ptr<MetadataStoreProcess> start_etcd(const AgentConfig& config, const MetadataStoreMember& member,
                                                 const std::vector<MetadataStoreMember>& members, const TlsFiles& tls);

Path get_tls_directory(const Path& node_directory);
/// Removes the data of a killed member, and the certificates with their private key.
void remove_etcd_files(const Path& node_directory);

}  // namespace reprise::cluster
