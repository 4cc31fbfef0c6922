#pragma once

#include "base/mutex.h"
#include "coordinator/operations/grant_keys.h"
#include "executor/chunk_transfer.h"
#include "node/storage_node.h"
#include "rpc/certificate_authority.h"
#include "rpc/grant_signature.h"
#include "rpc/listed_keys.h"
#include "tests/unit/storage/test_support.h"

namespace fidelis {

/// Nodes in this process, with a stub coordinator that answers heartbeats, and lists the users and
/// one stripe.
class NodeFixture : public testing::Test {
 protected:
  NodeFixture() {
    coordinator_ =
        RpcServer::create_server({"127.0.0.1:0", get_tls_files(Role::kServer)}).take_value();
    coordinator_->add_async_method<proto::HeartbeatRequest>(
        Access::kServerOnly,
        [](const auto&, const auto& call) { call->send_response(proto::HeartbeatResponse()); });
    access_list_.set_digest("users");
    *access_list_.mutable_grant_keys() = rotate_grant_keys({});
    for (const Role role : {Role::kReader, Role::kIngester, Role::kAdmin}) {
      *access_list_.mutable_list()->add_keys() =
          make_listed_key(read_certificate(get_tls_files(role).certificate_file).take_value());
    }
    coordinator_->add_async_method<proto::GetAccessListRequest>(
        Access::kServerOnly, [this](const auto&, const auto& call) {
          const MutexLock lock(catalog_mutex_);
          call->send_response(access_list_);
        });
    coordinator_->add_async_method<proto::GetStripesRequest>(Access::kAnyRole,
                                                             [this](const auto&, const auto& call) {
                                                               const MutexLock lock(catalog_mutex_);
                                                               call->send_response(catalog_);
                                                             });
    coordinator_->start_serving();
  }

  TlsFiles get_tls_files(Role role) {
    const std::string name(get_role_name(role));
    const std::filesystem::path path = directory_.get_path() / name;
    const TlsFiles files{path / "ca.crt", path / "peer.crt", path / "peer.key"};
    if (!exists(path)) authority_.issue_certificate({name, role}, files).take_value();
    return files;
  }

  RpcClient& get_client(Role role = Role::kServer) {
    auto& client = clients_[role];
    if (!client) client = RpcClient::create_client({get_tls_files(role)}).take_value();
    return *client;
  }

  /// Starts the nodes with ids 1 to `node_count`.
  void start_nodes(uint32_t node_count) {
    for (uint32_t node_id = 1; node_id <= node_count; ++node_id) {
      const NodeConfig config{
          .session = {.coordinator_addresses = {format_address(coordinator_->get_port())},
                      .tls = get_tls_files(Role::kServer)},
          .cluster_id = "test",
          .node_id = node_id,
          .listen_address = "127.0.0.1:0",
          .data_directory = get_data_directory(node_id)};
      nodes_.push_back(StorageNode::start_node(config).take_value());
      proto::NodeEndpoint& endpoint = *endpoints_.Add();
      endpoint.set_node_id(node_id);
      endpoint.set_machine(std::to_string(node_id));
      endpoint.set_is_live(true);
      endpoint.set_address(format_address(nodes_.back()->get_port()));
      get_client()
          .call_method<proto::Empty>(endpoint.address(), proto::RefreshAccessRequest())
          .take_value();
    }
  }

  static std::string format_address(uint16_t port) { return fmt::format("127.0.0.1:{}", port); }
  std::string get_address(uint32_t node_id) const {
    return *find_node_address(endpoints_, node_id);
  }
  std::filesystem::path get_data_directory(uint32_t node_id) const {
    return directory_.get_path() / fmt::format("node-{}", node_id);
  }

  /// Writes a chunk to a node and records the location in `stripe`. An ingester writes a primary.
  Status place_chunk(TestStripe& stripe, uint32_t slot_index, bool is_secondary, uint32_t node_id,
                     Role role = Role::kIngester) {
    if (is_secondary) role = Role::kServer;
    get_mutable_chunk(stripe.record, slot_index, is_secondary).set_node_id(node_id);
    return write_chunk(get_client(role), get_address(node_id), stripe.record, slot_index,
                       is_secondary, ByteSource(Buffer::copy_from(stripe.payloads[slot_index])),
                       make_write_options(stripe.record, role));
  }

  TransferOptions make_write_options(const proto::Stripe& placed_stripe,
                                     Role role = Role::kIngester) {
    proto::Grant grant;
    *grant.mutable_placed_stripe() = placed_stripe;
    return {.traffic_class = proto::TRAFFIC_CLASS_INGEST,
            .access = {.grant = sign_grant(grant, role)}};
  }

  /// Slot i goes to the node with id i + 1.
  void place_primaries(TestStripe& stripe) {
    for (uint32_t slot = 0; slot < get_slot_count(stripe.record); ++slot) {
      place_chunk(stripe, slot, false, slot + 1).take_value();
    }
  }

  /// Returns once every node has applied the change.
  void change_access_list(const std::function<void(proto::GetAccessListResponse&)>& change) {
    MutexLock lock(catalog_mutex_);
    change(access_list_);
    access_list_.mutable_digest()->push_back('+');
    lock.unlock();
    for (const proto::NodeEndpoint& node : endpoints_) {
      get_client()
          .call_method<proto::Empty>(node.address(), proto::RefreshAccessRequest())
          .take_value();
    }
  }

  /// Returns an unsigned grant of the slots of `slot_mask`.
  static proto::Grant make_grant(const proto::Stripe& stripe, uint32_t slot_mask) {
    proto::Grant grant;
    grant.set_attempt_id(stripe.attempt_id());
    grant.add_stripe_indexes(stripe.stripe_index());
    grant.add_slot_masks(slot_mask);
    return grant;
  }

  std::shared_ptr<const std::string> sign_grant(proto::Grant grant, Role role = Role::kReader) {
    const auto certificate = read_certificate(get_tls_files(role).certificate_file).take_value();
    const MutexLock lock(catalog_mutex_);
    return std::make_shared<std::string>(GrantSigner(access_list_.grant_keys().keys(1))
                                             .sign_grant(grant, certificate.key_fingerprint));
  }

  void publish_stripe(const proto::Stripe& stripe) {
    const MutexLock lock(catalog_mutex_);
    catalog_.Clear();
    *catalog_.add_stripes() = stripe;
    *catalog_.mutable_nodes() = endpoints_;
  }

  std::filesystem::path get_primary_path(const TestStripe& stripe, uint32_t slot_index) const {
    return get_data_directory(get_chunk(stripe.record, slot_index, false).node_id()) /
           format_chunk_file_name({make_chunk_key(stripe.record, slot_index, false), 1});
  }

  void corrupt_primary(const TestStripe& stripe, uint32_t slot_index) const {
    flip_file_bit(get_primary_path(stripe, slot_index), 10);
  }

  proto::GetInventoryResponse get_inventory(uint32_t node_id) {
    return get_client()
        .call_method<proto::GetInventoryResponse>(get_address(node_id),
                                                  proto::GetInventoryRequest())
        .take_value();
  }

  ScratchDirectory directory_;
  CertificateAuthority authority_ =
      CertificateAuthority::open_directory(directory_.get_path() / "authority").take_value();
  Mutex catalog_mutex_;
  proto::GetStripesResponse catalog_ FIDELIS_GUARDED_BY(catalog_mutex_);
  proto::GetAccessListResponse access_list_ FIDELIS_GUARDED_BY(catalog_mutex_);
  std::unique_ptr<RpcServer> coordinator_;
  std::vector<std::unique_ptr<StorageNode>> nodes_;
  NodeEndpoints endpoints_;
  std::map<Role, std::unique_ptr<RpcClient>> clients_;
};

}  // namespace fidelis
