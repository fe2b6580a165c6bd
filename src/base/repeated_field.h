// Set-like editing of protobuf's repeated fields, whose iterators do not work with std::ranges.
#pragma once

#include <algorithm>
#include <functional>

namespace cellfs {

// The first element whose projection equals `value`, or null.
template <typename Projection = std::identity>
auto* find_element(auto& field, const auto& value, Projection project = {}) {
  const auto position = std::find_if(field.begin(), field.end(), [&](const auto& element) {
    return std::invoke(project, element) == value;
  });
  return position == field.end() ? nullptr : &*position;
}

// Returns whether it erased any element.
bool erase_elements(auto& field, auto predicate) {
  const int previous_size = field.size();
  field.erase(std::remove_if(field.begin(), field.end(), predicate), field.end());
  return field.size() != previous_size;
}

}  // namespace cellfs
