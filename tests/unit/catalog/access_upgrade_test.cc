// What the first term of kClusterVersion2 does to the roles and grants of an earlier release.
#include <gtest/gtest.h>

#include "catalog/databases.h"
#include "common/serialization.h"

namespace sidedb {
namespace {

constexpr RoleId kClerk{20000};
constexpr ObjectId kShop{1};
constexpr ObjectId kOwnFunction{2};
constexpr ObjectId kAdministratorFunction{3};
constexpr ObjectId kView{4};

CatalogPointer apply_record(const CatalogPointer& catalog, const std::vector<CatalogChange>& changes) {
  return *catalog->apply(changes, Lsn(catalog->lsn.value + 10));
}

CatalogPointer create_earlier_catalog() {
  const UserRoutine routine{.language = RoutineLanguage::kSql};
  const Grants reads{{kClerk, kSelectPrivilege}};
  return apply_record(
      std::make_shared<Catalog>(),
      {RaiseClusterVersion{kClusterVersion1}, ChangeAccess{.databases = {{"shop", {kShop}}}},
       PutSchema{{kShop, "public", "", kShop}}, PutUserObject{{kOwnFunction, "public", "own", routine}},
       PutUserObject{{kAdministratorFunction, "public", "other", routine}}, PutView{{kView, "public", "prices"}},
       ChangeAccess{.roles = {{kClerk, DatabaseRole{"clerk"}}},
                    .objects = {{kOwnFunction, {kClerk}},
                                {get_database_object({}), {.grants = Grants{{kClerk, kCreatePrivilege}}}}},
                    .default_privileges = {{{kAdministratorRole, ObjectKind::kTable}, reads},
                                           {{kAdministratorRole, ObjectKind::kSequence, kShop}, reads}},
                    .login_options = {{kPublicRole, {{}, {{"TimeZone", "Europe/Oslo"}}, 7}}}}});
}

// The parameter: whether a restore brings the earlier catalog into a cluster that has the new version already.
class AccessUpgradeTest : public testing::TestWithParam<bool> {
 protected:
  PrivilegeSet get_clerk_privileges(ObjectKind kind, ObjectId object) const {
    return get_privileges(access_, get_effective_roles(access_, kClerk), kind, object);
  }

  const CatalogPointer catalog_ =
      GetParam() ? apply_record(apply_record(std::make_shared<Catalog>(), {RaiseClusterVersion{kClusterVersion2}}),
                                {RestoreCatalog{.source = serialize(*create_earlier_catalog())}})
                 : apply_record(create_earlier_catalog(), {RaiseClusterVersion{kClusterVersion2}});
  const AccessControl& access_ = *catalog_->access;
};

TEST_P(AccessUpgradeTest, ViewsAndFunctionsKeepTheirOwners) {
  EXPECT_EQ(catalog_->user_objects.at(kOwnFunction)->get_routine()->owner, kClerk);
  EXPECT_EQ(catalog_->user_objects.at(kAdministratorFunction)->get_routine()->owner, kAdministratorRole);
  EXPECT_EQ(get_object_access(access_, kView, ObjectKind::kView).owner, kAdministratorRole);
  EXPECT_EQ(get_clerk_privileges(ObjectKind::kFunction, kAdministratorFunction), kExecutePrivilege);
  EXPECT_EQ(get_clerk_privileges(ObjectKind::kFunction, ObjectId(99)), 0);
  EXPECT_EQ(get_object_access(access_, ObjectId(99), ObjectKind::kView).owner, kInvalidRole);
}

TEST_P(AccessUpgradeTest, EachDatabaseKeepsTheSharedRules) {
  for (const ObjectId database : {ObjectId(), kShop}) {
    EXPECT_EQ(get_clerk_privileges(ObjectKind::kDatabase, get_database_object(database)), kCreatePrivilege);
    EXPECT_EQ(list_session_defaults(access_, kClerk, database), (SettingValues{{"TimeZone", "Europe/Oslo"}}));
    EXPECT_EQ(get_database_connection_limit(access_, database), 7);
    EXPECT_TRUE(access_.default_privileges.contains({kAdministratorRole, ObjectKind::kTable, std::nullopt, database}));
    EXPECT_EQ(access_.default_privileges.contains({kAdministratorRole, ObjectKind::kSequence, kShop, database}),
              database == kShop);
  }
}

INSTANTIATE_TEST_SUITE_P(UpgradeAndRestore, AccessUpgradeTest, testing::Bool());

}  // namespace
}  // namespace sidedb
