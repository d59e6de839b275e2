#include "sql/stack_limit.h"

#include <pthread.h>

namespace sidedb {
namespace {

// The stack grows toward lower addresses.
uintptr_t compute_lowest_allowed_address() {
  pthread_attr_t attributes;
  if (pthread_getattr_np(pthread_self(), &attributes) != 0) return 0;
  void* lowest_address = nullptr;
  size_t size_bytes = 0;
  pthread_attr_getstack(&attributes, &lowest_address, &size_bytes);
  pthread_attr_destroy(&attributes);
  return reinterpret_cast<uintptr_t>(lowest_address) + size_bytes / 4 * 3;
}

}  // namespace

Status check_stack_depth() {
  thread_local const uintptr_t lowest_allowed_address = compute_lowest_allowed_address();
  if (reinterpret_cast<uintptr_t>(__builtin_frame_address(0)) >= lowest_allowed_address) return Ok{};
  return Error{ErrorCode::kStatementTooComplex,
               "stack depth limit exceeded by nested subqueries, views or expressions"};
}

}  // namespace sidedb
