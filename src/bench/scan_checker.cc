#include "bench/scan_checker.h"

#include "bench/parallel.h"

namespace sidedb {
namespace {

// Revenue is tracked for the customers up to this id, which are the largest.
constexpr uint64_t kLastTrackedCustomer = 2'000;

bool is_between(int64_t value, int64_t minimum, int64_t maximum) { return value >= minimum && value <= maximum; }

GroupTotals add_up_groups(const auto& groups) {
  GroupTotals totals;
  for (const auto& [key, group] : groups) {
    totals.row_count += group.row_count;
    totals.sum += group.sum;
  }
  return totals;
}

bool are_top_customers_possible(const QueryAnswer& answer, const GroupMap& base, size_t variant,
                                const WriteTotals& sent) {
  if (answer != order_groups(kTopCustomers, variant, GroupMap(answer.begin(), answer.end())) ||
      answer.size() < order_groups(kTopCustomers, variant, base).size()) {
    return false;
  }
  int64_t created_revenue = 0;
  for (const auto& [customer, totals] : answer) {
    if (!base.contains(customer)) continue;
    if (totals.sum < base.at(customer).sum) return false;
    created_revenue += totals.sum - base.at(customer).sum;
  }
  return created_revenue <= sent.created_price_hundredths;
}

bool are_refresh_counts_possible(const QueryAnswer& answer, const GroupMap& base, const WriteTotals& acknowledged,
                                 const WriteTotals& sent) {
  const QueryAnswer expected = order_groups(kRefreshCounts, 0, base);
  // A refresh resets revisions, so they have a lower bound only before the first.
  if (answer.size() != expected.size() ||
      !is_between(add_up_groups(answer).sum, expected.size() == 1 ? acknowledged.amend_count : 0, sent.amend_count)) {
    return false;
  }
  return std::ranges::equal(answer, expected, [&](const auto& group, const auto& expected_group) {
    const int64_t created_count = group.second.row_count - expected_group.second.row_count;
    return group.first == expected_group.first &&
           (group.first == "0" ? is_between(created_count, acknowledged.create_count, sent.create_count)
                               : created_count == 0);
  });
}

}  // namespace

ScanChecker::ScanChecker(const NightState& night) : base_groups_(night.refresh_count + 1) {
  const auto for_each_map = [](const auto& visit) {
    for (size_t query = 0; query < kAnalystQueryCount; ++query) {
      for (size_t variant = 0; variant < kQueryVariantCount; ++variant)
        visit(static_cast<AnalystQuery>(query), variant);
    }
  };
  std::mutex mutex;
  const size_t part_count = count_cores();
  SIDEDB_CHECK(run_in_parallel(part_count, [&](size_t part) -> Status {
    std::vector<AllGroups> changes(base_groups_.size());  // what each refresh adds and removes
    Shipment shipment;
    const auto accumulate = [&](uint64_t refresh_id, int64_t sign) {
      for_each_map([&](AnalystQuery query, size_t variant) {
        if (query == kTopCustomers && shipment.customer_id > kLastTrackedCustomer) return;
        accumulate_shipment(query, variant, shipment, sign, changes[refresh_id][query][variant]);
      });
    };
    for (uint64_t shipment_id = 1 + part; shipment_id <= night.get_key_count(); shipment_id += part_count) {
      for (uint64_t refresh_id = 0; refresh_id <= night.refresh_count; ++refresh_id) {
        if (night.find_refresh_id(shipment_id, refresh_id) != refresh_id) continue;
        if (refresh_id > 0 && night.find_refresh_id(shipment_id, refresh_id - 1)) accumulate(refresh_id, -1);
        generate_shipment(shipment_id, night.table_rows, refresh_id, shipment);
        accumulate(refresh_id, 1);
      }
    }
    const std::scoped_lock lock(mutex);
    for (size_t refresh_id = 0; refresh_id < changes.size(); ++refresh_id) {
      for (AllGroups& groups : std::span(base_groups_).subspan(refresh_id)) {
        for_each_map([&](AnalystQuery query, size_t variant) {
          merge_groups(changes[refresh_id][query][variant], groups[query][variant]);
        });
      }
    }
    return Ok{};
  }));
}

bool ScanChecker::is_answer_possible(AnalystQuery query, size_t variant, const QueryAnswer& answer,
                                     const WriteTotals& acknowledged_before, const WriteTotals& sent_after) const {
  const auto matches_base = [&](const GroupMap& base) {
    switch (query) {
      case kLaneRevenue:  // an amendment can confirm a cancelled shipment
        return is_between(add_up_groups(answer).row_count - add_up_groups(base).row_count,
                          acknowledged_before.create_count, sent_after.create_count + sent_after.amend_count);
      case kTopCustomers:
        return are_top_customers_possible(answer, base, variant, sent_after);
      case kLaneContainers:  // an amendment moves containers between lanes
        return is_between(add_up_groups(answer).sum - add_up_groups(base).sum, acknowledged_before.created_containers,
                          sent_after.created_containers);
      case kRefreshCounts:
        return are_refresh_counts_possible(answer, base, acknowledged_before, sent_after);
      default:  // no transaction affects the other two
        return answer == order_groups(query, variant, base);
    }
  };
  for (int64_t refresh_count = acknowledged_before.refresh_count; refresh_count <= sent_after.refresh_count;
       ++refresh_count) {
    if (matches_base(base_groups_[refresh_count][query][variant])) return true;
  }
  return false;
}

}  // namespace sidedb
