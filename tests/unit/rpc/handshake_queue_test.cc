#include "rpc/handshake_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/post.hpp>
#include <string>
#include <thread>
#include <vector>

namespace fidelis {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using ::testing::ElementsAre;

class HandshakeQueueTest : public ::testing::Test {
 protected:
  /// Connects from 127.0.0.`host_number`, and returns the server's socket.
  tcp::socket connect_client(int host_number) {
    const auto address = asio::ip::make_address("127.0.0." + std::to_string(host_number));
    clients_.emplace_back(context_, tcp::endpoint(address, 0)).connect(acceptor_.local_endpoint());
    return acceptor_.accept();
  }

  asio::io_context context_;
  tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  std::vector<tcp::socket> clients_;
  std::vector<int> started_hosts_;
  HandshakeQueue queue_{
      context_, [this](HandshakeQueue&, tcp::socket socket) {
        started_hosts_.push_back(socket.remote_endpoint().address().to_v4().to_bytes().back());
      }};
};

TEST_F(HandshakeQueueTest, AddressesTakeTurnsAndOtherWorkWaitsForOneHandshake) {
  for (const int host_number : {1, 1, 1, 2}) queue_.submit_socket(connect_client(host_number));
  asio::post(context_, [this] { EXPECT_THAT(started_hosts_, ElementsAre(1)); });
  context_.run();
  EXPECT_THAT(started_hosts_, ElementsAre(1, 2, 1, 1));
}

TEST_F(HandshakeQueueTest, BegunHandshakesGoFirstAndARequestWaitsForOneStep) {
  queue_.submit_socket(connect_client(3));
  for (const int number : {1, 2})
    queue_.submit_step([=, this] { started_hosts_.push_back(number); });
  const std::function<void(int)> run_stage = [&](int remaining_count) {
    EXPECT_THAT(started_hosts_, ElementsAre(1));
    if (remaining_count > 0) asio::post(context_, std::bind_front(run_stage, remaining_count - 1));
  };
  asio::post(context_, std::bind_front(run_stage, 2));
  context_.run();
  EXPECT_THAT(started_hosts_, ElementsAre(1, 2, 3));
}

TEST_F(HandshakeQueueTest, ClosedConnectionGetsNoHandshake) {
  tcp::socket socket = connect_client(1);
  clients_.back().close();
  socket.wait(tcp::socket::wait_read);
  queue_.submit_socket(std::move(socket));
  queue_.submit_socket(connect_client(2));
  context_.run();
  EXPECT_THAT(started_hosts_, ElementsAre(2));
}

TEST_F(HandshakeQueueTest, WaitingConnectionGetsAKeepalive) {
  for (const int host_number : {1, 1}) queue_.submit_socket(connect_client(host_number));
  std::this_thread::sleep_for(20ms);
  context_.run();
  uint8_t byte = 1;
  boost::system::error_code error;
  EXPECT_EQ(clients_[0].read_some(asio::buffer(&byte, 1), error), 0U);
  EXPECT_EQ(clients_[1].read_some(asio::buffer(&byte, 1), error), 1U);
  EXPECT_EQ(byte, kHandshakeKeepaliveByte);
}

}  // namespace
}  // namespace fidelis
