// Encodes a VCF or BCF file into tiles in memory, checks both layouts against it, and prints size
// and single-core speed by field and layout.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "bench/codec/input_cells.h"
#include "bench/codec/sparse_costs.h"
#include "bench/codec/thread_time.h"
#include "codec/chunk/chunk_index.h"
#include "codec/simd/dispatch.h"

namespace fidelis::bench {
namespace {

using codec::ChunkField;
using codec::ChunkHeader;
using codec::ChunkIndex;

struct Options {
  std::string path;
  uint32_t samples_per_tile = 256;
  uint32_t tiles_per_sparse_chunk = 17;
  std::vector<std::string> position_fields;
  double min_seconds = 0.2;
  std::string repeated;
  bool is_avx2_only = false;
  bool is_bcf_input = false;
};

struct Chunk {
  Buffer bytes;
  std::shared_ptr<const TileReader> reader;
};

struct Tile {
  uint32_t first_sample;
  uint32_t sample_count;
  EncodedTile encoded;
  ChunkSummary position_major;
  /// Indexed by Layout.
  std::array<Chunk, 2> chunks;
};

std::vector<uint32_t> list_indexes(uint32_t first, uint32_t count) {
  std::vector<uint32_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), first);
  return indexes;
}

class CodecBenchmark {
 public:
  CodecBenchmark(const Options& options, InputCells input)
      : options_(options),
        input_(std::move(input)),
        cell_count_(double{1} * input_.site_count * input_.sample_count) {
    for (FieldSpec& field : input_.schema.fields) {
      field.is_position_major = options.position_fields.empty() ||
                                std::ranges::count(options.position_fields, field.name) != 0;
    }
    for (uint32_t first = 0; first < input_.sample_count; first += options.samples_per_tile) {
      tiles_.push_back({first, std::min(options.samples_per_tile, input_.sample_count - first)});
    }
  }

  Status run_benchmark(uint64_t bcf_size_bytes) {
    fmt::print("{}: {} sites x {} samples, {} tiles\n", options_.path, input_.site_count,
               input_.sample_count, tiles_.size());
    const double encode_rate =
        FIDELIS_TRY(measure_rate("encode", cell_count_, [&] { return encode_tiles(); }));
    const double transpose_rate =
        FIDELIS_TRY(measure_rate("transpose", cell_count_, [&] { return transpose_tiles(); }));
    fmt::print("M cells/s, verification included: encode {:.1f}, transpose {:.1f}\n\n", encode_rate,
               transpose_rate);
    fmt::print("{:8}{:>30}{:>42}\n", "", "bytes per cell", "decoded M cells/s");
    fmt::print("{:8}{:>15}{:>15}{:>14}{:>14}{:>14}\n", "field", "sample-major", "position-major",
               "region", "one sample", "all samples");
    std::vector<FieldId> field_ids;
    const ChunkIndex index =
        FIDELIS_TRY(ChunkIndex::load_index(ByteSource(tiles_[0].chunks[0].bytes)));
    for (const ChunkField& field : index.get_header().fields) field_ids.push_back(field.id);
    std::ranges::sort(field_ids);
    for (const FieldId field_id : field_ids)
      FIDELIS_TRY(print_fields(input_.schema.fields[field_id].name, {field_id}));
    FIDELIS_TRY(print_fields("all", field_ids));
    FIDELIS_TRY(print_alternate_counts());
    print_totals(bcf_size_bytes);
    std::vector<ByteSource> tiles;
    for (const Tile& tile : tiles_) tiles.push_back(tile.encoded.sample_major_chunk);
    return print_sparse_costs(input_.schema, tiles, options_.tiles_per_sparse_chunk);
  }

 private:
  /// Returns millions of cells per CPU second in the fastest of repeated calls.
  template <typename Function>
  Result<double> measure_rate(std::string_view name, double cell_count, Function function) const {
    double best_seconds = std::numeric_limits<double>::max();
    const double end_time =
        get_thread_seconds() +
        (options_.repeated.empty() || options_.repeated == name ? options_.min_seconds : 0);
    do {
      const double start_time = get_thread_seconds();
      FIDELIS_TRY(function());
      best_seconds = std::min(best_seconds, get_thread_seconds() - start_time);
    } while (get_thread_seconds() < end_time);
    return cell_count / best_seconds / 1e6;
  }

  Status encode_tiles() {
    for (Tile& tile : tiles_) {
      const auto slice_tile = [&](const CellBlock& cells) {
        return slice_samples(cells, tile.first_sample, tile.sample_count);
      };
      const TileEncoder encoder =
          FIDELIS_TRY(TileEncoder::create_encoder(input_.schema, slice_tile(input_.blocks[0])));
      std::vector<ByteSource> segments;
      for (const CellBlock& cells : input_.blocks)
        segments.emplace_back(FIDELIS_TRY(encoder.encode_segment(slice_tile(cells))));
      tile.encoded = FIDELIS_TRY(encoder.build_tile(std::move(segments)));
      tile.chunks[0] = FIDELIS_TRY(open_chunk(
          FIDELIS_TRY(tile.encoded.sample_major_chunk.load_all()), tile.encoded.sample_major));
    }
    return {};
  }

  Status transpose_tiles() {
    for (Tile& tile : tiles_) {
      const EncodedChunk chunk =
          FIDELIS_TRY(transpose_chunk(ByteSource(tile.chunks[0].bytes), tile.encoded.cell_digest));
      tile.position_major = chunk.summary;
      tile.chunks[1] = FIDELIS_TRY(open_chunk(FIDELIS_TRY(chunk.bytes.load_all()), chunk.summary));
    }
    return {};
  }

  static Result<Chunk> open_chunk(const Buffer& bytes, const ChunkSummary& summary) {
    if (compute_digest(bytes.get_span()) != summary.digest) {
      return make_error(ErrorCode::kInternal, "chunk differs from its summary: size_bytes={}",
                        bytes.size());
    }
    return Chunk{bytes,
                 FIDELIS_TRY(TileReader::open_index(bytes.get_slice(0, summary.index_size_bytes)))};
  }

  /// Includes the fields' site columns, but not the header, the sizes and the checksums.
  Result<double> measure_field_size(Layout layout, std::span<const FieldId> field_ids) const {
    uint64_t size_bytes = 0;
    for (const Tile& tile : tiles_) {
      const ChunkIndex index = FIDELIS_TRY(
          ChunkIndex::load_index(ByteSource(tile.chunks[static_cast<size_t>(layout)].bytes)));
      const ChunkHeader& header = index.get_header();
      const ChunkFragments fragments(tile.chunks[static_cast<size_t>(layout)].bytes);
      for (size_t field = 0; field < header.fields.size(); ++field) {
        if (std::ranges::count(field_ids, header.fields[field].id) == 0) continue;
        for (uint32_t block = 0; block < header.get_block_count(); ++block) {
          size_bytes +=
              FIDELIS_TRY(index.open_stream(field, block, 0, fragments)).get_end_position() / 8;
          for (uint32_t group = 0; header.is_sample_major() && group < header.get_group_count();
               ++group) {
            size_bytes += FIDELIS_TRY(index.open_stream(header.get_cell_extent(group, field), block,
                                                        header.get_cell_stream(field), fragments))
                              .get_end_position() /
                          8;
          }
        }
      }
    }
    return static_cast<double>(size_bytes) / cell_count_;
  }

  Status check_cells(const CellBlock& cells, uint32_t first_site, uint32_t first_sample) const {
    for (const FieldColumn& column : cells.columns) {
      for (uint32_t site = 0; site < cells.site_count; ++site) {
        const CellBlock& block = input_.blocks[(first_site + site) / kSegmentSiteCount];
        const uint32_t block_site = (first_site + site) % kSegmentSiteCount;
        const auto expected =
            std::ranges::find(block.columns, column.field_id, &FieldColumn::field_id);
        const FieldShape shape =
            expected == block.columns.end() ? FieldShape() : expected->shapes[block_site];
        const size_t cell_size = shape.get_cell_size();
        if (shape == column.shapes[site] &&
            (cell_size == 0 ||
             std::memcmp(column.rows[site], expected->rows[block_site] + first_sample * cell_size,
                         cell_size * cells.sample_count) == 0)) {
          continue;
        }
        return make_error(ErrorCode::kInternal, "wrong cells: field_id={} site={}", column.field_id,
                          first_site + site);
      }
    }
    return {};
  }

  /// Decodes the first tile unit by unit. As in a scan, the output is reused and so stays in cache.
  Result<double> measure_decoding(const std::string& name, Layout layout, uint32_t sample_count,
                                  std::span<const FieldId> field_ids) const {
    const Chunk& chunk = tiles_[0].chunks[static_cast<size_t>(layout)];
    const ChunkFragments fragments(chunk.bytes);
    const std::vector<uint32_t> sites = list_indexes(0, input_.site_count);
    const std::vector<uint32_t> samples =
        list_indexes((tiles_[0].sample_count - sample_count) / 2, sample_count);
    const uint32_t step = chunk.reader->get_aligned_site_count();
    std::vector<std::pair<TileSelection, CellBlock>> steps;
    size_t max_size_bytes = 0;
    for (uint32_t site = 0; site < input_.site_count; site += step) {
      const TileSelection selection{
          std::span(sites).subspan(site, std::min(step, input_.site_count - site)), samples,
          field_ids};
      steps.emplace_back(selection, FIDELIS_TRY(chunk.reader->decode_block(selection, fragments)));
      FIDELIS_TRY(check_cells(steps.back().second, site, samples[0]));
      max_size_bytes = std::max(max_size_bytes, steps.back().second.storage.size());
    }
    const Buffer storage = Buffer::allocate(max_size_bytes);
    for (auto& [selection, output] : steps) {
      for (FieldColumn& column : output.columns) {
        for (uint8_t*& row : column.rows) row = storage.data() + (row - output.storage.data());
      }
      output.storage = storage;
    }
    return measure_rate(name, double{1} * input_.site_count * sample_count, [&]() -> Status {
      for (const auto& [selection, output] : steps)
        FIDELIS_TRY(chunk.reader->decode_cells(selection, fragments, output, 0, 0));
      return {};
    });
  }

  Status print_fields(const std::string& label, const std::vector<FieldId>& field_ids) const {
    const bool is_position_major = std::ranges::all_of(
        field_ids, [&](FieldId id) { return input_.schema.fields[id].is_position_major; });
    const uint32_t sample_count = tiles_[0].sample_count;
    const double region_rate =
        is_position_major ? FIDELIS_TRY(measure_decoding(label + "/region", Layout::kPositionMajor,
                                                         sample_count, field_ids))
                          : 0;
    const double sample_rate =
        FIDELIS_TRY(measure_decoding(label + "/sample", Layout::kSampleMajor, 1, field_ids));
    const double all_samples_rate = FIDELIS_TRY(
        measure_decoding(label + "/samples", Layout::kSampleMajor, sample_count, field_ids));
    const double sample_major_size =
        FIDELIS_TRY(measure_field_size(Layout::kSampleMajor, field_ids));
    const double position_major_size =
        FIDELIS_TRY(measure_field_size(Layout::kPositionMajor, field_ids));
    fmt::print("{:8}{:15.5f}{:15.5f}{:14.1f}{:14.1f}{:14.1f}\n", label, sample_major_size,
               position_major_size, region_rate, sample_rate, all_samples_rate);
    return {};
  }

  /// Decodes GT of the first tile's position-major chunk to one byte per cell.
  Status print_alternate_counts() const {
    const auto field = std::ranges::find(input_.schema.fields, "GT", &FieldSpec::name);
    if (field == input_.schema.fields.end() || !field->is_position_major) return {};
    const auto field_id = static_cast<FieldId>(field - input_.schema.fields.begin());
    const Chunk& chunk = tiles_[0].chunks[static_cast<size_t>(Layout::kPositionMajor)];
    const ChunkFragments fragments(chunk.bytes);
    const std::vector<uint32_t> sites = list_indexes(0, input_.site_count);
    const std::vector<uint32_t> samples = list_indexes(0, tiles_[0].sample_count);
    const size_t step = chunk.reader->get_aligned_site_count();
    const Buffer output = Buffer::allocate(step * samples.size());
    const double rate = FIDELIS_TRY(measure_rate(
        "counts/region", double{1} * input_.site_count * tiles_[0].sample_count, [&]() -> Status {
          for (size_t site = 0; site < sites.size(); site += step) {
            FIDELIS_TRY(chunk.reader->decode_alternate_counts(
                {std::span(sites).subspan(site, std::min(step, sites.size() - site)),
                 samples,
                 {&field_id, 1}},
                fragments, reinterpret_cast<int8_t*>(output.data()), samples.size()));
          }
          return {};
        }));
    fmt::print("{:38}{:14.1f}\n", "counts", rate);
    return {};
  }

  void print_totals(uint64_t bcf_size_bytes) const {
    constexpr double kParityFactor = 20.0 / 17;
    ChunkSummary sample_major;
    ChunkSummary position_major;
    for (const Tile& tile : tiles_) {
      sample_major.size_bytes += tile.encoded.sample_major.size_bytes;
      sample_major.index_size_bytes += tile.encoded.sample_major.index_size_bytes;
      position_major.size_bytes += tile.position_major.size_bytes;
      position_major.index_size_bytes += tile.position_major.index_size_bytes;
    }
    const auto per_cell = [&](uint64_t size_bytes) {
      return static_cast<double>(size_bytes) / cell_count_;
    };
    fmt::print("{:8}{:15.5f}{:15.5f}\n", "chunks", per_cell(sample_major.size_bytes),
               per_cell(position_major.size_bytes));
    fmt::print("{:8}{:15.5f}{:15.5f}\n\n", "indexes", per_cell(sample_major.index_size_bytes),
               per_cell(position_major.index_size_bytes));
    const double sites = per_cell(input_.site_chunk_size_bytes);
    const double stored = (per_cell(sample_major.size_bytes) + sites) * kParityFactor +
                          per_cell(position_major.size_bytes) + sites;
    fmt::print(
        "bytes per cell: site chunk {:.5f}, stored with RS(17,3) {:.5f}, BCF {:.5f}; stored / BCF "
        "{:.3f}\n",
        sites, stored, per_cell(bcf_size_bytes), stored / per_cell(bcf_size_bytes));
  }

  const Options& options_;
  InputCells input_;
  double cell_count_;
  std::vector<Tile> tiles_;
};

Status run_benchmark(const Options& options) {
  if (options.is_avx2_only) codec::limit_simd_level(codec::SimdLevel::kAvx2);
  const uint64_t bcf_size_bytes = options.is_bcf_input
                                      ? std::filesystem::file_size(options.path)
                                      : FIDELIS_TRY(measure_bcf_size(options.path));
  return CodecBenchmark(options, FIDELIS_TRY(read_input_cells(options.path)))
      .run_benchmark(bcf_size_bytes);
}

}  // namespace
}  // namespace fidelis::bench

int main(int argument_count, char** arguments) {
  fidelis::bench::Options options;
  CLI::App application(
      "Prints the tile codec's size and single-core speed for a file that fits in memory");
  application.add_option("FILE", options.path, "VCF or BCF")->required()->check(CLI::ExistingFile);
  application.add_option("--samples-per-tile", options.samples_per_tile)
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  application.add_option("--tiles-per-sparse-chunk", options.tiles_per_sparse_chunk)
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  application
      .add_option("--position-fields", options.position_fields,
                  "Fields of the position-major layout; default all")
      ->delimiter(',');
  application
      .add_option("--min-seconds", options.min_seconds,
                  "CPU time for the repeats of each measurement")
      ->capture_default_str();
  application.add_option(
      "--repeat-only", options.repeated,
      "For profiling: encode, transpose, or a row and /region, /sample or /samples");
  application.add_flag("--avx2", options.is_avx2_only, "Do not use AVX-512");
  application.add_flag("--bcf-input", options.is_bcf_input,
                       "FILE is a bgzipped BCF: use its size instead of converting it");
  CLI11_PARSE(application, argument_count, arguments);
  const fidelis::Status status = fidelis::bench::run_benchmark(options);
  if (!status.is_ok()) fmt::print(stderr, "fidelis-codec: {}\n", status.get_error().message);
  return status.is_ok() ? 0 : 1;
}
