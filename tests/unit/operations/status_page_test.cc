#include "coordinator/operations/status_page.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace fidelis {
namespace {

using testing::HasSubstr;
using testing::Not;

proto::ClusterStatus make_status(const std::string& machine_name, uint64_t request_count) {
  proto::ClusterStatus status;
  proto::MachineStatus& machine = *status.add_machines();
  machine.set_name(machine_name);
  proto::NodeStatus& node = *machine.add_nodes();
  node.set_scan_request_count(request_count);
  node.set_scan_bytes_sent(request_count * 1'000'000);
  node.set_scan_request_seconds(static_cast<double>(request_count) * 0.004);
  return status;
}

TEST(StatusPage, NamesAndErrorsStayText) {
  const std::string markup = "<b>\"x\" & y</b>";
  const auto matcher = AllOf(Not(HasSubstr("<b>")), HasSubstr("&#60;b&#62;&#34;x&#34; &#38; y"));
  EXPECT_THAT(StatusPage().render_page(make_status(markup, 0), {}), matcher);
  EXPECT_THAT(StatusPage().render_page(Error{ErrorCode::kUnavailable, markup}, {}), matcher);
}

TEST(StatusPage, RatesAreDifferencesAndIgnoreARestartedNode) {
  StatusPage page;
  const TimePoint start = Clock::now();
  EXPECT_THAT(page.render_page(make_status("a", 100), {}, start), HasSubstr("next reload"));
  EXPECT_THAT(page.render_page(make_status("a", 150), {}, start + 10s),
              AllOf(HasSubstr(">5 read requests"), HasSubstr(">4.0 ms<")));
  EXPECT_THAT(page.render_page(make_status("a", 1), {}, start + 20s),
              HasSubstr(">0 read requests"));
}

}  // namespace
}  // namespace fidelis
