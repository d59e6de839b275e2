// Error codes. Each is a packed SQLSTATE, so any error can be sent to a SQL client as it is.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace sidedb {

// Packs the five characters of sqlstate, six bits each.
constexpr uint32_t pack_sqlstate(std::string_view sqlstate) {
  uint32_t packed = 0;
  for (const char character : sqlstate) packed = packed << 6 | ((character - '0') & 63);
  return packed;
}

enum class ErrorCode : uint32_t {
  // PostgreSQL's codes.
  kSuccessfulCompletion = pack_sqlstate("00000"),
  kWarning = pack_sqlstate("01000"),
  kPrivilegeNotRevoked = pack_sqlstate("01006"),
  kPrivilegeNotGranted = pack_sqlstate("01007"),
  kConnectionFailure = pack_sqlstate("08006"),
  kOutcomeUnknown = pack_sqlstate("08007"),
  kProtocolViolation = pack_sqlstate("08P01"),
  kFeatureNotSupported = pack_sqlstate("0A000"),
  kInvalidGrantOperation = pack_sqlstate("0LP01"),
  kStackedDiagnosticsWithoutHandler = pack_sqlstate("0Z002"),
  kCaseNotFound = pack_sqlstate("20000"),
  kCardinalityViolation = pack_sqlstate("21000"),
  kDataException = pack_sqlstate("22000"),
  kStringDataRightTruncation = pack_sqlstate("22001"),
  kNumericValueOutOfRange = pack_sqlstate("22003"),
  kNullValueNotAllowed = pack_sqlstate("22004"),
  kErrorInAssignment = pack_sqlstate("22005"),
  kInvalidDatetimeFormat = pack_sqlstate("22007"),
  kDatetimeFieldOverflow = pack_sqlstate("22008"),
  kInvalidTimeZoneDisplacement = pack_sqlstate("22009"),
  kInvalidUseOfEscapeCharacter = pack_sqlstate("2200C"),
  kSequenceLimitExceeded = pack_sqlstate("2200H"),
  kSubstringError = pack_sqlstate("22011"),
  kDivisionByZero = pack_sqlstate("22012"),
  kInvalidPrecedingOrFollowingSize = pack_sqlstate("22013"),
  kInvalidArgumentForNtile = pack_sqlstate("22014"),
  kIntervalFieldOverflow = pack_sqlstate("22015"),
  kInvalidArgumentForNthValue = pack_sqlstate("22016"),
  kInvalidRegularExpression = pack_sqlstate("2201B"),
  kInvalidArgumentForLogarithm = pack_sqlstate("2201E"),
  kInvalidArgumentForPower = pack_sqlstate("2201F"),
  kInvalidArgumentForWidthBucket = pack_sqlstate("2201G"),
  kInvalidRowCountInLimit = pack_sqlstate("2201W"),
  kInvalidRowCountInOffset = pack_sqlstate("2201X"),
  kCharacterNotInRepertoire = pack_sqlstate("22021"),
  kInvalidParameterValue = pack_sqlstate("22023"),
  kInvalidEscapeSequence = pack_sqlstate("22025"),
  kArraySubscriptError = pack_sqlstate("2202E"),
  kInvalidTextRepresentation = pack_sqlstate("22P02"),
  kInvalidBinaryRepresentation = pack_sqlstate("22P03"),
  kBadCopyFileFormat = pack_sqlstate("22P04"),
  kUntranslatableCharacter = pack_sqlstate("22P05"),
  kNotNullViolation = pack_sqlstate("23502"),
  kForeignKeyViolation = pack_sqlstate("23503"),
  kUniqueViolation = pack_sqlstate("23505"),
  kCheckViolation = pack_sqlstate("23514"),
  kInvalidCursorState = pack_sqlstate("24000"),
  kActiveSqlTransaction = pack_sqlstate("25001"),
  kReadOnlySqlTransaction = pack_sqlstate("25006"),
  kNoActiveSqlTransaction = pack_sqlstate("25P01"),
  kInFailedSqlTransaction = pack_sqlstate("25P02"),
  kIdleInTransactionSessionTimeout = pack_sqlstate("25P03"),
  kTransactionTimeout = pack_sqlstate("25P04"),
  kInvalidSqlStatementName = pack_sqlstate("26000"),
  kTriggeredDataChangeViolation = pack_sqlstate("27000"),
  kInvalidAuthorization = pack_sqlstate("28000"),
  kInvalidPassword = pack_sqlstate("28P01"),
  kDependentObjectsStillExist = pack_sqlstate("2BP01"),
  kFunctionExecutedNoReturnStatement = pack_sqlstate("2F005"),
  kInvalidCursorName = pack_sqlstate("34000"),
  kExternalRoutineInvocationException = pack_sqlstate("39000"),
  kInvalidSavepointSpecification = pack_sqlstate("3B001"),
  kInvalidCatalogName = pack_sqlstate("3D000"),
  kInvalidSchemaName = pack_sqlstate("3F000"),
  kSerializationFailure = pack_sqlstate("40001"),
  kDeadlockDetected = pack_sqlstate("40P01"),
  kInsufficientPrivilege = pack_sqlstate("42501"),
  kSyntaxError = pack_sqlstate("42601"),
  kInvalidName = pack_sqlstate("42602"),
  kDuplicateColumn = pack_sqlstate("42701"),
  kAmbiguousColumn = pack_sqlstate("42702"),
  kUndefinedColumn = pack_sqlstate("42703"),
  kUndefinedObject = pack_sqlstate("42704"),
  kDuplicateObject = pack_sqlstate("42710"),
  kDuplicateAlias = pack_sqlstate("42712"),
  kDuplicateFunction = pack_sqlstate("42723"),
  kAmbiguousFunction = pack_sqlstate("42725"),
  kGroupingError = pack_sqlstate("42803"),
  kDatatypeMismatch = pack_sqlstate("42804"),
  kWrongObjectType = pack_sqlstate("42809"),
  kInvalidForeignKey = pack_sqlstate("42830"),
  kCannotCoerce = pack_sqlstate("42846"),
  kUndefinedFunction = pack_sqlstate("42883"),
  kGeneratedAlways = pack_sqlstate("428C9"),
  kReservedName = pack_sqlstate("42939"),
  kUndefinedTable = pack_sqlstate("42P01"),
  kUndefinedParameter = pack_sqlstate("42P02"),
  kDuplicateCursor = pack_sqlstate("42P03"),
  kDuplicateDatabase = pack_sqlstate("42P04"),
  kDuplicatePreparedStatement = pack_sqlstate("42P05"),
  kDuplicateSchema = pack_sqlstate("42P06"),
  kDuplicateTable = pack_sqlstate("42P07"),
  kAmbiguousParameter = pack_sqlstate("42P08"),
  kAmbiguousAlias = pack_sqlstate("42P09"),
  kInvalidColumnReference = pack_sqlstate("42P10"),
  kInvalidCursorDefinition = pack_sqlstate("42P11"),
  kInvalidFunctionDefinition = pack_sqlstate("42P13"),
  kInvalidTableDefinition = pack_sqlstate("42P16"),
  kInvalidObjectDefinition = pack_sqlstate("42P17"),
  kIndeterminateDatatype = pack_sqlstate("42P18"),
  kInvalidRecursion = pack_sqlstate("42P19"),
  kWindowingError = pack_sqlstate("42P20"),
  kInsufficientResources = pack_sqlstate("53000"),
  kDiskFull = pack_sqlstate("53100"),
  kOutOfMemory = pack_sqlstate("53200"),
  kTooManyConnections = pack_sqlstate("53300"),
  kProgramLimitExceeded = pack_sqlstate("54000"),
  kStatementTooComplex = pack_sqlstate("54001"),
  kTooManyColumns = pack_sqlstate("54011"),
  kTooManyArguments = pack_sqlstate("54023"),
  kObjectNotInPrerequisiteState = pack_sqlstate("55000"),
  kObjectInUse = pack_sqlstate("55006"),
  kCannotChangeRuntimeParameter = pack_sqlstate("55P02"),
  kLockNotAvailable = pack_sqlstate("55P03"),
  kQueryCanceled = pack_sqlstate("57014"),
  kAdminShutdown = pack_sqlstate("57P01"),
  kCannotConnectNow = pack_sqlstate("57P03"),
  kIdleSessionTimeout = pack_sqlstate("57P05"),
  kIoError = pack_sqlstate("58030"),
  kUndefinedFile = pack_sqlstate("58P01"),
  kSnapshotTooOld = pack_sqlstate("72000"),
  kConfigFileError = pack_sqlstate("F0000"),
  kRaiseException = pack_sqlstate("P0001"),
  kNoDataFound = pack_sqlstate("P0002"),
  kTooManyRows = pack_sqlstate("P0003"),
  kAssertFailure = pack_sqlstate("P0004"),
  kInternalError = pack_sqlstate("XX000"),
  kDataCorrupted = pack_sqlstate("XX001"),

  // Conditions between nodes.
  // The peer is unreachable or not ready. The request may have been executed.
  kUnavailable = pack_sqlstate("SD001"),
  // No response before the timeout. The request may have been executed.
  kTimeout = pack_sqlstate("SD002"),
  // The node is not, or is no longer, the primary.
  kNotPrimary = pack_sqlstate("SD003"),
  // The page server has not applied the requested LSN.
  kReplicaBehind = pack_sqlstate("SD004"),
  // The page server has no usable replica for the key: refresh the shard map.
  kWrongServer = pack_sqlstate("SD005"),
  // The requested log position was dropped.
  kLogTruncated = pack_sqlstate("SD006"),
  // A conditional catalog change is out of date: read the catalog again.
  kPreconditionFailed = pack_sqlstate("SD007"),
  // The seal is missing or was invalidated: prepare and seal again.
  kLoadNotSealed = pack_sqlstate("SD008"),
  // The load was aborted.
  kLoadAborted = pack_sqlstate("SD009"),
};

std::string format_sqlstate(ErrorCode code);

// True if the same operation may succeed later without a change of its input.
bool is_retryable(ErrorCode code);

}  // namespace sidedb
