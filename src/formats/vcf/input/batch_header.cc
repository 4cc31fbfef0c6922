#include "formats/vcf/input/batch_header.h"

#include <htslib/kstring.h>
#include <strings.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "codec/cell_block.h"
#include "formats/vcf/input/c_locale_scope.h"
#include "formats/vcf/input/parsed_header.h"
#include "formats/vcf/input/reserved_keys.h"
#include "model/annotation_assembly.h"
#include "model/assembly_lengths.h"
#include "model/contig_name.h"

namespace fidelis {
namespace {

constexpr std::array<std::string_view, 4> kKindNames = {"FILTER", "INFO", "FORMAT", "contig"};
static_assert(BCF_HL_FLT == 0 && BCF_HL_INFO == 1 && BCF_HL_FMT == 2 && BCF_HL_CTG == 3);

/// Returns the dictionary index of `name`, or -1 unless it is declared as `line_type`.
int find_index(const bcf_hdr_t* header, int line_type, const std::string& name) {
  if (line_type == BCF_HL_CTG) return bcf_hdr_id2int(header, BCF_DT_CTG, name.c_str());
  // Unlike bcf_hdr_idinfo_exists(), this is valid between an added line and bcf_hdr_sync().
  if (bcf_hdr_get_hrec(header, line_type, "ID", name.c_str(), nullptr) == nullptr) return -1;
  return bcf_hdr_id2int(header, BCF_DT_ID, name.c_str());
}

std::string get_attribute(bcf_hrec_t& record, const char* key, const char* default_value = "") {
  const int index = bcf_hrec_find_key(&record, key);
  return index < 0 ? default_value : record.vals[index];
}

/// `record` is part of a header, so its last attribute is IDX, and stays so.
void set_attribute(bcf_hrec_t& record, const std::string& key, const std::string& value) {
  int index = bcf_hrec_find_key(&record, key.c_str());
  if (index < 0) {
    FIDELIS_CHECK(bcf_hrec_add_key(&record, key.c_str(), key.size()) == 0);
    index = record.nkeys - 2;
    std::swap(record.keys[index], record.keys[index + 1]);
    std::swap(record.vals[index], record.vals[index + 1]);
  }
  FIDELIS_CHECK(bcf_hrec_set_val(&record, index, value.c_str(), value.size(), 0) == 0);
}

/// htslib reads an absent or unknown Type as String.
HeaderKey describe_key(bcf_hrec_t& record) {
  constexpr std::array<std::string_view, 4> kOtherTypes = {"Integer", "Float", "Flag", "Character"};
  HeaderKey key{get_attribute(record, "ID"), get_attribute(record, "Type"),
                get_attribute(record, "Number", ".")};
  if (std::ranges::find(kOtherTypes, key.type) == kOtherTypes.end()) key.type = "String";
  return key;
}

uint64_t get_contig_length(const bcf_hdr_t* header, const std::string& name) {
  return header->id[BCF_DT_CTG][find_index(header, BCF_HL_CTG, name)].val->info[0];
}

/// Returns the assembly in which a contig has its length, or "".
std::string identify_assembly(const bcf_hdr_t& header) {
  for (const bcf_idpair_t& contig : std::span(header.id[BCF_DT_CTG], header.n[BCF_DT_CTG])) {
    if (contig.key == nullptr) continue;
    const std::string_view name =
        find_length_assembly(normalize_contig_name(contig.key), contig.val->info[0]);
    if (!name.empty()) return std::string(name);
  }
  return "";
}

/// Without the IDX attribute.
std::string format_line(const bcf_hrec_t& record) {
  kstring_t buffer = KS_INITIALIZE;
  FIDELIS_CHECK(bcf_hrec_format(&record, &buffer) == 0);
  std::string line(buffer.s, buffer.l);
  ks_free(&buffer);
  return line;
}

/// Of a repeated attribute, htslib registers the last value and looks up the first.
Status check_unique_attributes(const bcf_hrec_t& record) {
  for (const char* name : {"ID", "IDX", "Number", "Type"}) {
    const auto has_name = [&](const char* key) { return strcasecmp(key, name) == 0; };
    if (std::ranges::count_if(std::span(record.keys, record.nkeys), has_name) <= 1) continue;
    return make_error(ErrorCode::kInvalidArgument, "a ##{} line has the attribute {} twice",
                      record.key, name);
  }
  // htslib reads IDX in any letter case, but removes it from a formatted line only in upper case.
  for (const char* key : std::span(record.keys, record.nkeys)) {
    if (strcasecmp(key, "IDX") != 0 || std::string_view(key) == "IDX") continue;
    return make_error(ErrorCode::kInvalidArgument, "a ##{} line has the attribute {}, expected IDX",
                      record.key, key);
  }
  return {};
}

}  // namespace

BatchHeader::BatchHeader() : header_(std::make_unique<ParsedHeader>()) {
  header_->pointer.reset(bcf_hdr_init("w"));
}

BatchHeader::BatchHeader(BatchHeader&& other) noexcept = default;
BatchHeader& BatchHeader::operator=(BatchHeader&& other) noexcept = default;
BatchHeader::~BatchHeader() = default;

Result<BatchHeader> BatchHeader::copy_header() const {
  BatchHeader copy;
  FIDELIS_TRY(copy.add_missing_lines(format_text()));
  copy.default_keys_ = default_keys_;
  copy.added_names_ = added_names_;
  return copy;
}

Result<DictionaryMap> BatchHeader::merge_lines(const std::string& meta_lines) {
  const ParsedHeader source = FIDELIS_TRY(ParsedHeader::parse_lines(meta_lines));
  FIDELIS_TRY(merge_header(source, /*keeps_numbers=*/false));
  FIDELIS_TRY(merge_assembly(source, meta_lines));
  return make_map(source);
}

Status BatchHeader::merge_assembly(const ParsedHeader& source, std::string_view meta_lines) {
  const std::string length_name = identify_assembly(*source.pointer);
  const std::set<std::string> stated_names = find_header_assemblies(meta_lines);
  if (length_name.empty() && stated_names.empty()) return {};
  const std::string& name = length_name.empty() ? *stated_names.begin() : length_name;
  if (!assembly_name_.empty() && name != assembly_name_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the header states the assembly {}, but an earlier file's states {}", name,
                      assembly_name_);
  }
  const bool is_first = std::exchange(assembly_name_, name).empty();
  // The merged header has only the first file's ##reference.
  if (!is_first || !length_name.empty() || !find_header_assemblies(format_text()).empty())
    return {};
  FIDELIS_TRY(header_->append_line("##reference=" + name, /*max_index=*/0));
  return synchronize_lists();
}

Status BatchHeader::add_missing_lines(const std::string& meta_lines) {
  return merge_header(FIDELIS_TRY(ParsedHeader::parse_lines(meta_lines)), /*keeps_numbers=*/true);
}

Status BatchHeader::merge_header(const ParsedHeader& source, bool keeps_numbers) {
  const CLocaleScope locale_scope;
  const std::string version = bcf_hdr_get_version(source.pointer.get());
  if (!has_merged_file_ || version > bcf_hdr_get_version(header_->pointer.get())) {
    bcf_hdr_set_version(header_->pointer.get(), version.c_str());
  }
  for (bcf_hrec_t* record : std::span(source.pointer->hrec, source.pointer->nhrec)) {
    const bool is_free_text = record->type == BCF_HL_GEN;
    if (is_free_text && (has_merged_file_ || std::string_view(record->key) == "fileformat")) {
      continue;
    }
    if (record->type <= BCF_HL_CTG) FIDELIS_TRY(check_unique_attributes(*record));
    FIDELIS_TRY(merge_record(source, *record, keeps_numbers));
  }
  has_merged_file_ = true;
  return synchronize_lists();
}

Result<DictionaryMap> BatchHeader::map_lines(const std::string& meta_lines) const {
  return make_map(FIDELIS_TRY(ParsedHeader::parse_lines(meta_lines)));
}

const HeaderKey* BatchHeader::find_key(NameKind kind, const std::string& name) const {
  const auto found = key_indexes_.find({kind, name});
  if (found == key_indexes_.end()) return nullptr;
  return &(kind == NameKind::kFormat ? format_keys_ : info_keys_)[found->second];
}

void BatchHeader::adopt_declarations(const BatchHeader& header) {
  for (HeaderContig& contig : contigs_) {
    const int index = find_index(header.header_->pointer.get(), BCF_HL_CTG, contig.name);
    contig.length = index < 0 ? 0 : header.contigs_[index].length;
  }
  for (const NameKind kind : {NameKind::kFormat, NameKind::kInfo}) {
    for (HeaderKey& key : kind == NameKind::kFormat ? format_keys_ : info_keys_) {
      if (const HeaderKey* declared = header.find_key(kind, key.name)) key = *declared;
    }
  }
}

Status BatchHeader::merge_record(const ParsedHeader& source, bcf_hrec_t& record,
                                 bool keeps_number) {
  bcf_hdr_t* header = header_->pointer.get();
  const std::string name = get_attribute(record, "ID");
  if (!has_merged_file_ || record.type > BCF_HL_CTG || find_index(header, record.type, name) < 0) {
    if (record.type == BCF_HL_CTG) FIDELIS_TRY(add_contig_spelling(name, &source));
    if (bcf_hdr_add_hrec(header, bcf_hrec_dup(&record)) >= 0) return {};
    return make_error(ErrorCode::kInvalidArgument, "invalid ##{} line: ID={}", record.key, name);
  }
  if (record.type == BCF_HL_FLT) return {};
  if (record.type == BCF_HL_CTG) {
    return merge_contig_length(name, get_contig_length(source.pointer.get(), name));
  }
  const HeaderKey key = describe_key(record);
  HeaderKey& earlier_key =
      (record.type == BCF_HL_FMT
           ? format_keys_
           : info_keys_)[key_indexes_.at({static_cast<NameKind>(record.type), name})];
  if (key.type != earlier_key.type) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}/{} has Type={}, but Type={} in an earlier file", record.key, name,
                      key.type, earlier_key.type);
  }
  if (!keeps_number && key.number != earlier_key.number && earlier_key.number != ".") {
    earlier_key.number = ".";
    set_attribute(*bcf_hdr_get_hrec(header, record.type, "ID", name.c_str(), nullptr), "Number",
                  ".");
  }
  return {};
}

Status BatchHeader::merge_contig_length(const std::string& name, uint64_t length) {
  const bcf_hdr_t* header = header_->pointer.get();
  uint64_t& earlier_length = contigs_[find_index(header, BCF_HL_CTG, name)].length;
  if (length == 0 || length == earlier_length) return {};
  if (earlier_length != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "contig {} has length={}, but length={} in an earlier file", name, length,
                      earlier_length);
  }
  earlier_length = length;
  set_attribute(*bcf_hdr_get_hrec(header, BCF_HL_CTG, "ID", name.c_str(), nullptr), "length",
                std::to_string(length));
  return {};
}

// `source`, if given, is a header that may declare both spellings as distinct contigs.
Status BatchHeader::add_contig_spelling(const std::string& name, const ParsedHeader* source) {
  const std::string& alias =
      contig_names_by_normal_form_.try_emplace(normalize_contig_name(name), name).first->second;
  if (alias == name) return {};
  if (source != nullptr && find_index(source->pointer.get(), BCF_HL_CTG, alias) >= 0) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "contig \"{}\" conflicts with \"{}\" of the same batch; rename one with "
                    "`bcftools annotate --rename-chrs`",
                    name, alias);
}

Status BatchHeader::synchronize_lists() {
  bcf_hdr_t* header = header_->pointer.get();
  FIDELIS_CHECK(bcf_hdr_sync(header) == 0);
  for (; listed_record_count_ < header->nhrec; ++listed_record_count_) {
    bcf_hrec_t& record = *header->hrec[listed_record_count_];
    if (record.type != BCF_HL_INFO && record.type != BCF_HL_FMT) continue;
    std::vector<HeaderKey>& keys = record.type == BCF_HL_FMT ? format_keys_ : info_keys_;
    keys.push_back(describe_key(record));
    key_indexes_.try_emplace({static_cast<NameKind>(record.type), keys.back().name},
                             keys.size() - 1);
  }
  for (auto index = static_cast<int>(contigs_.size()); index < header->n[BCF_DT_CTG]; ++index) {
    const std::string name = bcf_hdr_id2name(header, index);
    contigs_.push_back({name, get_contig_length(header, name)});
  }
  if (format_keys_.size() <= std::numeric_limits<FieldId>::max()) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} FORMAT keys exceed the limit of {}",
                    format_keys_.size(), std::numeric_limits<FieldId>::max());
}

void BatchHeader::set_default_keys(NameKind kind, std::span<const HeaderKey> keys) {
  for (const HeaderKey& key : keys) default_keys_[{kind, key.name}] = key;
}

bool BatchHeader::is_declared(NameKind kind, const std::string& name) const {
  return find_index(header_->pointer.get(), static_cast<int>(kind), name) >= 0;
}

Status BatchHeader::declare_name(NameKind kind, const std::string& name, bool needs_string,
                                 const BatchHeader* other_parts) {
  const std::string_view kind_name = kKindNames[static_cast<size_t>(kind)];
  std::string line = fmt::format("##{}=<ID={}", kind_name, name);
  if (kind == NameKind::kInfo || kind == NameKind::kFormat) {
    const auto found = default_keys_.find({kind, name});
    HeaderKey key{name, "String", "."};
    if (!needs_string) key = find_reserved_key(kind, name).value_or(key);
    if (found != default_keys_.end()) key = found->second;
    const HeaderKey* shared_key =
        other_parts == nullptr ? nullptr : other_parts->find_key(kind, name);
    if (shared_key != nullptr) key = *shared_key;
    line += fmt::format(",Number={},Type={}", key.number, key.type);
  }
  if (kind == NameKind::kContig) FIDELIS_TRY(add_contig_spelling(name, nullptr));
  line += kind == NameKind::kContig ? ">" : ",Description=\"Not declared in the input\">";
  // A comma would start another attribute, such as IDX. Quotes come from a spreadsheet.
  const bool is_appended = !name.empty() && name.find_first_of(",\"") == std::string::npos &&
                           header_->append_line(line, /*max_index=*/0).is_ok();
  FIDELIS_TRY(synchronize_lists());
  if (!is_appended || !is_declared(kind, name)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid {} name \"{:.60}\"", kind_name, name);
  }
  added_names_.push_back(fmt::format("{}/{}", kind_name, name));
  return {};
}

DictionaryMap BatchHeader::make_map(const ParsedHeader& source) const {
  const bcf_hdr_t* header = header_->pointer.get();
  const bcf_hdr_t* file_header = source.pointer.get();
  DictionaryMap map{.end_index = find_index(header, BCF_HL_INFO, "END"),
                    .sv_length_index = find_index(header, BCF_HL_INFO, "SVLEN"),
                    .sv_type_index = find_index(header, BCF_HL_INFO, "SVTYPE")};
  for (const int line_type : {BCF_HL_FLT, BCF_HL_INFO, BCF_HL_CTG}) {
    const int dictionary = line_type == BCF_HL_CTG ? BCF_DT_CTG : BCF_DT_ID;
    for (const bcf_idpair_t& entry :
         std::span(file_header->id[dictionary], file_header->n[dictionary])) {
      const bool is_declared =
          entry.key != nullptr && find_index(file_header, line_type, entry.key) >= 0;
      map.indexes[line_type].push_back(is_declared ? find_index(header, line_type, entry.key) : -1);
    }
  }
  map.format_keys = format_keys_;
  for (const HeaderKey& key : info_keys_) {
    const int index = find_index(header, BCF_HL_INFO, key.name);
    if (index < 0) continue;
    map.info_keys.resize(std::max<size_t>(map.info_keys.size(), index + 1));
    map.info_keys[index] = key;
  }
  map.indexes[BCF_HL_FMT].assign(file_header->n[BCF_DT_ID], -1);
  for (size_t field_id = 0; field_id < format_keys_.size(); ++field_id) {
    const int index = find_index(file_header, BCF_HL_FMT, format_keys_[field_id].name);
    if (index >= 0) map.indexes[BCF_HL_FMT][index] = static_cast<int32_t>(field_id);
  }
  return map;
}

DictionaryMap BatchHeader::make_identity_map() const { return make_map(*header_); }

std::string BatchHeader::format_text() const {
  kstring_t buffer = KS_INITIALIZE;
  FIDELIS_CHECK(bcf_hdr_format(header_->pointer.get(), /*is_bcf=*/1, &buffer) == 0);
  std::string text(buffer.s, buffer.l);
  ks_free(&buffer);
  text.resize(text.rfind("#CHROM"));
  return text;
}

std::string BatchHeader::format_text(const BatchHeader& dictionary) const {
  std::string text;
  for (bcf_hrec_t* record : std::span(header_->pointer->hrec, header_->pointer->nhrec)) {
    text += format_line(*record);
    if (record->type > BCF_HL_CTG) continue;
    const int index =
        find_index(dictionary.header_->pointer.get(), record->type, get_attribute(*record, "ID"));
    if (index >= 0) text.insert(text.rfind('>'), fmt::format(",IDX={}", index));
  }
  return text;
}

std::string BatchHeader::format_dictionary() const {
  std::string text = fmt::format("##fileformat={}\n", bcf_hdr_get_version(header_->pointer.get()));
  for (const bcf_hrec_t* record : std::span(header_->pointer->hrec, header_->pointer->nhrec)) {
    if (record->type <= BCF_HL_CTG) text += format_line(*record);
  }
  return text;
}

std::vector<std::string> BatchHeader::list_declarations() const {
  std::vector<std::string> declarations;
  for (bcf_hrec_t* record : std::span(header_->pointer->hrec, header_->pointer->nhrec)) {
    if (record->type > BCF_HL_CTG) continue;
    const HeaderKey key = describe_key(*record);
    declarations.push_back(fmt::format("{} {} {}", record->key, key.name, key.type));
  }
  return declarations;
}

}  // namespace fidelis
