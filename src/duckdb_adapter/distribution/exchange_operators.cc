#include "duckdb_adapter/distribution/exchange_operators.h"

#include <duckdb/common/serializer/deserializer.hpp>
#include <duckdb/common/serializer/serializer.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/planner/operator_extension.hpp>
#include <numeric>

#include "duckdb_adapter/distribution/aggregate_phases.h"
#include "duckdb_adapter/distribution/chunk_codec.h"
#include "duckdb_adapter/errors.h"
#include "duckdb_adapter/query_state.h"
#include "runtime/bulk_pacing.h"

namespace sidedb {
namespace {

using duckdb::DataChunk;
using duckdb::SinkResultType;
using duckdb::SourceResultType;
using TypeList = duckdb::vector<duckdb::LogicalType>;

constexpr const char* kReaderName = "exchange_reader";
constexpr uint64_t kInputBytesPerThread = uint64_t{256} << 10;
constexpr size_t kTargetSegmentBytes = size_t{32} << 10;

duckdb::InsertionOrderPreservingMap<std::string> describe_reader(uint32_t stage_index) {
  duckdb::InsertionOrderPreservingMap<std::string> fields;
  fields["Stage"] = std::to_string(stage_index + 1);
  return fields;
}

class PhysicalExchangeReader final : public duckdb::PhysicalOperator {
 public:
  PhysicalExchangeReader(duckdb::PhysicalPlan& plan, TypeList column_types, duckdb::idx_t row_count, ReaderId reader,
                         uint32_t stage_index, ExchangeInputs& inputs)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, std::move(column_types), row_count),
        reader_(reader),
        stage_index_(stage_index),
        inputs_(inputs) {}

  std::string GetName() const override { return "EXCHANGE"; }
  duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
    return describe_reader(stage_index_);
  }
  bool IsSource() const override { return true; }
  bool ParallelSource() const override { return true; }
  duckdb::OrderPreservationType SourceOrder() const override { return duckdb::OrderPreservationType::NO_ORDER; }

  duckdb::unique_ptr<duckdb::GlobalSourceState> GetGlobalSourceState(
      duckdb::ClientContext& /*context*/) const override {
    return duckdb::make_uniq<SharedState>(1 + inputs_.get_expected_bytes(reader_) / kInputBytesPerThread);
  }
  duckdb::unique_ptr<duckdb::LocalSourceState> GetLocalSourceState(
      duckdb::ExecutionContext& /*context*/, duckdb::GlobalSourceState& /*shared_state*/) const override {
    return duckdb::make_uniq<ThreadState>();
  }

  SourceResultType GetData(duckdb::ExecutionContext& /*context*/, DataChunk& chunk,
                           duckdb::OperatorSourceInput& input) const override {
    pace_bulk_thread();
    SegmentDecoder& decoder = input.local_state.Cast<ThreadState>().decoder;
    for (decoder.append_rows(chunk); decoder.is_at_end(); decoder.append_rows(chunk)) {
      // A task that has rows cannot be suspended.
      Callback resume_task;
      if (chunk.size() == 0) resume_task = [state = input.interrupt_state] { state.Callback(); };
      std::optional<Result<SegmentBytes>> next = inputs_.take_segment(reader_, std::move(resume_task));
      if (!next) return chunk.size() == 0 ? SourceResultType::BLOCKED : SourceResultType::HAVE_MORE_OUTPUT;
      SegmentBytes segment = get_or_throw(*std::move(next));
      if (!segment) return SourceResultType::FINISHED;
      decoder.open_segment(std::move(segment));
    }
    return SourceResultType::HAVE_MORE_OUTPUT;
  }

 private:
  struct SharedState : duckdb::GlobalSourceState {
    explicit SharedState(duckdb::idx_t count) : thread_count(count) {}
    duckdb::idx_t MaxThreads() override { return thread_count; }

    duckdb::idx_t thread_count;
  };
  struct ThreadState : duckdb::LocalSourceState {
    SegmentDecoder decoder;
  };

  ReaderId reader_;
  uint32_t stage_index_;
  ExchangeInputs& inputs_;
};

// One thread's unfinished segment of each bucket.
class BucketWriter final : public duckdb::LocalSinkState {
 public:
  BucketWriter(duckdb::ClientContext& context, const BoundExpressions& keys, uint32_t bucket_count,
               const TypeList& column_types, ExchangeBuffer& output)
      : key_executor_(context, keys), column_types_(column_types), output_(output), buckets_(bucket_count) {
    TypeList key_types;
    for (const auto& key : keys) key_types.push_back(key->return_type);
    if (bucket_count > 1) keys_.Initialize(context, key_types);
  }

  void add_rows(DataChunk& chunk) {
    uint32_t rows[STANDARD_VECTOR_SIZE];
    uint32_t bucket_ends[kMaximumBucketCount + 1] = {};
    if (buckets_.size() > 1) {
      sort_by_bucket(chunk, rows, bucket_ends);
    } else {
      std::iota(rows, rows + chunk.size(), 0);
      bucket_ends[0] = chunk.size();
    }
    const ChunkEncoder encoder(chunk);
    for (uint32_t index = 0, begin = 0; index < buckets_.size(); begin = bucket_ends[index++]) {
      if (begin == bucket_ends[index]) continue;
      Bucket& bucket = buckets_[index];
      encoder.append_block({rows + begin, rows + bucket_ends[index]}, bucket.blocks);
      bucket.row_count += bucket_ends[index] - begin;
      if (bucket.blocks.size() >= kTargetSegmentBytes) flush_bucket(index);
    }
  }

  void flush_buckets() {
    for (uint32_t index = 0; index < buckets_.size(); ++index) flush_bucket(index);
  }

 private:
  struct Bucket {
    std::string blocks;
    uint64_t row_count = 0;
  };

  void sort_by_bucket(DataChunk& chunk, uint32_t* rows, uint32_t* bucket_ends) {
    keys_.Reset();
    key_executor_.Execute(chunk, keys_);
    hashes_.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
    keys_.Hash(hashes_);
    hashes_.Flatten(chunk.size());
    const auto* hashes = duckdb::FlatVector::GetData<duckdb::hash_t>(hashes_);
    // The consumer's hash tables use both ends of the same hash, which must not become constant within a bucket.
    constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    uint8_t indexes[STANDARD_VECTOR_SIZE];
    const size_t row_count = chunk.size();
    for (size_t row = 0; row < row_count; ++row) {
      indexes[row] = (hashes[row] * kMultiplier >> 32) * buckets_.size() >> 32;
      ++bucket_ends[indexes[row] + 1];
    }
    std::partial_sum(bucket_ends, bucket_ends + buckets_.size(), bucket_ends);
    for (size_t row = 0; row < row_count; ++row) rows[bucket_ends[indexes[row]]++] = row;
  }

  void flush_bucket(uint32_t index) {
    Bucket& bucket = buckets_[index];
    if (bucket.row_count == 0) return;
    get_or_throw(output_.add_segment({index, std::exchange(bucket.row_count, 0),
                                      build_segment(bucket.blocks, column_types_), bucket.blocks.size()}));
    bucket.blocks.clear();
    if (bucket.blocks.capacity() > 4 * kTargetSegmentBytes && buckets_.size() > 1) bucket.blocks.shrink_to_fit();
  }

  duckdb::ExpressionExecutor key_executor_;
  const TypeList& column_types_;
  ExchangeBuffer& output_;
  std::vector<Bucket> buckets_;
  DataChunk keys_;
  duckdb::Vector hashes_{duckdb::LogicalType::HASH};
};

class PhysicalExchangeWriter final : public duckdb::PhysicalOperator {
 public:
  PhysicalExchangeWriter(duckdb::PhysicalPlan& plan, BoundExpressions keys, uint32_t bucket_count,
                         ExchangeBuffer& output)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, {duckdb::LogicalType::INTEGER}, 0),
        keys_(std::move(keys)),
        bucket_count_(std::max(bucket_count, 1U)),
        output_(output) {}

  bool IsSink() const override { return true; }
  bool ParallelSink() const override { return true; }
  bool IsSource() const override { return true; }

  duckdb::unique_ptr<duckdb::LocalSinkState> GetLocalSinkState(duckdb::ExecutionContext& context) const override {
    return duckdb::make_uniq<BucketWriter>(context.client, keys_, bucket_count_, children[0].get().types, output_);
  }

  SinkResultType Sink(duckdb::ExecutionContext& /*context*/, DataChunk& chunk,
                      duckdb::OperatorSinkInput& input) const override {
    pace_bulk_thread();
    input.local_state.Cast<BucketWriter>().add_rows(chunk);
    return SinkResultType::NEED_MORE_INPUT;
  }

  duckdb::SinkCombineResultType Combine(duckdb::ExecutionContext& /*context*/,
                                        duckdb::OperatorSinkCombineInput& input) const override {
    input.local_state.Cast<BucketWriter>().flush_buckets();
    return duckdb::SinkCombineResultType::FINISHED;
  }

  SourceResultType GetData(duckdb::ExecutionContext& /*context*/, DataChunk& /*chunk*/,
                           duckdb::OperatorSourceInput& /*input*/) const override {
    return SourceResultType::FINISHED;
  }

 private:
  BoundExpressions keys_;
  uint32_t bucket_count_;
  ExchangeBuffer& output_;
};

class LogicalExchangeWriter final : public duckdb::LogicalExtensionOperator {
 public:
  LogicalExchangeWriter(StagePlan stage, ExchangeBuffer& output)
      : LogicalExtensionOperator(std::move(stage.keys)),
        bucket_count_(stage.bucket_count),
        has_partial_aggregate_(stage.ends_in_partial_aggregate),
        output_(output) {
    children.push_back(std::move(stage.operators));
  }

  std::string GetExtensionName() const override { return "exchange_writer"; }

  duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& /*context*/,
                                       duckdb::PhysicalPlanGenerator& planner) override {
    duckdb::PhysicalOperator& input =
        has_partial_aggregate_ ? plan_partial_phase(planner, *children[0]) : planner.CreatePlan(*children[0]);
    duckdb::PhysicalOperator& writer =
        planner.Make<PhysicalExchangeWriter>(std::move(expressions), bucket_count_, output_);
    writer.children.push_back(input);
    return writer;
  }

 protected:
  void ResolveTypes() override { types = {duckdb::LogicalType::INTEGER}; }

 private:
  uint32_t bucket_count_;
  bool has_partial_aggregate_;
  ExchangeBuffer& output_;
};

class ReaderExtension final : public duckdb::OperatorExtension {
 public:
  // DuckDB offers each statement that it cannot bind to the extensions.
  ReaderExtension() {
    Bind = [](duckdb::ClientContext&, duckdb::Binder&, duckdb::OperatorExtensionInfo*, duckdb::SQLStatement&) {
      return duckdb::BoundStatement();
    };
  }

  std::string GetName() override { return kReaderName; }

  duckdb::unique_ptr<duckdb::LogicalExtensionOperator> Deserialize(duckdb::Deserializer& deserializer) override {
    const auto reader = deserializer.ReadProperty<ReaderId>(201, "reader");
    const auto stage_index = deserializer.ReadProperty<uint32_t>(202, "stage");
    auto bindings = deserializer.ReadProperty<duckdb::vector<duckdb::ColumnBinding>>(203, "bindings");
    return duckdb::make_uniq<LogicalExchangeReader>(reader, stage_index, std::move(bindings),
                                                    deserializer.ReadProperty<TypeList>(204, "types"));
  }
};

}  // namespace

std::string LogicalExchangeReader::GetExtensionName() const { return kReaderName; }

duckdb::InsertionOrderPreservingMap<std::string> LogicalExchangeReader::ParamsToString() const {
  return describe_reader(stage_index_);
}

void LogicalExchangeReader::Serialize(duckdb::Serializer& serializer) const {
  LogicalExtensionOperator::Serialize(serializer);
  serializer.WriteProperty(201, "reader", reader_);
  serializer.WriteProperty(202, "stage", stage_index_);
  serializer.WriteProperty(203, "bindings", bindings_);
  serializer.WriteProperty(204, "types", column_types_);
}

duckdb::PhysicalOperator& LogicalExchangeReader::CreatePlan(duckdb::ClientContext& context,
                                                            duckdb::PhysicalPlanGenerator& planner) {
  return planner.Make<PhysicalExchangeReader>(types, estimated_cardinality, reader_, stage_index_,
                                              *QueryState::get_state(context).exchange_inputs);
}

void visit_in_preorder(duckdb::LogicalOperator& plan, absl::FunctionRef<void(duckdb::LogicalOperator&)> visit) {
  visit(plan);
  for (const OperatorPointer& child : plan.children) visit_in_preorder(*child, visit);
}

const LogicalExchangeReader* find_exchange_reader(const duckdb::LogicalOperator& plan) {
  return dynamic_cast<const LogicalExchangeReader*>(&plan);
}

OperatorPointer add_exchange_writer(StagePlan stage, ExchangeBuffer& output) {
  return duckdb::make_uniq<LogicalExchangeWriter>(std::move(stage), output);
}

void register_exchange_operators(duckdb::DBConfig& config) {
  config.operator_extensions.push_back(duckdb::make_uniq<ReaderExtension>());
}

}  // namespace sidedb
