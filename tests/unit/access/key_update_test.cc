#include <boost/asio/io_context.hpp>

#include "proto/stripe.pb.h"
#include "rpc/channel.h"
#include "tests/unit/access/credential_fixture.h"

namespace fidelis {
namespace {

using boost::asio::ip::tcp;
using KeyUpdateTest = CredentialFixture;

struct CountingListener : Channel::Listener {
  Status handle_handshake(const PeerIdentity&) override { return {}; }
  void handle_input() override {}
  void handle_frame(Frame frame) override { received_bytes += frame.attachment.size(); }
  void handle_close(const Error&) override { is_closed = true; }

  static void count_message(int is_sent, int, int content_type, const void* message, size_t, SSL*,
                            void* listener) {
    if (is_sent == 0 && content_type == SSL3_RT_HANDSHAKE &&
        *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE) {
      ++static_cast<CountingListener*>(listener)->key_update_count;
    }
  }

  size_t received_bytes = 0;
  int key_update_count = 0;
  bool is_closed = false;
};

TEST_F(KeyUpdateTest, EachDirectionChangesItsKeyAfter64MiB) {
  constexpr size_t kTotalBytes = 70 << 20;
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
  tcp::socket client_socket(context);
  client_socket.connect(acceptor.local_endpoint());
  const Buffer payload = Buffer::copy_from(Bytes(1 << 20));
  const auto start_side = [&](tcp::socket socket, Channel::Side side) {
    auto listener = std::make_shared<CountingListener>();
    SslPointer connection =
        TlsContext::create_context(server_files_).take_value()->create_connection();
    SSL_set_msg_callback(connection.get(), CountingListener::count_message);
    SSL_set_msg_callback_arg(connection.get(), listener.get());
    const auto channel = std::make_shared<Channel>(std::move(socket), std::move(connection));
    channel->start_channel(side, listener);
    for (size_t offset = 0; offset < kTotalBytes; offset += payload.size()) {
      channel->send_frame(encode_response_frame(1, proto::Empty(), {payload}).take_value());
    }
    return listener;
  };
  for (const auto& listener : {start_side(std::move(client_socket), Channel::Side::kClient),
                               start_side(acceptor.accept(), Channel::Side::kServer)}) {
    while (listener->received_bytes < kTotalBytes && !listener->is_closed) context.run_one();
    EXPECT_EQ(listener->received_bytes, kTotalBytes);
    EXPECT_EQ(listener->key_update_count, 1);
  }
}

}  // namespace
}  // namespace fidelis
