#include "cli/deployment/inventory.h"

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <iterator>
#include <map>
#include <regex>
#include <set>
#include <sstream>

#include "base/label_spelling.h"
#include "base/rack_label.h"
#include "base/text.h"
#include "formats/tables/table_reader.h"

namespace fidelis {
namespace {

constexpr uint32_t kFirstNodePortOffset = 10;
const ColumnNames kNameColumn = {"name", "host", "hostname", "machine"};
const ColumnNames kAddressColumn = {"address", "ip", "ipaddress"};
const ColumnNames kRackColumn = {"rack", "rackid", "rackname"};

Result<proto::MachineLayout*> find_or_add_machine(const std::string& name, const std::string& host,
                                                  proto::Deployment& deployment) {
  static const std::regex kNamePattern(R"([A-Za-z0-9][\w.-]{0,62})");
  static const std::regex kHostPattern(R"([A-Za-z0-9][\w.-]*|[0-9A-Fa-f]*(:[0-9A-Fa-f]*){2,7})");
  if (!std::regex_match(name, kNamePattern)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name=\"{}\" must be up to 63 letters, digits, '.', '_' or '-'", name);
  }
  if (!std::regex_match(host, kHostPattern)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address=\"{}\" must be a host name or an IP address, without a port", host);
  }
  for (auto& machine : *deployment.mutable_machines()) {
    if (machine.name() == name && machine.host() == host) return &machine;
    if (machine.name() == name || machine.host() == host) {
      return make_error(ErrorCode::kInvalidArgument,
                        "name={} address={} conflicts with the machine name={} address={}", name,
                        host, machine.name(), machine.host());
    }
  }
  proto::MachineLayout* machine = deployment.add_machines();
  machine->set_name(name);
  machine->set_host(host);
  return machine;
}

Result<proto::MachineLayout*> merge_host(const std::vector<std::string>& words,
                                         const InventoryOptions& options,
                                         proto::Deployment& deployment) {
  if (words.size() < 3) {
    return make_error(ErrorCode::kInvalidArgument, "expected NAME ADDRESS DIRECTORY...");
  }
  proto::MachineLayout& machine = *FIDELIS_TRY(find_or_add_machine(words[0], words[1], deployment));
  for (const std::string& word : std::span(words).subspan(2)) {
    if (!word.starts_with('/')) {
      return make_error(ErrorCode::kInvalidArgument, "directory=\"{}\" must be absolute", word);
    }
    if (word.find_first_of(",;") != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "directory=\"{}\" contains a comma or semicolon; separate directories as "
                        "the other columns are, or by spaces",
                        word);
    }
    const std::string directory =
        (std::filesystem::path(word) / "").lexically_normal().parent_path();
    if (std::ranges::count(machine.nodes(), directory, &proto::NodeLayout::data_directory) != 0) {
      continue;
    }
    const uint32_t port = options.base_port + kFirstNodePortOffset + 2 * machine.nodes_size();
    proto::NodeLayout& node = add_node_layout(deployment, machine);
    node.set_data_directory(directory);
    node.set_port(port);
    node.set_metrics_port(port + 1);
  }
  return &machine;
}

/// A cell may hold several words, and # starts a comment. Returns false after a comment.
bool append_words(std::string_view cell, std::vector<std::string>& words) {
  const size_t comment_offset = cell.find('#');
  std::istringstream input{std::string(cell.substr(0, comment_offset))};
  words.insert(words.end(), std::istream_iterator<std::string>(input), {});
  return comment_offset == std::string_view::npos;
}

bool is_directory_column(const std::string& name) {
  static const std::regex kDirectoryPattern(
      "(data)?(dir|directory|directories|dirs|disks?|paths?)[0-9]*");
  return std::regex_match(name, kDirectoryPattern);
}

/// What spreadsheets, R and pandas write for an empty cell.
bool is_missing_rack(std::string_view rack) {
  static const std::set<std::string> kMissingValues = {
      "", "-", "--", "?", "na", "n/a", "<na>", "nan", "none", "null", "unknown", "tbd"};
  return rack.starts_with('#') || kMissingValues.contains(normalize_label(rack));
}

/// The servers cannot parse a configuration file in another encoding.
Status check_encoding(const std::string& value) {
  namespace utf = boost::locale::utf;
  for (auto next = value.begin(); next != value.end();) {
    if (utf::is_valid_codepoint(utf::utf_traits<char>::decode(next, value.end()))) continue;
    return make_error(ErrorCode::kInvalidArgument, "{:?} is not UTF-8; save the file as UTF-8 text",
                      value);
  }
  return {};
}

/// An ignored column might be a failure domain, such as "room", or a misspelled "rack".
Status check_column_names(const TableHeader& header) {
  for (const std::string& name : header.get_names()) {
    const auto has_name = [&](const ColumnNames* column) {
      return std::ranges::count(*column, name) != 0;
    };
    if (name.empty() || is_directory_column(name) ||
        std::ranges::any_of(std::array{&kNameColumn, &kAddressColumn, &kRackColumn}, has_name)) {
      continue;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "the header has the unknown column \"{}\"; expected name, address, rack and "
                      "directory",
                      name);
  }
  return {};
}

class InventoryParser final : public TableParser {
 public:
  InventoryParser(const InventoryOptions& options, proto::Deployment& deployment)
      : options_(options), deployment_(deployment) {}

  bool is_header(const TableHeader& header) const override {
    return header.has_column(kNameColumn) && header.has_column(kAddressColumn) &&
           (!header.is_comment() || check_column_names(header));
  }
  bool is_header_of(const TableRow& /*row*/, bool /*has_header_form*/) const override {
    return true;
  }
  bool is_data(const TableRow& row) const override {
    return std::ranges::any_of(row.cells,
                               [](const std::string& cell) { return cell.starts_with('/'); });
  }
  // Every row is data, and # always starts a comment.
  bool is_row(const TableRow& /*row*/) const override { return false; }
  bool allows_trailing_separators(const TableRow& /*row*/) const override { return true; }
  bool allows_extra_cells(const TableRow& /*row*/, char /*separator*/) const override {
    return true;
  }

  Status parse_row(const TableRow& row) override {
    std::vector<std::string> words;
    if (row.header.is_present()) {
      words.emplace_back(FIDELIS_TRY(row.find_cell(kNameColumn, 0)));
      words.emplace_back(FIDELIS_TRY(row.find_cell(kAddressColumn, 1)));
    }
    const std::vector<std::string>& names = row.header.get_names();
    for (size_t index = 0; index < row.cells.size(); ++index) {
      const std::string& cell = row.cells[index];
      if (index >= names.size() || is_directory_column(names[index]) ||
          (names[index].empty() && cell.starts_with('/'))) {
        if (!append_words(cell, words)) break;
      } else if (cell.starts_with('/')) {
        return make_error(ErrorCode::kInvalidArgument,
                          "column {} holds the path \"{}\", but its header is not \"directory\"",
                          index + 1, cell);
      }
    }
    for (const std::string& word : words) FIDELIS_TRY(check_encoding(word));
    FIDELIS_TRY(check_column_names(row.header));
    return assign_rack(row, *FIDELIS_TRY(merge_host(words, options_, deployment_)));
  }

  /// The hosts that the file omits keep their labels.
  Status check_omitted_machines() const {
    for (const proto::MachineLayout& machine : deployment_.machines()) {
      if (const Status status = check_rack_spelling(machine.rack()); !status) {
        return status.get_error().add_context(
            fmt::format("name={} is not in the inventory, and keeps its rack", machine.name()));
      }
    }
    return {};
  }

 private:
  Status check_rack_spelling(const std::string& rack) const {
    const auto spelling = rack_spellings_.find(normalize_rack_label(rack));
    if (spelling == rack_spellings_.end() || spelling->second == rack) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "rack={:?} and rack={:?} differ only in case or spaces, accents, separators, "
                      "leading zeros or .0; spell them alike, or rename one",
                      spelling->second, rack);
  }

  /// A missing or respelled label would count as a further rack, and overstate the margins.
  Status assign_rack(const TableRow& row, proto::MachineLayout& machine) {
    if (!row.header.has_column(kRackColumn)) {
      const auto has_rack = [](const auto& other) { return !other.rack().empty(); };
      if (has_rack(machine) || std::ranges::none_of(deployment_.machines(), has_rack)) return {};
      return make_error(ErrorCode::kInvalidArgument,
                        "name={} has no rack, but other hosts have one; add the column \"rack\"",
                        machine.name());
    }
    const std::string_view cell = FIDELIS_TRY(row.find_cell(kRackColumn, 0));
    const std::string rack(trim_whitespace(cell.substr(0, cell.find("# "))));
    FIDELIS_TRY(check_encoding(rack));
    if (is_missing_rack(rack)) {
      return make_error(ErrorCode::kInvalidArgument, "name={} has no rack", machine.name());
    }
    if (rack.find('#') != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "rack=\"{}\" contains #; remove it, or start a comment with \"# \"", rack);
    }
    FIDELIS_TRY(check_rack_label(rack));
    const std::string& listed_rack = racks_by_machine_.emplace(machine.name(), rack).first->second;
    if (listed_rack != rack) {
      return make_error(ErrorCode::kInvalidArgument, "name={} is in rack=\"{}\" and rack=\"{}\"",
                        machine.name(), listed_rack, rack);
    }
    FIDELIS_TRY(check_rack_spelling(rack));
    rack_spellings_.emplace(normalize_rack_label(rack), rack);
    machine.set_rack(rack);
    return {};
  }

  const InventoryOptions& options_;
  proto::Deployment& deployment_;
  std::map<std::string, std::string> racks_by_machine_;
  /// The labels of the file, by normalize_rack_label().
  std::map<std::string, std::string> rack_spellings_;
};

/// Returns the first machine of each rack, then the second of each, and so on. Within a rack, those
/// with a coordinator come first.
std::vector<proto::MachineLayout*> interleave_racks(proto::Deployment& deployment) {
  std::map<std::string, int> machine_counts;
  std::multimap<int, proto::MachineLayout*> machines_by_rank;
  for (const bool has_coordinator : {true, false}) {
    for (proto::MachineLayout& machine : *deployment.mutable_machines()) {
      if (machine.has_coordinator() != has_coordinator) continue;
      machines_by_rank.emplace(machine_counts[machine.rack()]++, &machine);
    }
  }
  std::vector<proto::MachineLayout*> machines;
  machines.reserve(machines_by_rank.size());
  for (const auto& [rank, machine] : machines_by_rank) machines.push_back(machine);
  return machines;
}

void add_coordinator(const InventoryOptions& options, proto::MachineLayout& machine) {
  proto::CoordinatorLayout& coordinator = *machine.mutable_coordinator();
  coordinator.set_data_directory(std::filesystem::path(options.state_directory) / machine.name());
  coordinator.set_port(options.base_port);
  coordinator.set_metrics_port(options.base_port + 1);
  coordinator.set_supervisor_port(options.base_port + 2);
  coordinator.set_etcd_client_port(options.base_port + 3);
  coordinator.set_etcd_peer_port(options.base_port + 4);
}

}  // namespace

Status merge_inventory(const std::filesystem::path& inventory_file, const InventoryOptions& options,
                       proto::Deployment& deployment) {
  if (!check_encoding(options.state_directory)) {
    return make_error(ErrorCode::kInvalidArgument, "--state-directory={:?} is not UTF-8",
                      options.state_directory);
  }
  const bool is_new = deployment.machines().empty();
  InventoryParser parser(options, deployment);
  FIDELIS_TRY(read_table(inventory_file, parser));
  FIDELIS_TRY(parser.check_omitted_machines());
  FIDELIS_TRY(check_machine_count(deployment.machines_size()));
  if (is_new) {
    // The first 7 machines are the initial voters.
    proto::Deployment listed = deployment;
    deployment.clear_machines();
    for (const auto* machine : interleave_racks(listed)) *deployment.add_machines() = *machine;
  }
  std::vector<proto::MachineLayout*> machines = interleave_racks(deployment);
  machines.resize(std::min(options.coordinator_count, deployment.machines_size()));
  for (proto::MachineLayout* machine : machines) {
    if (!machine->has_coordinator()) add_coordinator(options, *machine);
  }
  return {};
}

}  // namespace fidelis
