// Output for people and for scripts. Used from one thread.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"

namespace cellfs::cli {

using Json = nlohmann::ordered_json;  // To build one, include <nlohmann/json.hpp>.
using Row = std::vector<std::string>;

// Replaces control characters, so that users' text cannot drive the terminal.
std::string escape_text(std::string_view text);

// Bytes that are not UTF-8 become U+FFFD.
std::string format_json(const Json& value);
void print_json(const Json& value);

// Aligns and escapes the cells.
void print_table(const Row& header, const std::vector<Row>& rows);

// Prints `value` as JSON, or for people: an array of objects as a table, and an object as one line
// for each key. For people, keys that contain "bytes" are shown with a unit.
void print_result(const Json& value, bool prints_json);

// Prints an array of objects as print_result does, but in parts. Later parts can widen a column.
class ArrayPrinter {
 public:
  explicit ArrayPrinter(bool prints_json) : prints_json_(prints_json) {}

  void print_objects(const Json& objects);
  // Without this call, the JSON is invalid, so no script takes a part for the whole.
  void finish_array() const;

 private:
  bool prints_json_;
  bool has_printed_ = false;
  std::vector<size_t> widths_;
};

// A progress bar on standard error, shown only on a terminal and erased on destruction.
class ProgressBar {
 public:
  explicit ProgressBar(std::string label) : label_(std::move(label)) {}
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  // `total` is 0 if it is unknown.
  void show_progress(uint64_t done, uint64_t total);

 private:
  std::string label_;
  TimePoint next_draw_time_ = Clock::now() + 200ms;
  bool is_visible_ = false;
};

}  // namespace cellfs::cli
