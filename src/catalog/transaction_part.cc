#include "catalog/transaction_part.h"

namespace sidedb {

void append_transaction_part(std::string& record, const TransactionPart& part) {
  std::string key;
  append_varint(key, part.start_lsn.value);
  append_varint(key, part.offset);
  append_mutation(record, {MapId(), part.is_final ? VersionKind::kTombstone : VersionKind::kRow, key, part.bytes});
}

std::optional<TransactionPart> parse_transaction_part(const LogRecord& record, Lsn lsn) {
  Mutation mutation;
  if (!MutationReader(record.mutations).read_next(mutation) || mutation.map) return std::nullopt;
  ByteReader key(mutation.key);
  TransactionPart part{Lsn(key.read_varint()), key.read_varint(), mutation.kind == VersionKind::kTombstone,
                       mutation.row};
  if (key.has_failed()) return std::nullopt;
  if (!part.start_lsn) part.start_lsn = Lsn(lsn.value - record.size);
  return part;
}

}  // namespace sidedb
