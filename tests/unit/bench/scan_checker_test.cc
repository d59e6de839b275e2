#include "bench/scan_checker.h"

#include <gtest/gtest.h>

#include "bench/booking_transactions.h"

namespace sidedb {
namespace {

constexpr uint64_t kTableRows = 20'000;
const TransactionRecord kCreate{
    .key = 1, .voyage_id = 5, .price = 900, .container_count = 3, .kind = TransactionKind::kCreate};

class ScanCheckerTest : public testing::TestWithParam<int> {
 protected:
  // The answer if the keys up to last_refreshed_key have the first refresh.
  QueryAnswer compute_answer(uint64_t last_refreshed_key, bool has_created_shipment = false) const {
    GroupMap groups;
    Shipment shipment;
    for (uint64_t key = 1; key <= night_.get_key_count(); ++key) {
      if (const auto refresh_id = night_.find_refresh_id(key, key <= last_refreshed_key)) {
        generate_shipment(key, kTableRows, *refresh_id, shipment);
        accumulate_shipment(query_, 1, shipment, 1, groups);
      }
    }
    if (has_created_shipment) accumulate_shipment(query_, 1, make_created_shipment(kCreate), 1, groups);
    return order_groups(query_, 1, groups);
  }

  bool is_possible(const QueryAnswer& answer, const WriteTotals& acknowledged, const WriteTotals& sent) const {
    return checker_.is_answer_possible(query_, 1, answer, acknowledged, sent);
  }

  AnalystQuery query_ = static_cast<AnalystQuery>(GetParam());
  NightState night_{kTableRows, 1};
  ScanChecker checker_{compute_base_totals(kTableRows, 1, {})};
};

TEST_P(ScanCheckerTest, AcceptsARefreshOnlyWholeAndInItsWindow) {
  const WriteTotals none;
  const WriteTotals refreshed{.refresh_count = 1};
  EXPECT_TRUE(is_possible(compute_answer(0), none, refreshed));
  EXPECT_TRUE(is_possible(compute_answer(2 * kTableRows), none, refreshed));
  EXPECT_FALSE(is_possible(compute_answer(kTableRows / 2), refreshed, refreshed));
  EXPECT_FALSE(is_possible(compute_answer(0), refreshed, refreshed));
  EXPECT_FALSE(is_possible(compute_answer(2 * kTableRows), none, none));
}

TEST_P(ScanCheckerTest, RequiresAcknowledgedShipmentsAndRefusesUnsentOnes) {
  WriteCounter counter;
  counter.add_transaction(kCreate);
  const WriteTotals created = counter.get_totals();
  const bool is_affected = query_ != kCarrierWeights && query_ != kCustomsCases;
  EXPECT_TRUE(is_possible(compute_answer(0, true), created, created));
  EXPECT_EQ(is_possible(compute_answer(0, true), {}, {}), !is_affected);
  EXPECT_EQ(is_possible(compute_answer(0), created, created), !is_affected || query_ == kTopCustomers);
}

TEST(ShipmentSetTest, HasExactlyTheKeysOfItsRows) {
  const ShipmentSet refresh{kTableRows, 3};
  std::vector<bool> is_listed(refresh.get_key_count() + 2);
  for (uint64_t i = 0; i < refresh.get_row_count(); ++i) is_listed[refresh.get_shipment_id(i)] = true;
  for (uint64_t key = 0; key < is_listed.size(); ++key) ASSERT_EQ(refresh.has_shipment(key), is_listed[key]) << key;
}

INSTANTIATE_TEST_SUITE_P(AllQueries, ScanCheckerTest, testing::Range<int>(0, kAnalystQueryCount));

}  // namespace
}  // namespace sidedb
