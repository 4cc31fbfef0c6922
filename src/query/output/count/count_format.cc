#include "query/output/count/count_format.h"

#include <fmt/compile.h>

#include <array>
#include <nlohmann/json.hpp>

#include "formats/vcf/number_text.h"

namespace fidelis {
namespace {

/// Percent-encodes, as in VCF, what would read as a separator or as the empty list.
void append_carrier(std::string_view name, std::string& text) {
  for (const char character : name) {
    if (character == ',' || character == '%' || name == ".") {
      text += fmt::format("%{:02X}", static_cast<int>(character));
    } else {
      text += character;
    }
  }
}

}  // namespace

std::string format_count_header(bool lists_carriers, bool has_groups) {
  return fmt::format(
      "#CHROM\tPOS\tREF\tALT\tAC\tAN\tAF\tN_HET\tN_HOM\tN_HEMI\tN_NONCARRIER\tN_MISSING\t"
      "N_UNLISTED\tEND{}\tN_DERIVED\tN_ASSUMED{}\n",
      lists_carriers ? "\tCARRIERS" : "", has_groups ? "\tGROUP" : "");
}

void append_count_row(const AlleleCount& count, bool lists_carriers, std::string& text) {
  fmt::memory_buffer row;
  const fmt::appender output(row);
  fmt::format_to(output, FMT_COMPILE("{}\t{}\t{}\t{}\t{}\t{}\t"), count.contig,
                 count.allele.position + 1, count.allele.reference, count.allele.alternate,
                 count.tally.copy_count, count.called_allele_count);
  if (const std::optional<double> frequency = count.compute_frequency()) {
    // The text of `view`, which rounds to a Float first, and rounds ties up.
    std::array<uint8_t, kMaxNumberTextBytes> digits{};
    const uint8_t* const end = write_rounded_float(digits.data(), static_cast<float>(*frequency));
    row.append(view_as_text({digits.data(), end}));
  } else {
    row.push_back('.');
  }
  fmt::format_to(output, FMT_COMPILE("\t{}\t{}\t{}\t{}\t{}\t{}\t{}"),
                 count.tally.heterozygous_count, count.tally.homozygous_count,
                 count.tally.hemizygous_count, count.non_carrier_count, count.missing_count,
                 count.unlisted_count, count.allele.end);
  text.append(row.data(), row.size());
  char separator = '\t';
  for (const std::string_view carrier : count.carriers) {
    text += std::exchange(separator, ',');
    append_carrier(carrier, text);
  }
  if (lists_carriers && count.carriers.empty()) text += "\t.";
  row.clear();
  fmt::format_to(output, FMT_COMPILE("\t{}\t{}"), count.absent_samples.derived_count,
                 count.absent_samples.assumed_count);
  text.append(row.data(), row.size());
  if (!count.group.empty()) text.append(1, '\t').append(count.group);
  text += '\n';
}

std::string format_count_stats_json(const CountStats& stats) {
  const nlohmann::ordered_json object = {
      {"allele_count", stats.allele_count},
      {"total_bytes",
       stats.site_bytes + stats.count_bytes + stats.fallback_bytes + stats.boundary_bytes},
      {"site_bytes", stats.site_bytes},
      {"count_bytes", stats.count_bytes},
      {"fallback_bytes", stats.fallback_bytes},
      {"boundary_bytes", stats.boundary_bytes},
      {"chunk_site_count", stats.chunk_site_count},
      {"tile_request_count", stats.tile_request_count},
      {"fallback_tile_count", stats.fallback_tile_count},
      // A count that a withdrawal affects fails instead of returning CountStats.
      {"has_withdrawn_samples", false}};
  return object.dump(2) + "\n";
}

}  // namespace fidelis
