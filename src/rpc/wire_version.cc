#include "rpc/wire_version.h"

#include <string>

#include "rpc/frame.h"

namespace fidelis {
namespace {

/// Returns the ALPN protocol list, in which each name follows its length.
ByteSpan get_protocol_list() {
  static const auto* const list = [] {
    const std::string name = fmt::format("fidelis/{}", FrameHeader::kVersion);
    // Never destroyed, because I/O threads may handshake while the process exits.
    return new std::string(static_cast<char>(name.size()) + name);
  }();
  return view_as_bytes(*list);
}

int select_protocol(SSL*, const unsigned char** selected, unsigned char* selected_size,
                    const unsigned char* offered, unsigned offered_size, void*) {
  const ByteSpan list = get_protocol_list();
  const int result =
      SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size, list.data(),
                            static_cast<unsigned>(list.size()), offered, offered_size);
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

}  // namespace

void configure_wire_version(SSL_CTX& context) {
  const ByteSpan list = get_protocol_list();
  SSL_CTX_set_alpn_protos(&context, list.data(), static_cast<unsigned>(list.size()));
  SSL_CTX_set_alpn_select_cb(&context, select_protocol, nullptr);
}

Status check_server_wire_version(const SSL& connection) {
  const unsigned char* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(&connection, &protocol, &protocol_size);
  if (protocol_size != 0) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the server is another release of Fidelis, without wire_version={}; install "
                    "the same release on all servers and clients",
                    FrameHeader::kVersion);
}

Status check_client_wire_version(uint8_t wire_version) {
  if (wire_version == FrameHeader::kVersion) return {};
  return make_error(ErrorCode::kUnsupported,
                    "the client is another release of Fidelis: wire_version={} expected={}; "
                    "install the same release on all servers and clients",
                    wire_version, FrameHeader::kVersion);
}

}  // namespace fidelis
