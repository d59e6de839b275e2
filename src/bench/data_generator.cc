#include "bench/data_generator.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include <bit>
#include <chrono>
#include <vector>

// The order of the random draws defines the data, so no expression makes two of them.

namespace sidedb {
namespace {

using absl::StrAppend;
using WordList = std::vector<std::string_view>;

constexpr int64_t kFirstBookingEpochSeconds = 1'640'995'200;  // 2022-01-01
constexpr int64_t kSecondsPerDay = 86'400;
constexpr int64_t kHistorySeconds = 5 * 365 * kSecondsPerDay;
constexpr size_t kCsvPieceBytes = 1 << 20;

const WordList kStatuses{"DELIVERED", "IN_TRANSIT", "CONFIRMED", "CUSTOMS_HOLD", "REQUESTED", "CANCELLED"};
const WordList kPorts{"CNSHA", "SGSIN", "NLRTM", "USLAX", "CNNGB", "KRPUS", "DEHAM", "BEANR", "AEJEA", "USNYC",
                      "MYPKG", "VNSGN", "ESVLC", "BRSSZ", "INNSA", "GBFXT", "JPTYO", "MAPTM", "AUSYD", "ZADUR"};
const WordList kCarriers{"ARCU", "BLTU", "CRSU", "DLPU", "EQXU", "FJDU", "GLFU", "HRZU", "IONU", "JDEU"};
const WordList kContainerTypes{"45G1", "22G1", "42G1", "45R1", "22T6", "42U1"};
const WordList kCurrencies{"USD", "EUR", "CNY", "SGD", "GBP"};
const WordList kIncoterms{"FOB", "CIF", "EXW", "DAP", "FCA", "DDP"};
const WordList kSyllables{"an",  "ber", "cor", "dal",  "en",  "fal", "gar", "hol", "is",  "jun", "kel", "lin", "mar",
                          "nor", "os",  "pel", "quin", "ros", "sun", "tor", "ul",  "ven", "wes", "yan", "zür", "são"};
const WordList kIndustries{"Trading",   "Logistics",     "Manufacturing", "Electronics",      "Textiles",
                           "Chemicals", "Food Products", "Machinery",     "Automotive Parts", "Furniture"};
const WordList kLegalForms{"Co. Ltd.", "Inc.", "GmbH", "B.V.", "Pte. Ltd.", "S.A.", "LLC"};
const WordList kStreetTypes{"Road", "Street", "Avenue", "Industrial Park", "Boulevard", "Harbour Drive"};
const WordList kCities{
    "Shanghai, China",  "Singapore, Singapore", "Rotterdam, Netherlands", "Los Angeles, United States",
    "Hamburg, Germany", "Busan, South Korea",   "Antwerp, Belgium",       "Dubai, United Arab Emirates",
    "Valencia, Spain",  "São Paulo, Brazil",    "Mumbai, India"};
const WordList kPackages{"cartons", "pallets", "crates", "drums", "bales", "rolls"};
const WordList kGoods{"consumer electronics and accessories",
                      "flat-packed wooden furniture",
                      "cotton garments",
                      "automotive brake components",
                      "frozen seafood",
                      "polyethylene granules",
                      "ceramic floor tiles",
                      "lithium battery modules",
                      "green coffee beans",
                      "stainless steel fasteners",
                      "solar panels"};
const WordList kNoteSentences{"Notify the consignee before arrival", "Freight prepaid",
                              "Shipper's load, stow and count",      "Customs inspection requested",
                              "Keep dry and away from heat",         "Rolled to the next sailing",
                              "Original bill of lading required",    "Marked \"fragile\" on all sides"};

uint64_t hash_integer(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

class Random {
 public:
  explicit Random(uint64_t seed) : state_(hash_integer(seed)) {}
  uint64_t draw_bits() { return hash_integer(state_ += 0x9e3779b97f4a7c15); }
  uint64_t draw_uniform(uint64_t bound) { return draw_bits() % bound; }
  uint64_t draw_skewed(uint64_t bound) { return draw_uniform(1 + draw_uniform(1 + draw_uniform(bound))); }
  std::string_view draw_word(const WordList& words) { return words[draw_uniform(1 + draw_uniform(words.size()))]; }

 private:
  uint64_t state_;
};

void append_padded(std::string& output, uint64_t value, int width, uint64_t base = 10) {
  output.resize(output.size() + width);
  for (int i = 1; i <= width; ++i, value /= base) output[output.size() - i] = "0123456789abcdef"[value % base];
}

void append_decimal(std::string& output, int64_t hundredths) {
  StrAppend(&output, hundredths / 100, ".");
  append_padded(output, hundredths % 100, 2);
}

void append_date(std::string& output, int64_t epoch_seconds) {
  const std::chrono::year_month_day date{std::chrono::sys_days{std::chrono::days{epoch_seconds / kSecondsPerDay}}};
  StrAppend(&output, int{date.year()});
  append_padded(output += '-', unsigned{date.month()}, 2);
  append_padded(output += '-', unsigned{date.day()}, 2);
}

void append_timestamp(std::string& output, int64_t epoch_seconds) {
  append_date(output, epoch_seconds);
  append_padded(output += ' ', epoch_seconds / 3600 % 24, 2);
  append_padded(output += ':', epoch_seconds / 60 % 60, 2);
  append_padded(output += ':', epoch_seconds % 60, 2);
  output += "+00";
}

void append_uuid(std::string& output, Random& random) {
  for (const int width : {8, 4, 4, 4}) {
    append_padded(output, random.draw_bits(), width, 16);
    output += '-';
  }
  append_padded(output, random.draw_bits(), 12, 16);
}

void append_name(std::string& output, Random& random) {
  const size_t start = output.size();
  for (uint64_t count = 2 + random.draw_uniform(2); count > 0; --count) output += random.draw_word(kSyllables);
  output[start] -= 'a' - 'A';
}

void generate_company(uint64_t company_id, std::string& name, std::string& address) {
  Random random(~company_id);
  append_name(name, random);
  StrAppend(&name, " ", random.draw_word(kIndustries), " ");
  name += random.draw_word(kLegalForms);
  StrAppend(&address, 1 + random.draw_uniform(400), " ");
  append_name(address, random);
  StrAppend(&address, " ", random.draw_word(kStreetTypes), ", ");
  StrAppend(&address, 10'000 + random.draw_uniform(90'000), " ");
  address += random.draw_word(kCities);
}

void append_commodity(std::string& output, Random& random) {
  StrAppend(&output, 1 + random.draw_skewed(900), " ");
  StrAppend(&output, random.draw_word(kPackages), " said to contain ");
  StrAppend(&output, random.draw_word(kGoods), " HS ");
  append_padded(output, random.draw_skewed(5000) * 197, 6);
}

void append_notes(std::string& output, Random& random) {
  if (random.draw_uniform(10) == 0) return;
  for (uint64_t count = 1 + random.draw_uniform(3); count > 0; --count)
    StrAppend(&output, random.draw_word(kNoteSentences), ". ");
  output += random.draw_uniform(100) == 0 ? "\nSee attachment." : "No further remarks.";
}

uint64_t count_customers(uint64_t table_rows) { return std::max<uint64_t>(1, table_rows / kShipmentsPerCustomer); }

void append_csv_record(std::string& output, const Shipment& shipment) {
  for (size_t column = 0; column < kShipmentColumnCount; ++column) {
    const std::string& field = shipment.fields[column];
    if (column == kHazardous) {
      output += field == "t" ? "true" : "false";
    } else if (column == kShipperAddress || column == kConsigneeAddress || (column == kNotes && !field.empty())) {
      StrAppend(&output, "\"", absl::StrReplaceAll(field, {{"\"", "\"\""}}), "\"");
    } else {
      output += field;
    }
    output += column + 1 < kShipmentColumnCount ? ',' : '\n';
  }
}

// A Feistel network with cycle walking.
uint64_t apply_permutation(uint64_t index, uint64_t size, uint64_t seed, bool is_inverse) {
  const int half_bits = (std::bit_width(size) + 1) / 2;
  const uint64_t mask = (uint64_t{1} << half_bits) - 1;
  do {
    uint64_t left = index >> half_bits, right = index & mask;
    if (is_inverse) std::swap(left, right);
    for (uint64_t round = 0; round < 4; ++round) {
      left ^= hash_integer(right + hash_integer(seed * 4 + (is_inverse ? 3 - round : round))) & mask;
      std::swap(left, right);
    }
    if (is_inverse) std::swap(left, right);
    index = left << half_bits | right;
  } while (index >= size);
  return index;
}

}  // namespace

uint64_t permute_index(uint64_t index, uint64_t size, uint64_t seed) {
  return apply_permutation(index, size, seed, false);
}

bool ShipmentSet::has_shipment(uint64_t shipment_id) const {
  if (shipment_id == 0 || shipment_id > get_key_count()) return false;
  const uint64_t index = shipment_id - 1;
  return (refresh_id == 0 ? index : apply_permutation(index, get_key_count(), refresh_id, true)) < get_row_count();
}

uint64_t generate_customer_id(uint64_t shipment_id, uint64_t table_rows) {
  return 1 + Random(shipment_id).draw_skewed(count_customers(table_rows));
}

void generate_shipment(uint64_t shipment_id, uint64_t table_rows, uint64_t refresh_id, Shipment& shipment) {
  Random stable(shipment_id);  // columns that no refresh changes
  Random refreshed(hash_integer(shipment_id) + refresh_id);
  auto& fields = shipment.fields;
  for (std::string& field : fields) field.clear();

  const uint64_t customer_count = count_customers(table_rows);
  shipment.customer_id = 1 + stable.draw_skewed(customer_count);
  const int64_t booked_at = kFirstBookingEpochSeconds +
                            static_cast<int64_t>(static_cast<double>(shipment_id) / table_rows * kHistorySeconds) +
                            stable.draw_uniform(3600);
  const int64_t departure = booked_at + stable.draw_uniform(30) * kSecondsPerDay;
  fields[kOriginPort] = stable.draw_word(kPorts);
  fields[kDestinationPort] = stable.draw_word(kPorts);
  fields[kCarrierCode] = stable.draw_word(kCarriers);
  fields[kContainerType] = stable.draw_word(kContainerTypes);
  shipment.container_count = 1 + stable.draw_skewed(20);
  fields[kCurrency] = stable.draw_word(kCurrencies);
  fields[kIncoterm] = stable.draw_word(kIncoterms);
  fields[kHazardous] = stable.draw_uniform(25) == 0 ? "t" : "f";
  append_padded(fields[kBookingReference] = "CR-", stable.draw_bits(), 10, 16);
  append_uuid(fields[kTrackingId], stable);
  generate_company(shipment.customer_id, fields[kShipperName], fields[kShipperAddress]);
  generate_company(customer_count + 1 + stable.draw_skewed(customer_count * 4), fields[kConsigneeName],
                   fields[kConsigneeAddress]);
  append_commodity(fields[kCommodity], stable);

  shipment.voyage_id = 1 + refreshed.draw_skewed(kVoyageCount);
  fields[kStatus] = refreshed.draw_word(kStatuses);
  shipment.gross_weight_hundredths = 100'000 + refreshed.draw_uniform(2'500'000);
  shipment.price_hundredths = 40'000 + refreshed.draw_skewed(3'000'000);
  shipment.transit_seconds = 0;
  if (refreshed.draw_uniform(20) != 0) {
    const int64_t arrival = departure + (120 + refreshed.draw_uniform(900)) * 3600;
    shipment.transit_seconds = arrival - departure / kSecondsPerDay * kSecondsPerDay;
    append_timestamp(fields[kEstimatedArrival], arrival);
  }
  append_notes(fields[kNotes], refreshed);

  shipment.revision = 0;
  StrAppend(&fields[kShipmentId], shipment_id);
  StrAppend(&fields[kCustomerId], shipment.customer_id);
  StrAppend(&fields[kVoyageId], shipment.voyage_id);
  StrAppend(&fields[kContainerCount], shipment.container_count);
  append_decimal(fields[kGrossWeight], shipment.gross_weight_hundredths);
  append_decimal(fields[kPrice], shipment.price_hundredths);
  append_timestamp(fields[kBookedAt], booked_at);
  append_date(fields[kDepartureDate], departure);
  fields[kRevision] = "0";
  StrAppend(&fields[kRefreshId], refresh_id);
}

Voyage generate_voyage(uint64_t voyage_id) {
  Random random(voyage_id);
  Voyage voyage{"MV "};
  append_name(voyage.vessel_name, random);
  StrAppend(&voyage.trade_lane, random.draw_word(kPorts), "-");
  voyage.trade_lane += random.draw_word(kPorts);
  return voyage;
}

Status write_shipments_csv(const ShipmentSet& set, uint64_t part_index, uint64_t part_count, const CsvSink& sink) {
  std::string piece =
      "shipment_id,customer_id,voyage_id,status,origin_port,destination_port,carrier_code,container_type,"
      "container_count,gross_weight_kg,price,currency,incoterm,hazardous,booked_at,departure_date,"
      "estimated_arrival,booking_reference,tracking_id,shipper_name,shipper_address,consignee_name,"
      "consignee_address,commodity,notes,revision,refresh_id\n";
  Shipment shipment;
  const uint64_t end_index = set.get_row_count() * (part_index + 1) / part_count;
  for (uint64_t row_index = set.get_row_count() * part_index / part_count; row_index < end_index; ++row_index) {
    generate_shipment(set.get_shipment_id(row_index), set.table_rows, set.refresh_id, shipment);
    append_csv_record(piece, shipment);
    if (piece.size() < kCsvPieceBytes) continue;
    SIDEDB_TRY(sink(piece));
    piece.clear();
  }
  return sink(piece);
}

Status write_voyages_csv(const CsvSink& sink) {
  std::string contents = "voyage_id,vessel_name,trade_lane,booked_containers\n";
  for (uint64_t voyage_id = 1; voyage_id <= kVoyageCount; ++voyage_id) {
    const Voyage voyage = generate_voyage(voyage_id);
    StrAppend(&contents, voyage_id, ",", voyage.vessel_name, ",", voyage.trade_lane, ",0\n");
  }
  return sink(contents);
}

}  // namespace sidedb
