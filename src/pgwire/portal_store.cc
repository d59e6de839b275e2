#include "pgwire/portal_store.h"

#include "common/memory_prefetch.h"
#include "types/binary_format.h"

namespace sidedb {
namespace {

constexpr size_t kMaximumStatementCount = 65'536;
constexpr size_t kMaximumPortalCount = 1024;
constexpr size_t kBytesPerName = 192;  // a slot of a half-full table

Status bind_parameters(const BindMessage& message, std::span<const TypeId> types, TimeZone time_zone,
                       std::vector<Value>& values) {
  if (message.parameters.size() != types.size()) {
    return make_error(ErrorCode::kProtocolViolation,
                      "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
                      message.parameters.size(), message.statement_name, types.size());
  }
  values.clear();
  for (size_t i = 0; i < types.size(); ++i) {
    SIDEDB_ASSIGN(values.emplace_back(), decode_parameter(types[i], message.parameters[i], time_zone));
    if (Computation::should_stop()) [[unlikely]]
      SIDEDB_TRY(Computation::check_current());
  }
  return Ok{};
}

// After an error, portal has no parameters.
Status count_parameters(Portal& portal, MemoryAccount& account) {
  uint64_t size_bytes = 0;
  for (const Value& value : portal.parameters) size_bytes += value.get_memory_bytes();
  Status status = portal.parameter_memory.set_bytes(account, size_bytes);
  if (status) return status;
  portal.parameters.clear();
  portal.parameter_memory.release_bytes();
  return status;
}

Status bind_result_formats(const FormatList& requested_formats, const WireStatement& statement,
                           std::vector<WireFormat>& formats) {
  if (statement.returns_rows && requested_formats.size() > 1 && requested_formats.size() != statement.columns.size()) {
    return make_error(ErrorCode::kProtocolViolation, "bind message has {} result formats but query has {} columns",
                      requested_formats.size(), statement.columns.size());
  }
  formats.clear();
  if (!statement.returns_rows) return Ok{};
  for (const ResultColumn& column : statement.columns) {
    formats.push_back(get_format(requested_formats, formats.size()));
    if (formats.back() == WireFormat::kBinary) SIDEDB_TRY(check_binary_format_support(column.type.id));
  }
  return Ok{};
}

}  // namespace

Status PortalStore::reserve_statement_name(std::string_view name) {
  if (name.empty()) {
    close_statement(name);
  } else if (statements_.contains(name)) {
    return make_error(ErrorCode::kDuplicatePreparedStatement, "prepared statement \"{}\" already exists", name);
  } else if (statements_.size() >= kMaximumStatementCount) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a session cannot have more than {} prepared statements",
                      kMaximumStatementCount);
  }
  return Ok{};
}

Status PortalStore::add_statement(std::string_view name, WireStatementPointer statement, std::string_view shown_text) {
  StoredStatement stored(std::move(statement));
  stored.shown_text = shown_text;
  SIDEDB_TRY(stored.memory.add_bytes(control_.get_memory(), std::exchange(stored.statement->uncounted_bytes, 0)));
  SIDEDB_TRY(stored.name_memory.add_bytes(control_.get_memory(), kBytesPerName + name.size() + shown_text.size()));
  statements_.emplace(name, std::move(stored));
  if (records_changes_) changed_names_.emplace_back(name);
  return Ok{};
}

void PortalStore::close_statement(std::string_view name) {
  if (statements_.erase(name) > 0 && records_changes_) changed_names_.emplace_back(name);
}

// As DEALLOCATE ALL and DISCARD ALL in PostgreSQL, it keeps the unnamed statement.
void PortalStore::close_all_statements() {
  absl::erase_if(statements_, [this](const auto& entry) {
    if (entry.first.empty()) return false;
    if (records_changes_) changed_names_.push_back(entry.first);
    return true;
  });
}

void PortalStore::charge_uncounted_statements() {
  for (auto& [name, stored] : statements_) {
    if (stored.statement->uncounted_bytes > 0)
      std::ignore = stored.memory.add_bytes(control_.get_memory(), std::exchange(stored.statement->uncounted_bytes, 0));
  }
}

bool PortalStore::has_held_cursor() const {
  return std::ranges::any_of(named_portals_,
                             [](const auto& entry) { return entry.second.lifetime == PortalLifetime::kSession; });
}

Result<const WireStatementPointer*> PortalStore::get_statement(std::string_view name) const {
  if (const auto entry = statements_.find(name); entry != statements_.end()) return &entry->second.statement;
  return make_error(ErrorCode::kInvalidSqlStatementName, "prepared statement \"{}\" does not exist", name);
}

Result<BoundPortal*> PortalStore::open_portal(const BindMessage& message, const WireStatementPointer& statement,
                                              TimeZone time_zone) {
  SIDEDB_ASSIGN(BoundPortal* const bound, allocate_portal(message.portal_name));
  {
    const Computation computation(control_);
    const Status status = bind_parameters(message, statement->parameter_types, time_zone, bound->portal.parameters);
    if (!status) bound->portal.parameters.clear();
    SIDEDB_TRY(status);
  }
  SIDEDB_TRY(count_parameters(bound->portal, control_.get_memory()));
  SIDEDB_TRY(bind_result_formats(message.result_formats, *statement, bound->result_formats));
  bound->portal.statement = statement;
  bound->is_runnable = true;
  bound->completed_command.reset();
  return bound;
}

Result<BoundPortal*> PortalStore::open_cursor(std::string_view name, Portal portal) {
  SIDEDB_ASSIGN(BoundPortal* const bound, allocate_portal(name));
  SIDEDB_TRY(count_parameters(portal, control_.get_memory()));
  bound->result_formats.assign(portal.statement->columns.size(), WireFormat::kText);
  bound->portal = std::move(portal);
  bound->is_runnable = true;
  return bound;
}

Result<BoundPortal*> PortalStore::allocate_portal(std::string_view name) {
  if (name.empty()) {
    close_portal(name);
    return &unnamed_portal_;
  }
  if (get_portal(name)) return make_error(ErrorCode::kDuplicateCursor, "cursor \"{}\" already exists", name);
  if (named_portals_.size() >= kMaximumPortalCount) {
    return make_error(ErrorCode::kProgramLimitExceeded, "a session cannot have more than {} portals",
                      kMaximumPortalCount);
  }
  MemoryCharge name_memory;
  SIDEDB_TRY(name_memory.add_bytes(control_.get_memory(), sizeof(BoundPortal) + name.size()));
  BoundPortal& bound = named_portals_[std::string(name)];
  bound.name_memory = std::move(name_memory);
  bound.number = ++last_portal_number_;
  return &bound;
}

Result<BoundPortal*> PortalStore::get_portal(std::string_view name) {
  if (name.empty() && unnamed_portal_.portal.statement) return &unnamed_portal_;
  if (const auto entry = named_portals_.find(name); entry != named_portals_.end() && entry->second.portal.statement)
    return &entry->second;
  return make_error(ErrorCode::kInvalidCursorName, "portal \"{}\" does not exist", name);
}

void PortalStore::close_portal(std::string_view name) {
  if (!name.empty()) {
    named_portals_.erase(std::string(name));
    return;
  }
  unnamed_portal_.portal.state.reset();
  unnamed_portal_.portal.parameters.clear();
  unnamed_portal_.portal.parameter_memory.release_bytes();
  unnamed_portal_.portal.statement.reset();
}

std::vector<BoundPortal*> PortalStore::list_idle_portals() {
  std::vector<BoundPortal*> portals{&unnamed_portal_};
  for (auto& [name, bound] : named_portals_) portals.push_back(&bound);
  std::erase_if(portals, [](const BoundPortal* bound) {
    return !bound->portal.statement || bound->is_executing || bound->lifetime == PortalLifetime::kSession;
  });
  return portals;
}

void PortalStore::prefetch_contents() const {
  prefetch_buffer(unnamed_portal_.portal.parameters);
  prefetch_buffer(unnamed_portal_.result_formats);
  prefetch_small_table(statements_);
}

void PortalStore::close_all_portals() {
  close_portal("");
  named_portals_.clear();
}

void PortalStore::close_portals_after(uint64_t number) {
  std::erase_if(named_portals_,
                [&](const auto& entry) { return entry.second.number > number && !entry.second.is_executing; });
}

Task<Status> PortalStore::prepare_for_commit() {
  for (auto& [name, bound] : named_portals_) {
    if (bound.lifetime != PortalLifetime::kSessionIfCommitted) continue;
    if (!bound.is_runnable && !bound.completed_command) {
      bound.lifetime = PortalLifetime::kTransaction;
    } else if (bound.portal.state) {
      SIDEDB_CO_TRY(co_await bound.portal.state->prepare_for_commit());
    }
  }
  co_return Ok{};
}

void PortalStore::end_transaction(bool is_committed) {
  for (auto& [name, bound] : named_portals_) {
    if (bound.lifetime != PortalLifetime::kSessionIfCommitted) continue;
    bound.lifetime = is_committed ? PortalLifetime::kSession : PortalLifetime::kTransaction;
  }
}

void PortalStore::close_transaction_portals() {
  if (!unnamed_portal_.is_executing) close_portal("");
  std::erase_if(named_portals_, [](const auto& entry) {
    return entry.second.lifetime != PortalLifetime::kSession && !entry.second.is_executing;
  });
}

}  // namespace sidedb
