#include "bench/scan_checker.h"

namespace sidedb {
namespace {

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

ScanChecker::ScanChecker(BaseTotals totals)
    : base_groups_(std::move(totals.group_changes)), final_base_checksum_(totals.final_checksum) {
  const size_t maps_per_refresh = BaseTotals::get_group_index(1, 0, 0);
  for (size_t i = maps_per_refresh; i < base_groups_.size(); ++i) {
    merge_groups(base_groups_[i - maps_per_refresh], base_groups_[i]);
  }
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
    if (matches_base(get_base_groups(refresh_count, query, variant))) return true;
  }
  return false;
}

}  // namespace sidedb
