#pragma once

#include "storage/chunk_store.h"
#include "tests/unit/storage/test_support.h"

namespace fidelis {

class StoreFixture : public testing::Test {
 protected:
  StoreFixture() { reopen_store(); }

  void reopen_store(const ChunkStoreOptions& options = {}) {
    store_.reset();
    store_ = ChunkStore::open_store(directory_.get_path(), options).take_value();
  }

  ChunkKey get_key(uint32_t slot_index) const {
    return make_chunk_key(stripe_.record, slot_index, false);
  }

  Status store_slot(uint32_t slot_index, uint64_t generation = 1) {
    return store_->store_chunk(stripe_.record, slot_index, false, generation,
                               ByteSource(Buffer::copy_from(stripe_.payloads[slot_index])));
  }

  StoredChunkPointer add_chunk(uint32_t slot_index) {
    store_slot(slot_index).take_value();
    return store_->find_chunk(get_key(slot_index)).take_value();
  }

  ScratchDirectory directory_;
  const TestStripe stripe_ = make_test_stripe({600 * kPagePayloadBytes + 17, 10'000});
  std::unique_ptr<ChunkStore> store_;
};

}  // namespace fidelis
