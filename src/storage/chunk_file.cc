#include "storage/chunk_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>

#include "base/byte_io.h"
#include "base/failpoint.h"
#include "base/random.h"
#include "base/text.h"
#include "model/format_version.h"
#include "model/sparse_slot.h"
#include "storage/directory_listing.h"

namespace fidelis {
namespace {

constexpr uint32_t kChunkFileMagic = 0x4b434446;  // "FDCK"
constexpr size_t kMaxDescriptorBytes = 1 << 20;

/// The last bytes of the file.
struct Footer {
  uint32_t magic;
  uint32_t format_version;
  uint32_t descriptor_size_bytes;
  /// CRC32C of all the trailer's other bytes.
  uint32_t checksum;
};

uint64_t get_trailer_page_count(uint64_t descriptor_size_bytes) {
  return (descriptor_size_bytes + sizeof(Footer) + kPageBytes - 1) / kPageBytes;
}

uint32_t compute_trailer_checksum(ByteSpan trailer) {
  return compute_crc32c(trailer.first(trailer.size() - sizeof(Footer::checksum)));
}

Result<Bytes> encode_trailer(const proto::ChunkDescriptor& descriptor) {
  const std::string serialized = descriptor.SerializeAsString();
  if (serialized.size() > kMaxDescriptorBytes) {
    return make_error(ErrorCode::kInvalidArgument, "descriptor too large: size_bytes={} limit={}",
                      serialized.size(), kMaxDescriptorBytes);
  }
  Bytes trailer(serialized.begin(), serialized.end());
  trailer.resize(get_trailer_page_count(serialized.size()) * kPageBytes - sizeof(Footer));
  append_fixed(trailer, Footer{kChunkFileMagic, kChunkFileFormat.version,
                               static_cast<uint32_t>(serialized.size()), 0});
  store_unaligned(&trailer[trailer.size() - sizeof(Footer::checksum)],
                  compute_trailer_checksum(trailer));
  return trailer;
}

/// Verifies `pages` and adds their payload, up to the chunk's `size_bytes`, to `digest`.
Status digest_pages(const ChunkKey& key, uint64_t first_page, ByteSpan pages, uint64_t size_bytes,
                    DigestBuilder& digest) {
  FIDELIS_TRY(verify_pages(key, first_page, pages));
  for (uint64_t index = 0; index < pages.size() / kPageBytes; ++index) {
    const uint64_t remaining_bytes = size_bytes - (first_page + index) * kPagePayloadBytes;
    digest.add_bytes(
        pages.subspan(index * kPageBytes, std::min<uint64_t>(kPagePayloadBytes, remaining_bytes)));
  }
  return {};
}

template <typename Integer>
Integer parse_leading_integer(std::string_view text, int base = 10) {
  Integer value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, base);
  return value;
}

}  // namespace

std::string format_chunk_file_name(const ChunkFileName& name) {
  return fmt::format("{:016x}-{}-{}-{}-{}-{}.chunk", name.key.attempt_id, name.key.stripe_index,
                     name.key.slot_index, name.key.is_secondary ? "secondary" : "primary",
                     name.key.version, name.generation);
}

std::optional<ChunkFileName> parse_chunk_file_name(const std::string& text) {
  const std::vector<std::string_view> parts = split_text(text, '-');
  if (parts.size() != 6) return std::nullopt;
  const ChunkFileName name{
      {parse_leading_integer<uint64_t>(parts[0], 16), parse_leading_integer<uint32_t>(parts[1]),
       parse_leading_integer<uint32_t>(parts[2]), parts[3] == "secondary",
       parse_leading_integer<uint32_t>(parts[4])},
      parse_leading_integer<uint64_t>(parts[5])};
  if (format_chunk_file_name(name) != text) return std::nullopt;
  return name;
}

std::optional<ChunkKey> parse_partial_file_name(std::filesystem::path name) {
  if (name.extension() != ChunkFileWriter::kExtension) return std::nullopt;
  const auto parsed_name = parse_chunk_file_name(name.replace_extension(".chunk"));
  return parsed_name ? std::optional(parsed_name->key) : std::nullopt;
}

const proto::Chunk& get_described_chunk(const proto::ChunkDescriptor& descriptor) {
  return get_chunk(descriptor.stripe(), descriptor.chunk_id().slot_index(),
                   descriptor.chunk_id().is_secondary());
}

uint64_t count_preferred_pages(const proto::ChunkDescriptor& descriptor) {
  const proto::Chunk& chunk = get_described_chunk(descriptor);
  const auto& slots = descriptor.stripe().slots();
  const uint32_t slot_index = descriptor.chunk_id().slot_index();
  const bool is_sparse = std::cmp_greater_equal(slot_index, slots.size());
  const bool prefers_all_pages =
      is_sparse || slots[static_cast<int>(slot_index)].kind() == proto::SLOT_KIND_SITE;
  return get_page_count(prefers_all_pages ? chunk.size_bytes() : chunk.index_size_bytes());
}

ChunkFileWriter::ChunkFileWriter(Disk& disk, std::filesystem::path path, File file,
                                 const ChunkKey& key, DiskFlow flow)
    : disk_(disk),
      path_(std::move(path)),
      file_(std::move(file)),
      key_(key),
      flow_(std::move(flow)) {}

Result<std::unique_ptr<ChunkFileWriter>> ChunkFileWriter::create_writer(
    Disk& disk, const std::filesystem::path& directory, const ChunkKey& key, DiskFlow flow) {
  std::filesystem::path path = directory / format_chunk_file_name({key, generate_random_id()});
  path.replace_extension(kExtension);
  File file = FIDELIS_TRY(open_direct_file(path, O_RDWR | O_CREAT | O_EXCL));
  return std::unique_ptr<ChunkFileWriter>(
      new ChunkFileWriter(disk, std::move(path), std::move(file), key, std::move(flow)));
}

ChunkFileWriter::~ChunkFileWriter() { static_cast<void>(remove_file(path_)); }

Status ChunkFileWriter::append_pages(ByteSpan pages) {
  if ((page_count_ + pages.size() / kPageBytes) * kPagePayloadBytes > kMaxChunkBytes) {
    return make_error(ErrorCode::kInvalidArgument, "chunk too large: {} limit_bytes={}",
                      format_chunk_key(key_), kMaxChunkBytes);
  }
  FIDELIS_TRY(digest_pages(key_, page_count_, pages, kMaxChunkBytes, digest_));
  FIDELIS_TRY(disk_.write_pages(file_, page_count_, pages, flow_));
  page_count_ += pages.size() / kPageBytes;
  return {};
}

Status ChunkFileWriter::finish_file(ByteSpan last_pages, const proto::ChunkDescriptor& descriptor,
                                    ReadBack read_back) {
  const proto::Chunk& record = get_described_chunk(descriptor);
  const uint64_t page_count = page_count_ + last_pages.size() / kPageBytes;
  if (page_count != fidelis::get_page_count(record.size_bytes())) {
    return make_error(ErrorCode::kCorruption, "size mismatch: {} page_count={} size_bytes={}",
                      format_chunk_key(key_), page_count, record.size_bytes());
  }
  FIDELIS_TRY(digest_pages(key_, page_count_, last_pages, record.size_bytes(), digest_));
  if (const Digest expected = Digest::parse_bytes(record.digest());
      digest_.get_digest() != expected) {
    return make_error(ErrorCode::kCorruption, "digest mismatch: {} expected={} actual={}",
                      format_chunk_key(key_), expected.format_hex(),
                      digest_.get_digest().format_hex());
  }
  Bytes tail(last_pages.begin(), last_pages.end());
  append_bytes(tail, FIDELIS_TRY(encode_trailer(descriptor)));
  FIDELIS_TRY(disk_.write_pages(file_, page_count_, tail, flow_));
  hit_failpoint(flow_.traffic_class == proto::TRAFFIC_CLASS_INGEST ? "write_before_file_sync"
                                                                   : "build_before_file_sync");
  FIDELIS_TRY(file_.sync_to_disk());
  const Status status = verify_file(ByteSpan(tail).last(kPageBytes), descriptor, read_back);
  if (status) return file_.close_file();
  return make_error(ErrorCode::kIoError, "the disk does not return the written chunk {}: {}",
                    format_chunk_key(key_), status.get_error().message);
}

Status ChunkFileWriter::verify_file(ByteSpan last_page, const proto::ChunkDescriptor& descriptor,
                                    ReadBack read_back) {
  const uint64_t page_index = FIDELIS_TRY(file_.get_size()) / kPageBytes - 1;
  // Bypasses the scheduler, where this page would wait for a write of every other upload.
  Buffer page = Buffer::allocate(kPageBytes, kPageBytes);
  FIDELIS_TRY(file_.read_at(page_index * kPageBytes, page.get_span()));
  if (!std::ranges::equal(page.get_span(), last_page)) {
    return make_error(ErrorCode::kCorruption, "page_index={} differs", page_index);
  }
  if (read_back == ReadBack::kWholeFile &&
      FIDELIS_TRY(compute_chunk_file_digest(disk_, file_, descriptor, {})) !=
          digest_.get_digest()) {
    return make_error(ErrorCode::kCorruption, "digest mismatch");
  }
  return {};
}

Result<proto::ChunkDescriptor> read_chunk_descriptor(Disk& disk, const File& file,
                                                     const ChunkKey& key) {
  const uint64_t size_bytes = FIDELIS_TRY(file.get_size());
  const auto describe_damage = [&](std::string_view damage) {
    return make_error(ErrorCode::kCorruption, "{}: {} file_size_bytes={}", damage,
                      format_chunk_key(key), size_bytes);
  };
  const uint64_t page_count = size_bytes / kPageBytes;
  if (page_count == 0 || size_bytes % kPageBytes != 0) return describe_damage("truncated file");

  Buffer trailer = FIDELIS_TRY(disk.read_pages(file, {page_count - 1, 1}, {}));
  const auto footer = load_unaligned<Footer>(trailer.end() - sizeof(Footer));
  const uint64_t trailer_page_count = get_trailer_page_count(footer.descriptor_size_bytes);
  if (footer.magic != kChunkFileMagic || footer.descriptor_size_bytes > kMaxDescriptorBytes ||
      trailer_page_count > page_count) {
    return describe_damage("invalid footer");
  }
  const uint64_t data_page_count = page_count - trailer_page_count;
  if (trailer_page_count > 1) {
    trailer = FIDELIS_TRY(disk.read_pages(file, {data_page_count, trailer_page_count}, {}));
  }
  if (compute_trailer_checksum(trailer.get_span()) != footer.checksum) {
    return describe_damage("trailer checksum mismatch");
  }
  FIDELIS_TRY(check_format_version(kChunkFileFormat, footer.format_version));

  proto::ChunkDescriptor descriptor;
  if (!descriptor.ParseFromArray(trailer.data(), static_cast<int>(footer.descriptor_size_bytes)) ||
      make_chunk_key(descriptor.chunk_id()) != key ||
      !validate_stored_chunk(descriptor.stripe(), key.slot_index, key.is_secondary) ||
      get_page_count(get_described_chunk(descriptor).size_bytes()) != data_page_count) {
    return describe_damage("the trailer describes another chunk");
  }
  return descriptor;
}

Result<Digest> compute_chunk_file_digest(Disk& disk, const File& file,
                                         const proto::ChunkDescriptor& descriptor,
                                         const std::stop_token& stop_token) {
  const ChunkKey key = make_chunk_key(descriptor.chunk_id());
  const uint64_t size_bytes = get_described_chunk(descriptor).size_bytes();
  const DiskFlow flow;
  DigestBuilder digest;
  for (uint64_t first_page = 0; first_page < get_page_count(size_bytes);) {
    if (stop_token.stop_requested())
      return make_error(ErrorCode::kCancelled, "verification cancelled");
    const uint64_t page_count =
        std::min(get_page_count(size_bytes) - first_page,
                 disk.get_scheduler().get_request_page_count(flow.traffic_class));
    const Buffer pages = FIDELIS_TRY(disk.read_pages(file, {first_page, page_count}, flow));
    FIDELIS_TRY(digest_pages(key, first_page, pages.get_span(), size_bytes, digest));
    first_page += page_count;
  }
  return digest.get_digest();
}

}  // namespace fidelis
