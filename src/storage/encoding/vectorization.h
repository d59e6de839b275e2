// Run-time dispatch for loops that the compiler vectorizes.
#pragma once

namespace sidedb {

template <typename Function>
[[gnu::target("avx2"), gnu::flatten]] auto run_with_avx2(Function function) {
  return function();
}

template <typename Function>
[[gnu::target("avx512f,avx512bw,avx512dq,avx512vl"), gnu::flatten]] auto run_with_avx512(Function function) {
  return function();
}

// Processors from before the VBMI2 extension lower their clock rate for AVX-512.
inline bool has_fast_avx512() { return __builtin_cpu_supports("avx512vbmi2"); }

// Compiles function three times, and calls the widest version that the processor supports.
template <typename Function>
auto run_vectorized(Function function) {
  if (has_fast_avx512()) return run_with_avx512(function);
  return __builtin_cpu_supports("avx2") ? run_with_avx2(function) : function();
}

}  // namespace sidedb
