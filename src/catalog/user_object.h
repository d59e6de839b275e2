// The objects of a schema that are not relations: types, functions and extensions. These types are stored in the log:
// see common/serialization.h before changing them.
#pragma once

#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "catalog/access_control.h"
#include "common/ids.h"
#include "types/sql_type.h"

namespace sidedb {

constexpr uint32_t kMaximumEnumLabelCount = 8000;

struct EnumLabel {
  std::string name;
  std::string sort_key;   // see types/enum_value.h; it never changes
  double sort_order = 0;  // only shown
  uint32_t number = 0;    // only shown; in the order of creation
};

struct EnumType {
  std::vector<EnumLabel> labels;  // in ascending order
};

// The values are those of pg_proc.proargmodes.
enum class ParameterMode : uint8_t { kIn = 'i', kOut = 'o', kInOut = 'b', kVariadic = 'v', kTable = 't' };

struct RoutineParameter {
  std::string name;
  SqlType type;
  ParameterMode mode = ParameterMode::kIn;
  std::string default_expression;

  bool is_input() const { return mode != ParameterMode::kOut && mode != ParameterMode::kTable; }
  bool is_output() const { return mode != ParameterMode::kIn && mode != ParameterMode::kVariadic; }
};

enum class RoutineLanguage : uint8_t { kInternal, kSql, kPlPgSql };

// A function or a procedure. The characters are the codes of pg_proc.
struct UserRoutine {
  RoutineLanguage language = RoutineLanguage::kInternal;
  std::string body;  // of kInternal: the name of a built-in function
  std::vector<RoutineParameter> parameters;
  SqlType result_type;
  bool returns_set = false;
  char volatility = 'v';
  bool is_strict = false;
  bool is_security_definer = false;
  bool is_procedure = false;
  std::vector<std::pair<std::string, std::string>> settings;  // that it has while it runs
  // These are only shown.
  char parallel_safety = 'u';
  bool is_leakproof = false;
  double cost = 100;
  double row_estimate = 1000;
  // The owner in AccessControl while this definition was current. Zero for kInternal, and before kClusterVersion2.
  RoleId owner;

  std::vector<TypeId> list_input_types() const;
};

struct Extension {
  std::string version;
};

struct UserObject {
  ObjectId id;
  std::string schema_name;
  std::string name;
  std::variant<EnumType, UserRoutine, Extension> definition;
  std::string comment;
  ObjectId extension;  // that it is a member of
  ObjectId database;

  const EnumType* get_enum() const { return std::get_if<EnumType>(&definition); }
  const UserRoutine* get_routine() const { return std::get_if<UserRoutine>(&definition); }
  const Extension* get_extension() const { return std::get_if<Extension>(&definition); }
  bool has_body() const { return get_routine() != nullptr && get_routine()->language != RoutineLanguage::kInternal; }
  bool is_type() const { return get_enum() != nullptr; }
};
using UserObjectPointer = std::shared_ptr<const UserObject>;

}  // namespace sidedb
