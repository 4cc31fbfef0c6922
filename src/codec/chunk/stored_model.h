#pragma once

#include <memory>

#include "codec/entropy/symbol_model.h"

namespace fidelis::codec {

/// A FieldModel as a chunk's header stores it. Its tables are 20 times larger, and are built by the
/// first thread that codes the field, so that opening an index takes no time for them, and a field
/// that is not read takes none at all. Copies share the tables. Thread-safe.
class StoredModel {
 public:
  StoredModel();
  explicit StoredModel(FieldModel model);
  explicit StoredModel(ByteSpan bytes);

  ByteSpan get_bytes() const;
  /// Returns nullptr if the bytes are invalid.
  const FieldModel* load_model() const;
  /// Includes the tables, whether or not they are built.
  size_t get_memory_size() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace fidelis::codec
