#include "storage/encoding/shared_symbols.h"

#include <map>
#include <set>

#include "storage/segment/page.h"
#include "storage/segment/page_encoder.h"
#include "storage/shard/shard_view.h"

namespace sidedb {
namespace {

// By how much a column may grow because its rows adopt the most common symbols. Beyond it, new ones are trained.
constexpr double kMaximumGrowth = 0.04;
// Current and new symbols are compared on one in this many rows, which training leaves out.
constexpr size_t kTestRowStride = 8;
constexpr size_t kMaximumReusedSizePercent = 108;

bool has_only_symbols(const Dictionary* dictionary) {
  return dictionary != nullptr && dictionary->get_symbol_table() != nullptr && dictionary->get_values().empty();
}

bool has_only_values(const Dictionary* dictionary) {
  return dictionary != nullptr && dictionary->get_symbol_table() == nullptr && !dictionary->get_values().empty();
}

CodedColumn make_coded_column(ColumnId column, DictionaryPointer dictionary) {
  if (has_only_values(dictionary.get())) return {column, std::move(dictionary)};
  std::shared_ptr<SymbolEncoder> encoder = SymbolEncoder::create_encoder(dictionary->list_symbols());
  return {column, std::move(dictionary), std::move(encoder)};
}

size_t count_codes(std::span<const std::string_view> rows, const CodedColumn& coded) {
  size_t code_count = 0;
  for (const std::string_view row : rows) {
    for (RowReader reader(row); reader.read_next() && reader.get_column() <= coded.column;) {
      if (reader.get_column() != coded.column) continue;
      code_count += CodedString(coded.encoder->encode_string(reader.get_cell().bytes)).get_code_count();
    }
  }
  return code_count;
}

// The column's size with candidate's symbols over its stored size, in the segment's middle stripe.
Result<double> measure_size_ratio(const Segment& segment, const CodedColumn& candidate) {
  const size_t stripe = segment.get_metadata().stripes.size() / 2;
  const auto* statistics = find_column_entry(segment.get_metadata().stripes[stripe].columns, candidate.column);
  if (statistics == nullptr) return 1.0;
  SIDEDB_ASSIGN(const auto pages, segment.read_stripe_pages(stripe));
  size_t code_count = 0;
  for (const std::shared_ptr<Page>& page : pages) {
    SIDEDB_TRY(page->decode_columns({&candidate, 1}));
    const DecodedPage::Column* entry = find_column_entry(page->get_decoded_page()->columns, candidate.column);
    if (entry == nullptr) continue;
    for (const std::string_view value : entry->cells.strings) code_count += CodedString(value).get_code_count();
  }
  return static_cast<double>(code_count * kSymbolCodeBits) / 8 / static_cast<double>(statistics->size_bytes);
}

// segments is in descending order of row count. Returns nullopt if the column needs new symbols or none.
Result<std::optional<CodedColumn>> choose_column_symbols(std::span<const LoadedSegment> segments, ColumnId column) {
  uint64_t total_row_count = 0;
  std::map<uint64_t, std::pair<uint64_t, const Dictionary*>> row_counts;  // by dictionary id
  for (const LoadedSegment& segment : segments) {
    total_row_count += segment->get_summary().row_count;
    if (const Dictionary* dictionary = segment->find_dictionary(column); has_only_symbols(dictionary)) {
      row_counts.try_emplace(dictionary->get_id(), 0, dictionary).first->second.first +=
          segment->get_summary().row_count;
    }
  }
  const auto [id, use] =
      *std::ranges::max_element(row_counts, {}, [](const auto& entry) { return entry.second.first; });
  const auto [row_count, dictionary] = use;
  CodedColumn candidate = make_coded_column(column, Dictionary::parse_bytes(std::string(dictionary->get_bytes())));

  const auto other = std::ranges::find_if(segments, [&](const LoadedSegment& segment) {
    return segment->find_dictionary(column) == nullptr || segment->find_dictionary(column)->get_id() != id;
  });
  if (other != segments.end()) {
    SIDEDB_ASSIGN(const double size_ratio, measure_size_ratio(**other, candidate));
    const double other_share = 1 - static_cast<double>(row_count) / static_cast<double>(total_row_count);
    if (other_share * (size_ratio - 1) > kMaximumGrowth) return std::optional<CodedColumn>();
  }
  return std::optional(std::move(candidate));
}

}  // namespace

std::vector<StoredDictionary> train_shared_dictionaries(std::span<const std::string> rows,
                                                        const CodedColumns& current) {
  PageEncoder encoder;
  std::vector<std::string_view> test_rows;
  for (size_t i = 0; i < rows.size(); ++i) {
    if (!current.empty() && i % kTestRowStride == 0) {
      test_rows.push_back(rows[i]);
      continue;
    }
    encoder.add_version({}, VersionKind::kRow, {});
    if (!encoder.add_row(rows[i])) return {};
  }
  encoder.prepare_columns();

  std::vector<StoredDictionary> dictionaries;
  for (const auto& [column, bytes] : encoder.serialize_dictionaries()) {
    DictionaryPointer dictionary = Dictionary::parse_bytes(bytes);
    if (has_only_values(dictionary.get())) dictionaries.push_back({column, bytes});
    if (!has_only_symbols(dictionary.get())) continue;
    const CodedColumn* other = find_column_entry(current, column);
    if (other != nullptr && other->encoder != nullptr &&
        count_codes(test_rows, *other) * 100 <=
            count_codes(test_rows, make_coded_column(column, dictionary)) * kMaximumReusedSizePercent) {
      dictionary = other->dictionary;
    }
    dictionaries.push_back({column, std::string(dictionary->get_bytes())});
  }
  return dictionaries;
}

std::vector<StoredDictionary> list_shared_symbols(const Segment& segment) {
  std::vector<StoredDictionary> dictionaries;
  for (const StoredDictionary& stored : segment.get_metadata().dictionaries) {
    const Dictionary* dictionary = segment.find_dictionary(stored.column);
    if (has_only_symbols(dictionary)) dictionaries.push_back({stored.column, std::string(dictionary->get_bytes())});
  }
  return dictionaries;
}

CodedColumns find_current_symbols(const ShardView& view) {
  LoadedSegment largest;
  for (const RunPointer& run : view.runs) {
    for (const SegmentPointer& file : run->find_segments(view.range)) {
      if (largest && file->get_summary().row_count <= largest->get_summary().row_count) continue;
      if (LoadedSegment segment = file->peek_loaded_segment()) largest = std::move(segment);
    }
  }
  CodedColumns columns;
  if (!largest) return columns;
  for (const StoredDictionary& stored : largest->get_metadata().dictionaries) {
    const Dictionary* dictionary = largest->find_dictionary(stored.column);
    if (has_only_symbols(dictionary)) columns.push_back({stored.column, DictionaryPointer(largest, dictionary)});
  }
  return columns;
}

Result<CodedColumns> parse_shared_dictionaries(std::span<const StoredDictionary> dictionaries) {
  CodedColumns columns;
  for (const auto& [column, bytes] : dictionaries) {
    DictionaryPointer dictionary = Dictionary::parse_bytes(bytes);
    if (!(has_only_symbols(dictionary.get()) || has_only_values(dictionary.get())) ||
        column <= (columns.empty() ? kKeyColumn : columns.back().column)) {
      return make_error(ErrorCode::kDataCorrupted, "the shared dictionary of column {} is invalid", column);
    }
    columns.push_back(make_coded_column(column, std::move(dictionary)));
  }
  return columns;
}

Result<CodedColumns> choose_shared_symbols(const ShardView& view) {
  std::vector<LoadedSegment> segments;
  std::set<ColumnId> compressed_columns;
  for (const RunPointer& run : view.runs) {
    for (const SegmentPointer& file : run->find_segments(view.range)) {
      SIDEDB_ASSIGN(const LoadedSegment segment, file->load_segment());
      segments.push_back(segment);
      for (const StoredDictionary& stored : segment->get_metadata().dictionaries) {
        if (has_only_symbols(segment->find_dictionary(stored.column))) compressed_columns.insert(stored.column);
      }
    }
  }
  std::ranges::stable_sort(segments, std::greater(),
                           [](const LoadedSegment& segment) { return segment->get_summary().row_count; });
  CodedColumns columns;
  for (const ColumnId column : compressed_columns) {
    SIDEDB_ASSIGN(std::optional<CodedColumn> chosen, choose_column_symbols(segments, column));
    if (chosen) columns.push_back(*std::move(chosen));
  }
  return columns;
}

}  // namespace sidedb
