// The run-time parameters of one connection: the store behind SET, SHOW, RESET and the startup packet.
#pragma once

#include <absl/types/span.h>

#include <atomic>
#include <string>
#include <vector>

#include "catalog/name_resolution.h"
#include "catalog/session_authorization.h"
#include "runtime/environment.h"
#include "runtime/memory_account.h"
#include "types/text_format.h"

namespace sidedb {

// Returns the canonical form of value, or an error such as kInvalidParameterValue.
using SettingValidator = Result<std::string> (*)(std::string_view name, std::string_view value);

struct SettingDefinition {
  std::string_view name;  // with static storage duration
  std::string_view default_value;
  SettingValidator validate = nullptr;  // null: the parameter is read-only
  bool is_reported = false;             // sent to the client as ParameterStatus
  std::string_view description;
};

// For definitions of an endpoint's own parameters. A canonical boolean is "on" or "off".
Result<std::string> validate_text_setting(std::string_view name, std::string_view value);
Result<std::string> validate_boolean_setting(std::string_view name, std::string_view value);
Result<std::string> validate_unsigned_setting(std::string_view name, std::string_view value);
Result<std::string> validate_client_encoding(std::string_view name, std::string_view value);
// Values that are valid in PostgreSQL but not here are unsupported_values. All are in lower case.
Result<std::string> validate_choice_setting(std::string_view name, std::string_view value,
                                            absl::Span<const std::string_view> values,
                                            absl::Span<const std::string_view> unsupported_values = {});

enum class SettingScope : uint8_t { kSession, kTransaction /* SET LOCAL */ };

// Names are case-insensitive. A name with a dot that is not defined is a user's parameter and holds any text, except
// under "sidedb.". Changes are provisional until commit_changes() or roll_back_changes(), one of which the handler
// calls at the end of every transaction, implicit ones included; both cost nothing if there was no change.
class SessionSettings {
 public:
  struct Setting {
    std::string name;
    std::string value;
    std::string_view description;
  };

  // The provisional changes at a savepoint; null if there were none.
  struct Change;
  using Mark = std::shared_ptr<const std::vector<Change>>;

  // endpoint_definitions add to the common parameters, or replace those of the same name. memory, unless it is null,
  // counts the values and marks, and outlives them. A change that it cannot hold is kOutOfMemory.
  explicit SessionSettings(std::span<const SettingDefinition> endpoint_definitions = {},
                           MemoryAccount* memory = nullptr);

  // Before any other change. Without it, the session is the administrator's.
  void set_login(Login login);
  // Replaces all parameters and roles by those of source. They count as memory even if that revokes the account.
  void copy_values(const SessionSettings& source);
  // Sets the value that RESET restores. Not provisional.
  Status set_startup_value(std::string_view name, std::string_view value);
  Status set_value(std::string_view name, std::string_view value, SettingScope scope = SettingScope::kSession);
  // The value without the changes of SettingScope::kTransaction. Empty if name has no entry.
  std::string get_session_value(std::string_view name) const;
  Status reset_value(std::string_view name, SettingScope scope = SettingScope::kSession);
  // As RESET ALL, which leaves role and session_authorization as they are.
  void reset_all_values();
  void commit_changes();
  void roll_back_changes();
  // The mark counts as memory even if that revokes the account.
  Mark get_mark();
  void roll_back_to_mark(const Mark& mark);

  // For SHOW: the canonical name is the name of the result column. kUndefinedObject for an unknown name.
  Result<Setting> get_setting(std::string_view name) const;
  // For SHOW ALL, sorted by name.
  std::vector<Setting> list_settings() const;
  // Those of the parameters that may differ from their default, the user's own included.
  std::vector<std::string_view> list_assigned_names() const {
    std::vector<std::string_view> names;
    names.reserve(entries_.size());
    for (const Entry& entry : entries_) names.push_back(entry.name);
    return names;
  }
  // The parameters that a client can change and that may differ from their defaults, users' own included.
  std::vector<Setting> list_assigned_settings() const;
  // The reported parameters whose values differ from those that the previous call returned.
  std::vector<Setting> take_unreported_settings();
  // Whether commit_changes() would leave other values than roll_back_changes().
  bool has_uncommitted_changes() const {
    return has_provisional_changes_ &&
           std::ranges::any_of(entries_, [](const Entry& entry) { return entry.commit_value != entry.rollback_value; });
  }
  // The names and values that committed transactions have set. The version grows whenever they may have changed.
  std::vector<std::pair<std::string, std::string>> list_committed_changes() const;
  uint64_t get_committed_version() const { return committed_version_; }

  // Parsed values, for hot paths. A zero timeout is disabled. pgwire enforces all but the lock timeout.
  const TextOptions& get_text_options() const { return text_options_; }
  TimeZone get_time_zone() const { return text_options_.time_zone; }
  Duration get_statement_timeout() const { return statement_timeout_; }
  Duration get_lock_timeout() const { return lock_timeout_; }
  Duration get_idle_in_transaction_timeout() const { return idle_in_transaction_timeout_; }
  Duration get_idle_session_timeout() const { return idle_session_timeout_; }
  Duration get_transaction_timeout() const { return transaction_timeout_; }
  // Zero selects the node's statement_row_budget.
  uint64_t get_row_budget() const { return row_budget_; }
  const SearchPath& get_search_path() const { return search_path_; }
  uint64_t get_search_path_hash() const { return search_path_hash_; }
  // In lower case, such as "read committed".
  const std::string& get_default_isolation() const { return default_isolation_; }
  bool is_default_read_only() const { return is_default_read_only_; }
  bool is_default_deferrable() const { return is_default_deferrable_; }
  // As SessionAuthorization::update_access(). "$user" in the search path follows a new name of the current user.
  void update_access(const AccessPointer& access);
  // As in SessionAuthorization. Meanwhile no role can be selected.
  void push_definer_role(DefinerRole definer);
  void pop_definer_role();
  // The schema for which pg_temp stands, which need not exist. It starts the search path, unless that names pg_temp.
  const std::string& get_temporary_schema() const { return temporary_schema_; }
  void set_temporary_schema(std::string name);
  // It follows the parameters role and session_authorization.
  SessionAuthorization& get_authorization() { return authorization_; }
  const SessionAuthorization& get_authorization() const { return authorization_; }

 private:
  struct Entry {
    std::string name;
    SettingDefinition definition;
    std::string value;
    std::string reset_value;
    std::string commit_value;    // differs from value after SET LOCAL
    std::string rollback_value;  // the value at the start of the transaction
    std::optional<std::string> reported_value;

    void set_initial_value(const std::string& initial_value) {
      value = reset_value = commit_value = rollback_value = initial_value;
    }
    Setting get_setting() const { return {name, value, definition.description}; }
  };

  const Entry* find_entry(std::string_view name) const;
  Entry& add_entry(const SettingDefinition& definition);
  Result<Entry*> find_writable_entry(std::string_view name);
  // Precedes the assignment of value, and returns its canonical form.
  Result<std::string> validate_value(const Entry& entry, std::string_view value);
  // name is defined.
  std::string_view get_value(std::string_view name) const;
  void assign_value(Entry& entry, const std::string& value, SettingScope scope);
  void end_transaction(std::string Entry::* final_value);
  void update_parsed_values();
  // kOutOfMemory unless the account can hold size_bytes more.
  Status check_memory(uint64_t size_bytes) const;
  void count_entry_memory();

  MemoryAccount* memory_;
  MemoryCharge entry_memory_;
  std::vector<Entry> entries_;  // a common parameter has none until it is set, unless it is reported
  Mark current_mark_;           // shared by savepoints until the next change
  uint64_t committed_version_ = 1;
  bool has_provisional_changes_ = false;
  bool has_unreported_changes_ = true;

  TextOptions text_options_;
  Duration statement_timeout_{};
  Duration lock_timeout_{};
  // The connection's timer reads these three while set_config() may run in a DetachableSection.
  std::atomic<Duration> idle_in_transaction_timeout_{};
  std::atomic<Duration> idle_session_timeout_{};
  std::atomic<Duration> transaction_timeout_{};
  uint64_t row_budget_ = 0;
  std::string temporary_schema_;
  SearchPath search_path_;
  uint64_t search_path_hash_ = 0;
  std::string default_isolation_;
  bool is_default_read_only_ = false;
  bool is_default_deferrable_ = false;
  SessionAuthorization authorization_;
};

}  // namespace sidedb
