// Decoders of the messages that a client sends after startup. The results view the input.
#pragma once

#include <absl/container/inlined_vector.h>

#include "pgwire/session_handler.h"

namespace sidedb {

enum class FrontendType : char {
  kBind = 'B',
  kClose = 'C',
  kCopyData = 'd',
  kCopyDone = 'c',
  kCopyFail = 'f',
  kDescribe = 'D',
  kExecute = 'E',
  kFlush = 'H',
  kFunctionCall = 'F',
  kParse = 'P',
  kQuery = 'Q',
  kSync = 'S',
  kTerminate = 'X',
};

struct FrontendMessage {
  FrontendType type;
  std::string_view body;
};

// Removes the first message from input. nullopt if it is incomplete or its length is invalid.
std::optional<FrontendMessage> split_message(std::string_view& input);

struct ParseMessage {
  std::string_view statement_name;
  std::string_view sql;
  std::vector<TypeId> parameter_types;
};

// Empty for text throughout, one element for all values, or one element per value.
using FormatList = absl::InlinedVector<WireFormat, 32>;

inline WireFormat get_format(const FormatList& formats, size_t index) {
  return formats.empty() ? WireFormat::kText : formats[formats.size() == 1 ? 0 : index];
}

struct BindMessage {
  std::string_view portal_name;
  std::string_view statement_name;
  RawParameterList parameters;
  FormatList result_formats;
};

// Describe or Close.
struct TargetMessage {
  bool is_portal = false;
  std::string_view name;
};

struct ExecuteMessage {
  std::string_view portal_name;
  uint64_t row_limit = 0;  // the maximum of uint64_t if there is none
};

Result<std::string_view> decode_query(std::string_view body);
Result<ParseMessage> decode_parse(std::string_view body);
Status decode_bind(std::string_view body, BindMessage& message);
Result<TargetMessage> decode_target(std::string_view body);
Result<ExecuteMessage> decode_execute(std::string_view body);

}  // namespace sidedb
