#include "etcd/etcd_wal.h"

#include <fstream>
#include <optional>
#include <set>

#include "base/byte_io.h"
#include "base/digest.h"
#include "base/files.h"
#include "proto/membership.pb.h"

namespace fidelis {
namespace {

enum WalRecordType : uint8_t { kMetadata = 1, kEntry = 2, kChecksum = 4, kSnapshot = 5 };

constexpr uint64_t kMaxRecordBytes = 64 << 20;

/// A frame's first word holds the size in its low 56 bits and the padding in the next 3. The
/// preallocated tail of a file is zero.
std::optional<proto::WalRecord> read_record(std::istream& input) {
  uint64_t header = 0;
  input.read(reinterpret_cast<char*>(&header), sizeof(header));
  const uint64_t size_bytes = header & ((uint64_t{1} << 56) - 1);
  if (!input || size_bytes == 0 || size_bytes > kMaxRecordBytes) return std::nullopt;
  std::string bytes(size_bytes + ((header >> 56) & 7), '\0');
  proto::WalRecord record;
  if (!input.read(bytes.data(), static_cast<std::streamsize>(bytes.size())) ||
      !record.ParseFromArray(bytes.data(), static_cast<int>(size_bytes))) {
    return std::nullopt;
  }
  return record;
}

void append_record(Bytes& content, uint32_t& checksum, WalRecordType type,
                   const std::string& data) {
  checksum = compute_crc32c(view_as_bytes(data), checksum);
  proto::WalRecord record;
  record.set_type(type);
  record.set_checksum(checksum);
  record.set_data(data);
  const std::string bytes = record.SerializeAsString();
  const uint64_t padding_bytes = (8 - bytes.size() % 8) % 8;
  append_fixed(content, bytes.size() | (padding_bytes == 0 ? 0 : (0x80 | padding_bytes) << 56));
  append_bytes(content, view_as_bytes(bytes + std::string(padding_bytes, '\0')));
}

void apply_record(const proto::WalRecord& record, WalSummary& summary) {
  proto::WalMetadata metadata;
  proto::WalEntry entry;
  proto::WalSnapshot snapshot;
  if (record.type() == kMetadata && metadata.ParseFromString(record.data())) {
    summary.member_id = metadata.member_id();
    summary.cluster_id = metadata.cluster_id();
  } else if (record.type() == kEntry && entry.ParseFromString(record.data())) {
    // An entry with a lower index truncates the log, so the last record counts, not the greatest.
    summary.last_term = entry.term();
    summary.last_index = entry.index();
  } else if (record.type() == kSnapshot && snapshot.ParseFromString(record.data()) &&
             snapshot.index() > summary.last_index) {
    summary.last_term = snapshot.term();
    summary.last_index = snapshot.index();
  }
}

}  // namespace

WalSummary read_wal_summary(const std::filesystem::path& etcd_directory) {
  std::error_code error;
  std::set<std::filesystem::path> wal_paths;
  for (const auto& file :
       std::filesystem::directory_iterator(etcd_directory / "member/wal", error)) {
    if (file.path().extension() == ".wal") wal_paths.insert(file.path());
  }
  WalSummary summary;
  uint32_t checksum = 0;
  for (const auto& wal_path : wal_paths) {
    std::ifstream input(wal_path, std::ios::binary);
    while (const auto record = read_record(input)) {
      checksum = record->type() == kChecksum
                     ? record->checksum()
                     : compute_crc32c(view_as_bytes(record->data()), checksum);
      if (checksum != record->checksum()) return summary;
      apply_record(*record, summary);
    }
  }
  return summary;
}

Status create_empty_wal(const std::filesystem::path& etcd_directory, uint64_t cluster_id,
                        uint64_t member_id) {
  proto::WalMetadata metadata;
  metadata.set_cluster_id(cluster_id);
  metadata.set_member_id(member_id);
  Bytes content;
  uint32_t checksum = 0;
  append_record(content, checksum, kChecksum, "");
  append_record(content, checksum, kMetadata, metadata.SerializeAsString());
  append_record(content, checksum, kSnapshot, "");
  const auto directory = etcd_directory / "member/wal";
  FIDELIS_TRY(fidelis::create_directories(directory));
  return write_file_atomically(directory / fmt::format("{0:016x}-{0:016x}.wal", 0),
                               view_as_text(content));
}

}  // namespace fidelis
