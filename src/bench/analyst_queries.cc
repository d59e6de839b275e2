#include "bench/analyst_queries.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <cmath>

namespace sidedb {
namespace {

// The greatest customers have the smallest ids, by a wide margin: the 100th has twice the shipments of this one. A
// later customer in an answer counts as a wrong answer at the end.
constexpr uint64_t kLastTrackedCustomer = 2'000;

struct Literals {
  int64_t minimum_weight;
  int64_t minimum_transit_days;
  size_t customer_limit;
  std::string_view excluded_container_type;
  std::string_view city;
};

constexpr std::array<Literals, kQueryVariantCount> kLiterals{{
    {1500, 20, 100, "42U1", "Hamburg"},
    {1550, 21, 101, "22T6", "Busan"},
    {1450, 19, 99, "45R1", "Antwerp"},
    {1600, 22, 102, "42G1", "Los Angeles"},
}};

const std::string& get_trade_lane(uint64_t voyage_id) {
  static const std::vector<std::string> trade_lanes = [] {
    std::vector<std::string> lanes(kVoyageCount + 1);
    for (uint64_t id = 1; id <= kVoyageCount; ++id) lanes[id] = generate_voyage(id).trade_lane;
    return lanes;
  }();
  return trade_lanes.at(voyage_id);
}

std::pair<std::string, GroupTotals> parse_group(AnalystQuery query, const SqlRow& row) {
  std::string key(row.get_text(0));
  switch (query) {
    case kLaneRevenue:
      return {absl::StrCat(key, "|", row.get_text(1)), {row.get_integer(2), row.get_integer(3)}};
    case kCarrierWeights: {
      // The average has enough digits to recover the sum.
      const long double average = std::strtold(row.get_text(3).data(), nullptr);
      return {absl::StrCat(key, "|", row.get_text(1)),
              {row.get_integer(2), std::llround(average * 100 * row.get_integer(2))}};
    }
    case kTopCustomers:
    case kLaneContainers:
      return {key, {0, row.get_integer(1)}};
    case kCustomsCases:
      return {key, {row.get_integer(1), 0}};
    default:
      if (row.get_text(3) != "0") key = absl::StrCat("container_difference ", row.get_text(3));
      return {key, {row.get_integer(1), row.get_integer(2)}};
  }
}

}  // namespace

std::string format_analyst_query(AnalystQuery query, size_t variant) {
  const Literals& literals = kLiterals.at(variant);
  switch (query) {
    case kLaneRevenue:
      return fmt::format(
          "SELECT origin_port, destination_port, count(*), sum(price) FROM shipments WHERE status <> 'CANCELLED' AND "
          "gross_weight_kg > {} GROUP BY 1, 2 ORDER BY 1, 2;",
          literals.minimum_weight);
    case kCarrierWeights:
      return fmt::format(
          "SELECT carrier_code, date_trunc('month', departure_date) AS month, count(*), avg(gross_weight_kg) FROM "
          "shipments WHERE estimated_arrival > departure_date + {} GROUP BY 1, 2 ORDER BY 1, 2;",
          literals.minimum_transit_days);
    case kTopCustomers:
      return fmt::format(
          "SELECT customer_id, sum(price) AS revenue FROM shipments WHERE currency = 'USD' GROUP BY 1 ORDER BY 2 DESC, "
          "1 "
          "LIMIT {};",
          literals.customer_limit);
    case kLaneContainers:
      return fmt::format(
          "SELECT v.trade_lane, sum(s.container_count) FROM shipments s JOIN voyages v USING (voyage_id) WHERE "
          "s.container_type <> '{}' GROUP BY 1 ORDER BY 1;",
          literals.excluded_container_type);
    case kCustomsCases:
      return fmt::format(
          "SELECT incoterm, count(*) FROM shipments WHERE commodity LIKE '%lithium%' AND notes LIKE '%Customs%' AND "
          "consignee_address LIKE '%{}%' GROUP BY 1 ORDER BY 1;",
          literals.city);
    default:
      return "SELECT refresh_id, count(*), sum(revision), (SELECT sum(booked_containers) FROM voyages) - (SELECT "
             "coalesce(sum(container_count), 0) FROM booking_events) AS container_difference FROM shipments GROUP BY 1 "
             "ORDER BY 1;";
  }
}

void accumulate_shipment(AnalystQuery query, size_t variant, const Shipment& shipment, int64_t sign, GroupMap& groups) {
  const Literals& literals = kLiterals[variant];
  const auto& fields = shipment.fields;
  const auto add_to_group = [&](std::string_view key, int64_t row_count, int64_t value) {
    GroupTotals& totals = groups[key];
    totals.row_count += sign * row_count;
    totals.sum += sign * value;
  };
  if (query == kLaneRevenue && fields[kStatus] != "CANCELLED" &&
      shipment.gross_weight_hundredths > literals.minimum_weight * 100) {
    add_to_group(absl::StrCat(fields[kOriginPort], "|", fields[kDestinationPort]), 1, shipment.price_hundredths);
  } else if (query == kCarrierWeights && shipment.transit_seconds > literals.minimum_transit_days * 86'400) {
    add_to_group(absl::StrCat(fields[kCarrierCode], "|", fields[kDepartureDate].substr(0, 8), "01 00:00:00+00"), 1,
                 shipment.gross_weight_hundredths);
  } else if (query == kTopCustomers && shipment.customer_id <= kLastTrackedCustomer && fields[kCurrency] == "USD") {
    add_to_group(fields[kCustomerId], 0, shipment.price_hundredths);
  } else if (query == kLaneContainers && fields[kContainerType] != literals.excluded_container_type) {
    add_to_group(get_trade_lane(shipment.voyage_id), 0, shipment.container_count);
  } else if (query == kCustomsCases && absl::StrContains(fields[kCommodity], "lithium") &&
             absl::StrContains(fields[kNotes], "Customs") &&
             absl::StrContains(fields[kConsigneeAddress], literals.city)) {
    add_to_group(fields[kIncoterm], 1, 0);
  } else if (query == kRefreshCounts) {
    add_to_group(fields[kRefreshId], 1, shipment.revision);
  }
}

void merge_groups(const GroupMap& source, GroupMap& destination) {
  for (const auto& [key, totals] : source) {
    destination[key].row_count += totals.row_count;
    destination[key].sum += totals.sum;
  }
}

QueryAnswer order_groups(AnalystQuery query, size_t variant, const GroupMap& groups) {
  QueryAnswer answer;
  std::ranges::copy_if(groups, std::back_inserter(answer),
                       [](const auto& group) { return group.second != GroupTotals(); });
  const bool has_numeric_key = query == kTopCustomers || query == kRefreshCounts;
  std::ranges::sort(answer, {}, [&](const auto& group) {
    return std::tuple(query == kTopCustomers ? -group.second.sum : 0, has_numeric_key ? group.first.size() : 0,
                      std::string_view(group.first));
  });
  if (query == kTopCustomers) answer.resize(std::min(answer.size(), kLiterals[variant].customer_limit));
  return answer;
}

Result<QueryAnswer> run_analyst_query(SqlConnection& connection, AnalystQuery query, size_t variant) {
  QueryAnswer answer;
  SIDEDB_TRY(connection.execute(format_analyst_query(query, variant), [&](const SqlRow& row) -> Status {
    answer.push_back(parse_group(query, row));
    return Ok{};
  }));
  return answer;
}

}  // namespace sidedb
