// Encoders of the messages that a server sends.
#pragma once

#include <span>

#include "types/cell.h"
#include "types/text_format.h"

namespace sidedb {

enum class Severity : uint8_t { kNotice, kWarning, kError, kFatal };
enum class WireFormat : uint8_t { kText, kBinary };

struct ResultColumn {
  std::string name;
  SqlType type;  // any OID; the values of an unsupported type are strings in text form
  // Of the table column that this one shows unchanged; otherwise zero. They are not compared.
  uint32_t table_oid = 0;
  uint16_t column_number = 0;

  bool operator==(const ResultColumn& other) const { return name == other.name && type == other.type; }
};

// Appends an ErrorResponse or, below kError, a NoticeResponse.
void append_notification_message(std::string& output, uint32_t process_id, std::string_view channel,
                                 std::string_view payload);
void append_error_message(std::string& output, Severity severity, const Error& error);

struct CopyFormat;

// Encodes the rows of one result as messages. It views the portal; a copy may be used on any thread.
struct DataRowEncoder {
  std::span<const ResultColumn> columns;
  std::span<const WireFormat> formats;  // one per column
  TextOptions text_options;
  const CopyFormat* copy_format = nullptr;  // if set, the messages are CopyData instead of DataRow

  // One value per column. It may fail, leaving output as it was, if check_interruption() does.
  Status append_row(std::string& output, std::span<const Value> values) const;
  // The body of a DataRow.
  void append_fields(std::string& output, std::span<const Value> values) const;
};

// Empty formats mean text.
void append_row_description(std::string& output, std::span<const ResultColumn> columns,
                            std::span<const WireFormat> formats);
void append_command_complete(std::string& output, std::string_view command, std::optional<uint64_t> row_count);

}  // namespace sidedb
