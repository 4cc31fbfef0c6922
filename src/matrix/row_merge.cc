#include "matrix/row_merge.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <string>
#include <utility>

#include "matrix/record.h"

namespace fidelis {
namespace {

constexpr int64_t kNoPosition = std::numeric_limits<int64_t>::max();

struct BatchCursor {
  BatchRows* batch;
  const SiteBlock* sites;
  const RecordSchema* schema;
  /// The row of each site before the cursor.
  std::vector<uint32_t> row_indexes;
  /// Of the next site.
  int64_t position;

  Record get_record() const { return {*sites, static_cast<uint32_t>(row_indexes.size()), *schema}; }
  int64_t get_position(size_t site) const {
    return site < sites->positions.size() ? sites->positions[site] : kNoPosition;
  }
  void assign_row(uint32_t row_index) {
    row_indexes.push_back(row_index);
    position = get_position(row_indexes.size());
  }
};

/// The common case: each batch lists the position once, with the same key.
bool is_single_row(std::span<BatchCursor* const> cursors) {
  const auto has_one_site = [](const BatchCursor* cursor) {
    return cursor->get_position(cursor->row_indexes.size() + 1) != cursor->position;
  };
  if (!std::ranges::all_of(cursors, has_one_site)) return false;
  const Record first = cursors.front()->get_record();
  return std::ranges::all_of(cursors.subspan(1), [&](const BatchCursor* cursor) {
    return cursor->get_record().has_same_row_key(first);
  });
}

/// Pairs the n-th record of a key in each batch with the n-th row of that key.
void merge_position(std::span<BatchCursor* const> cursors, uint32_t& row_count) {
  struct KeyRows {
    std::vector<uint32_t> row_indexes;
    const BatchCursor* last_cursor = nullptr;
    size_t paired_count = 0;
  };
  std::map<std::string, KeyRows> rows_by_key;
  // Most records repeat one of the first few at their position, and need no key of their own.
  constexpr size_t kMaxKnownRecordCount = 8;
  std::vector<std::pair<Record, KeyRows*>> known_records;
  known_records.reserve(kMaxKnownRecordCount);
  const auto find_key_rows = [&](const Record& record) -> KeyRows& {
    for (const auto& [known_record, rows] : known_records) {
      if (record.has_identical_key_columns(known_record)) return *rows;
    }
    KeyRows& rows = rows_by_key[record.make_row_key()];
    if (known_records.size() < kMaxKnownRecordCount) known_records.emplace_back(record, &rows);
    return rows;
  };
  const int64_t position = cursors.front()->position;
  for (BatchCursor* cursor : cursors) {
    while (cursor->position == position) {
      KeyRows& rows = find_key_rows(cursor->get_record());
      if (std::exchange(rows.last_cursor, cursor) != cursor) rows.paired_count = 0;
      if (rows.paired_count == rows.row_indexes.size()) rows.row_indexes.push_back(row_count++);
      cursor->assign_row(rows.row_indexes[rows.paired_count++]);
    }
  }
}

uint32_t assign_rows(std::span<BatchCursor> cursors) {
  uint32_t row_count = 0;
  std::vector<BatchCursor*> current;
  while (true) {
    // A linear search, because each row costs an output element per batch anyway.
    int64_t position = kNoPosition;
    for (const BatchCursor& cursor : cursors) position = std::min(position, cursor.position);
    if (position == kNoPosition) return row_count;
    current.clear();
    for (BatchCursor& cursor : cursors) {
      if (cursor.position == position) current.push_back(&cursor);
    }
    if (current.size() > 1 && !is_single_row(current)) {
      merge_position(current, row_count);
      continue;
    }
    for (BatchCursor* cursor : current) cursor->assign_row(row_count);
    ++row_count;
  }
}

}  // namespace

void merge_rows(RowBlock& block, std::span<const RecordSchema> schemas) {
  std::vector<BatchCursor> cursors;
  for (BatchRows& batch : block.batches) {
    if (batch.sites->get_site_count() == 0) continue;
    cursors.push_back({&batch,
                       batch.sites.get(),
                       &schemas[&batch - block.batches.data()],
                       {},
                       batch.sites->positions.front()});
    cursors.back().row_indexes.reserve(batch.sites->get_site_count());
  }
  const bool is_one_batch = cursors.size() == 1;
  block.row_count = is_one_batch ? cursors.front().sites->get_site_count() : assign_rows(cursors);
  for (BatchRows& batch : block.batches) batch.site_indexes.assign(block.row_count, kNoSite);
  for (const BatchCursor& cursor : cursors) {
    std::vector<uint32_t>& site_indexes = cursor.batch->site_indexes;
    if (is_one_batch) std::iota(site_indexes.begin(), site_indexes.end(), 0);
    for (uint32_t site = 0; site < cursor.row_indexes.size(); ++site) {
      site_indexes[cursor.row_indexes[site]] = site;
    }
  }
}

}  // namespace fidelis
