#include "pgwire/session_settings.h"

#include <gtest/gtest.h>

namespace sidedb {
namespace {

TEST(SessionSettingsTest, CanonicalizesValues) {
  SessionSettings settings;
  for (const auto& [name, value, expected] :
       std::initializer_list<std::array<std::string_view, 3>>{{"statement_timeout", "60000", "1min"},
                                                              {"lock_timeout", "1.5 s", "1500ms"},
                                                              {"datestyle", "iso, dmy", "ISO, DMY"},
                                                              {"client_encoding", "utf-8", "UTF8"},
                                                              {"TIMEZONE", "2", "<+02>-02"},
                                                              {"default_transaction_read_only", "t", "on"},
                                                              {"tenant.id", "7", "7"}}) {
    ASSERT_TRUE(settings.set_value(name, value)) << name;
    EXPECT_EQ(settings.get_setting(name)->value, expected);
  }
  EXPECT_EQ(settings.get_lock_timeout(), 1500ms);
  EXPECT_EQ(get_utc_offset(0, settings.get_time_zone()), 7200);
}

TEST(SessionSettingsTest, RefusesInvalidAssignments) {
  SessionSettings settings;
  EXPECT_TRUE(settings.set_value("statement_timeout", "-1").has_error(ErrorCode::kInvalidParameterValue));
  EXPECT_TRUE(settings.set_value("TimeZone", "Nowhere").has_error(ErrorCode::kInvalidParameterValue));
  EXPECT_TRUE(settings.set_value("DateStyle", "German").has_error(ErrorCode::kFeatureNotSupported));
  EXPECT_TRUE(settings.set_value("server_version", "1").has_error(ErrorCode::kCannotChangeRuntimeParameter));
  EXPECT_TRUE(settings.set_value("sidedb.missing", "1").has_error(ErrorCode::kUndefinedObject));
}

TEST(SessionSettingsTest, ChangesFollowTheTransaction) {
  SessionSettings settings;
  ASSERT_TRUE(settings.set_startup_value("lock_timeout", "1s"));
  ASSERT_TRUE(settings.set_value("lock_timeout", "2s"));
  ASSERT_TRUE(settings.set_value("lock_timeout", "3s", SettingScope::kTransaction));
  EXPECT_EQ(settings.get_lock_timeout(), 3s);
  settings.commit_changes();
  EXPECT_EQ(settings.get_lock_timeout(), 2s);
  settings.reset_all_values();
  EXPECT_EQ(settings.get_lock_timeout(), 1s);
  settings.roll_back_changes();
  EXPECT_EQ(settings.get_lock_timeout(), 2s);
}

}  // namespace
}  // namespace sidedb
