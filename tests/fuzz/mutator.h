// Seeded mutations of byte strings and of serializable values (common/serialization.h).
//
// Each fuzz test runs a fixed number of inputs per seed. SIDEDB_SEEDS ("17" or "1-1000") chooses the seeds, and so both
// replays a failure and sets the length of a run.
#pragma once

#include <gtest/gtest.h>

#include <bit>
#include <random>
#include <span>

#include "common/serialization.h"
#include "simulator/simulation.h"

namespace sidedb {

class Mutator {
 public:
  explicit Mutator(uint64_t seed) : generator_(seed) {}

  // In [0, bound).
  uint64_t draw_integer(uint64_t bound) { return generator_() % bound; }
  auto& draw_element(auto& container) { return *std::next(container.begin(), draw_integer(container.size())); }

  // A neighbor of value, a small number, or a number next to a power of two.
  uint64_t mutate_integer(uint64_t value);
  // Keeps the size. Prefers the first bytes, where formats have their headers.
  void overwrite_bytes(std::span<char> bytes);
  // Overwrites, removes, repeats or truncates.
  void mutate_bytes(std::string& bytes);

  // Changes one to three fields, at any depth.
  template <typename T>
  void mutate_value(T& value) {
    for (uint64_t count = draw_integer(2) == 0 ? 1 : 1 + draw_integer(3); count > 0; --count) mutate_field(value);
  }

 private:
  template <typename T>
  void mutate_field(T& value) {
    using serialization_detail::kIsInstance;
    if constexpr (std::is_same_v<T, bool>) {
      value = !value;
    } else if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
      value = static_cast<T>(mutate_integer(static_cast<uint64_t>(value)));
    } else if constexpr (std::is_same_v<T, double>) {
      value = std::bit_cast<double>(mutate_integer(std::bit_cast<uint64_t>(value)));
    } else if constexpr (requires { typename T::StrongValue; }) {
      mutate_field(value.value);
    } else if constexpr (std::is_same_v<T, std::string>) {
      mutate_bytes(value);
    } else if constexpr (kIsInstance<T, std::optional>) {
      if (!value) return mutate_field(value.emplace(make_default<typename T::value_type>()));
      draw_integer(8) == 0 ? value.reset() : mutate_field(*value);
    } else if constexpr (kIsInstance<T, std::shared_ptr>) {
      auto pointee = *value;
      mutate_field(pointee);
      value = std::make_shared<decltype(pointee)>(std::move(pointee));
    } else if constexpr (kIsInstance<T, std::variant>) {
      std::visit([this](auto& alternative) { this->mutate_field(alternative); }, value);
    } else if constexpr (kIsInstance<T, std::pair>) {
      draw_integer(2) == 0 ? mutate_field(value.first) : mutate_field(value.second);
    } else if constexpr (std::is_aggregate_v<T>) {
      const uint64_t field_index = draw_integer(std::max<size_t>(boost::pfr::tuple_size_v<T>, 1));
      boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
        if (index == field_index) mutate_field(field);
      });
    } else {
      mutate_container(value);
    }
  }

  template <typename Container>
  void mutate_container(Container& container) {
    using Element = typename serialization_detail::ContainerElement<Container>::Type;
    std::vector<Element> elements(container.begin(), container.end());
    const uint64_t operation = draw_integer(10);
    if (elements.empty()) {
      mutate_field(elements.emplace_back(make_default<Element>()));
    } else if (operation == 0) {
      elements.resize(draw_integer(elements.size()));
    } else if (operation == 1) {
      elements.push_back(draw_element(elements));
    } else if (operation == 2) {
      std::swap(elements.front(), draw_element(elements));
    } else {
      mutate_field(draw_element(elements));
    }
    container = Container(elements.begin(), elements.end());
  }

  // Unlike T{}, it has no null pointer at the top, or as the value of a map entry.
  template <typename T>
  static T make_default() {
    T value{};
    if constexpr (serialization_detail::kIsInstance<T, std::shared_ptr>) {
      value = std::make_shared<std::remove_const_t<typename T::element_type>>();
    } else if constexpr (serialization_detail::kIsInstance<T, std::pair>) {
      value.second = make_default<typename T::second_type>();
    }
    return value;
  }

  std::mt19937_64 generator_;
};

// The base of a fuzz test, whose parameter is the seed.
class FuzzTest : public testing::WithParamInterface<uint64_t> {
 protected:
  Mutator mutator{GetParam()};
};

}  // namespace sidedb

#define SIDEDB_INSTANTIATE_FUZZ_TEST(suite, default_seed_count)                                       \
  INSTANTIATE_TEST_SUITE_P(Seed, suite, testing::ValuesIn(list_simulation_seeds(default_seed_count)), \
                           testing::PrintToStringParamName())
