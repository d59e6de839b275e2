#include "duckdb_adapter/supported_functions.h"

#include <absl/strings/str_split.h>

#include <algorithm>

namespace sidedb {
namespace {

constexpr std::string_view kFunctionNames =
    // Aggregates.
    "avg bit_and bit_or bool_and bool_or corr count covar_pop covar_samp max min mode percentile_cont percentile_disc "
    "regr_intercept regr_slope stddev stddev_pop stddev_samp string_agg sum var_pop var_samp variance "
    // Window functions.
    "cume_dist dense_rank first_value lag last_value lead nth_value ntile percent_rank rank row_number "
    // Numbers.
    "abs acos asin atan atan2 cbrt ceil ceiling cos degrees exp floor ln log log10 mod pi pow power radians random "
    "round sign sin sqrt tan trunc "
    // Strings.
    "ascii btrim char_length character_length concat concat_ws left length like_escape lower lpad ltrim md5 "
    "octet_length position regexp_replace repeat replace reverse right rpad rtrim split_part starts_with strpos substr "
    "substring translate upper "
    // Dates and times.
    "age date_part date_trunc extract isfinite make_date timezone to_timestamp "
    // The session.
    "current_database current_schema now pg_backend_pid pg_is_in_recovery sidedb_snapshot_lsn statement_timestamp "
    "transaction_timestamp version "
    // Others.
    "gen_random_uuid generate_series unnest";

constexpr std::string_view kOperatorSymbols =
    "= <> < <= > >= + - * / % ^ & | << >> || ~ ~* !~ !~* ~~ ~~* !~~ !~~* -> ->>";

bool contains_word(std::string_view words, std::string_view word) {
  const auto candidates = absl::StrSplit(words, ' ');
  return std::find(candidates.begin(), candidates.end(), word) != candidates.end();
}

}  // namespace

bool is_supported_function(std::string_view name) { return contains_word(kFunctionNames, name); }
bool is_supported_operator(std::string_view symbol) { return contains_word(kOperatorSymbols, symbol); }

}  // namespace sidedb
