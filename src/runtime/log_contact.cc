#include "runtime/log_contact.h"

namespace sidedb {
namespace {

std::mutex log_contacts_mutex;          // also guards their announced_addresses_
std::vector<LogContact*> log_contacts;  // a simulation has those of several nodes

}  // namespace

LogContact::LogContact(const ClusterConfig& cluster) : cluster_(cluster), environment_(&get_environment()) {
  const std::scoped_lock lock(log_contacts_mutex);
  log_contacts.push_back(this);
}

LogContact::~LogContact() {
  const std::scoped_lock lock(log_contacts_mutex);
  std::erase(log_contacts, this);
}

std::vector<Address> LogContact::take_announced_addresses() {
  const std::scoped_lock lock(log_contacts_mutex);
  const std::set<Address> addresses = std::exchange(announced_addresses_, {});
  return {addresses.begin(), addresses.end()};
}

uint64_t LogContact::receive_announcement(const AnnounceLogNodes& request) {
  const std::scoped_lock lock(log_contacts_mutex);
  uint64_t configuration_number = 0;
  for (LogContact* contact : log_contacts) {
    if (contact->environment_ != &get_environment()) continue;
    configuration_number = contact->cluster_.members.get_configuration_number();
    if (request.configuration_number <= configuration_number) continue;
    contact->announced_addresses_.insert(request.addresses.begin(), request.addresses.end());
  }
  return configuration_number;
}

bool LogContact::is_log_reachable() {
  const std::scoped_lock lock(log_contacts_mutex);
  return std::ranges::all_of(log_contacts, [](const LogContact* contact) {
    return contact->environment_ != &get_environment() || contact->is_log_reachable_;
  });
}

}  // namespace sidedb
