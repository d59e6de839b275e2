// Run-time dispatch for loops that the compiler vectorizes.
#pragma once

namespace sidedb {

template <typename Function>
[[gnu::target("avx2"), gnu::flatten]] auto run_with_avx2(Function function) {
  return function();
}

// Compiles function twice, and calls its AVX2 version if the processor has that extension.
template <typename Function>
auto run_vectorized(Function function) {
  return __builtin_cpu_supports("avx2") ? run_with_avx2(function) : function();
}

}  // namespace sidedb
