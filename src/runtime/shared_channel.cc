#include "runtime/shared_channel.h"

#include <absl/base/no_destructor.h>

#include "common/weak_cache.h"

namespace sidedb {
namespace {

absl::NoDestructor<WeakCache<std::pair<const EventLoop*, Address>, RpcChannel>> shared_channels;

}  // namespace

std::shared_ptr<RpcChannel> acquire_shared_channel(const Address& address) {
  return shared_channels->find_or_create_value({&get_current_loop(), address},
                                               [&] { return std::make_shared<RpcChannel>(address); });
}

void retire_shared_channel(const std::shared_ptr<RpcChannel>& channel) {
  shared_channels->remove_value({&get_current_loop(), channel->get_address()}, channel.get());
}

}  // namespace sidedb
