#include "types/time_zone_names.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

namespace sidedb {
namespace {

// Minutes east of Greenwich, and the abbreviations that denote them.
constexpr std::pair<int32_t, std::string_view> kStandardAbbreviations[] = {
    {-600, "HST TAHT"},
    {-570, "MART"},
    {-540, "AKST GAMT"},
    {-480, "PST"},
    {-420, "MST"},
    {-360, "CST GALT"},
    {-300, "ACT COT EST PET"},
    {-240, "AMT AST BOT"},
    {-210, "NFT NST"},
    {-180, "BRA BRT GFT PMST UYT WGT"},
    {-120, "FNT"},
    {-60, "AZOT EGT"},
    {0, "GMT UCT UT UTC WET Z ZULU"},
    {60, "CET MET MEZ WAT"},
    {120, "EET IST SAST"},
    {180, "EAT FET"},
    {210, "IRT"},
    {240, "MUT RET SCT"},
    {270, "AFT"},
    {300, "MVT PKT TFT TJT UZT"},
    {345, "NPT"},
    {360, "ALMT BDT BTT XJT"},
    {390, "MMT"},
    {420, "CXT ICT WAST"},
    {480, "AWST BNT BORT CCT HKT MYT PHT"},
    {525, "ACWST"},
    {540, "JAYT JST KST PWT"},
    {570, "ACST CAST"},
    {600, "AEST CHUT DDUT LIGT MPT PGT TRUT YAPT"},
    {630, "LHST"},
    {660, "PONT VUT"},
    {720, "FJT GILT MHT NZST NZT TVT WAKT WFT"},
    {765, "CHAST"},
    {780, "TOT"}};
constexpr std::pair<int32_t, std::string_view> kDaylightSavingAbbreviations[] = {
    {-480, "AKDT"},
    {-420, "PDT"},
    {-360, "MDT"},
    {-300, "CDT"},
    {-240, "EDT"},
    {-180, "ADT CLST PYST"},
    {-150, "NDT"},
    {-120, "BRST PMDT UYST WGST"},
    {-60, "FNST"},
    {0, "AZOST EGST"},
    {60, "BST WETDST"},
    {120, "BDST CEST CETDST MEST MESZ METDST"},
    {180, "EEST EETDST IDT"},
    {240, "MSD"},
    {300, "MUST"},
    {360, "KGST PKST UZST YEKST"},
    {420, "ALMST"},
    {480, "WADT"},
    {540, "AWSST ULAST WDT"},
    {600, "KDT"},
    {630, "ACDT ACSST CADT SADT"},
    {660, "AEDT AESST"},
    {780, "FJST NZDT"},
    {825, "CHADT"}};
// An IANA zone, and the abbreviations whose offset depends on its history.
constexpr std::pair<std::string_view, std::string_view> kVaryingAbbreviations[] = {
    {"America/Argentina/Buenos_Aires", "ARST ART"},
    {"America/Asuncion", "PYT"},
    {"America/Caracas", "VET"},
    {"America/Guyana", "GYT"},
    {"America/Santiago", "CLT"},
    {"Antarctica/Davis", "DAVT"},
    {"Antarctica/Mawson", "MAWT"},
    {"Asia/Anadyr", "ANAST ANAT"},
    {"Asia/Ashgabat", "TMT"},
    {"Asia/Baku", "AZST AZT"},
    {"Asia/Bishkek", "KGT"},
    {"Asia/Colombo", "LKT"},
    {"Asia/Irkutsk", "IRKST IRKT"},
    {"Asia/Kamchatka", "PETST PETT"},
    {"Asia/Krasnoyarsk", "KRAST KRAT"},
    {"Asia/Magadan", "MAGST MAGT"},
    {"Asia/Novosibirsk", "NOVST NOVT"},
    {"Asia/Omsk", "OMSST OMST"},
    {"Asia/Singapore", "SGT"},
    {"Asia/Tbilisi", "GEST GET"},
    {"Asia/Ulaanbaatar", "ULAT"},
    {"Asia/Vladivostok", "VLAST VLAT"},
    {"Asia/Yakutsk", "YAKST YAKT"},
    {"Asia/Yekaterinburg", "YEKT"},
    {"Asia/Yerevan", "AMST"},
    {"Atlantic/Stanley", "FKST FKT"},
    {"Australia/Lord_Howe", "LHDT"},
    {"Europe/Moscow", "MSK"},
    {"Europe/Volgograd", "VOLT"},
    {"Indian/Chagos", "IOT"},
    {"Pacific/Easter", "EASST EAST"},
    {"Pacific/Fakaofo", "TKT"},
    {"Pacific/Kiritimati", "LINT"},
    {"Pacific/Kosrae", "KOST"},
    {"Pacific/Niue", "NUT"},
    {"Pacific/Rarotonga", "CKT"}};

struct Abbreviation {
  TimeZone fixed_zone;  // created once, because that takes a mutex that all threads share
  bool is_daylight_saving = false;
  std::string_view zone_name;  // in place of fixed_zone
};

absl::flat_hash_map<std::string_view, Abbreviation> index_abbreviations() {
  absl::flat_hash_map<std::string_view, Abbreviation> abbreviations;
  const auto add_abbreviations = [&](std::string_view names, const Abbreviation& meaning) {
    for (const std::string_view name : absl::StrSplit(names, ' ')) abbreviations.emplace(name, meaning);
  };
  for (const auto& [minutes, names] : kStandardAbbreviations)
    add_abbreviations(names, {absl::FixedTimeZone(minutes * 60)});
  for (const auto& [minutes, names] : kDaylightSavingAbbreviations)
    add_abbreviations(names, {.fixed_zone = absl::FixedTimeZone(minutes * 60), .is_daylight_saving = true});
  for (const auto& [zone_name, names] : kVaryingAbbreviations) add_abbreviations(names, {.zone_name = zone_name});
  return abbreviations;
}

// The offset of the abbreviation's latest use up to timestamptz, or else of its first use. If the zone's history never
// uses it, the offset is the zone's own.
int64_t find_offset_microseconds(const NamedTimeZone& zone, int64_t timestamptz) {
  const TimeZone time_zone = zone.time_zone;
  const absl::Time time = absl::FromUnixMicros(kUnixEpochOffsetMicroseconds) + absl::Microseconds(timestamptz);
  const auto is_in_use = [&](absl::Time other) { return time_zone.At(other).zone_abbr == zone.varying_abbreviation; };
  absl::Time use = time;
  TimeZone::CivilTransition transition;
  while (!is_in_use(use) && time_zone.PrevTransition(use + absl::Seconds(1), &transition))
    use = time_zone.At(transition.to).trans - absl::Seconds(1);
  while (!is_in_use(use) && time_zone.NextTransition(use, &transition)) use = time_zone.At(transition.to).trans;
  return time_zone.At(is_in_use(use) ? use : time).offset * kMicrosecondsPerSecond;
}

}  // namespace

Result<int64_t> NamedTimeZone::convert_utc_to_local(int64_t timestamptz) const {
  if (varying_abbreviation.empty() || !is_finite_timestamp(timestamptz))
    return sidedb::convert_utc_to_local(timestamptz, time_zone);
  return check_timestamp_range(Int128{timestamptz} + find_offset_microseconds(*this, timestamptz));
}

Result<int64_t> NamedTimeZone::convert_local_to_utc(int64_t timestamp) const {
  SIDEDB_ASSIGN(const int64_t timestamptz, sidedb::convert_local_to_utc(timestamp, time_zone));
  if (varying_abbreviation.empty() || !is_finite_timestamp(timestamp)) return timestamptz;
  return check_timestamp_range(Int128{timestamp} - find_offset_microseconds(*this, timestamptz));
}

std::optional<NamedTimeZone> find_time_zone_abbreviation(std::string_view name) {
  static const auto kAbbreviations = index_abbreviations();
  const auto found = kAbbreviations.find(absl::AsciiStrToUpper(name));
  if (found == kAbbreviations.end()) return std::nullopt;
  const Abbreviation& meaning = found->second;
  if (meaning.zone_name.empty()) return NamedTimeZone{meaning.fixed_zone, "", meaning.is_daylight_saving};
  const Result<TimeZone> time_zone = load_time_zone(meaning.zone_name);
  return time_zone ? std::optional(NamedTimeZone{*time_zone, found->first}) : std::nullopt;
}

Result<NamedTimeZone> resolve_time_zone(std::string_view name) {
  // Abseil's own cache has one mutex for all threads.
  thread_local std::pair<std::string, NamedTimeZone> latest{"UTC", {}};
  if (latest.first == name) return latest.second;
  std::optional<NamedTimeZone> zone = find_time_zone_abbreviation(name);
  if (!zone) {
    SIDEDB_ASSIGN(zone.emplace().time_zone, load_time_zone(name));
  }
  latest = {std::string(name), *zone};
  return *zone;
}

}  // namespace sidedb
