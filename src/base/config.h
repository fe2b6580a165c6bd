// Typed reading of TOML files, with errors that name the file, line and key.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/file.h"
#include "base/result.h"

namespace cellfs {

// One table of a file. Copies and subtables share the file's state. Not thread-safe.
//
// A getter without a default requires its key. A getter that fails records the file's first error
// and returns a placeholder, so read every key and then call check_keys before using the values.
class ConfigTable {
 public:
  static Result<ConfigTable> load_file(const Path& path);

  bool has_key(std::string_view key) const;

  std::string get_string(std::string_view key, std::optional<std::string> fallback = {}) const;
  bool get_bool(std::string_view key, bool fallback) const;
  int64_t get_integer(std::string_view key, int64_t minimum, int64_t maximum,
                      std::optional<int64_t> fallback = {}) const;
  double get_number(std::string_view key, double minimum, double maximum,
                    std::optional<double> fallback = {}) const;
  // A number of bytes or seconds, or text with a unit (base/units.h).
  uint64_t get_size(std::string_view key, std::optional<uint64_t> fallback = {}) const;
  Duration get_duration(std::string_view key, std::optional<Duration> fallback = {}) const;
  // A relative path in the file is relative to the file's directory.
  Path get_path(std::string_view key, std::optional<Path> fallback = {}) const;

  // For these, a missing key gives an empty result.
  std::vector<std::string> get_strings(std::string_view key) const;
  std::vector<int64_t> get_integers(std::string_view key, int64_t minimum, int64_t maximum) const;
  std::vector<Path> get_paths(std::string_view key) const;
  std::vector<std::vector<double>> get_number_rows(std::string_view key) const;
  ConfigTable get_table(std::string_view key) const;
  std::vector<ConfigTable> get_tables(std::string_view key) const;

  // Records an error that the caller found in the value of `key`.
  void reject_value(std::string_view key, std::string_view reason) const;
  // Accepts `key` without reading it, because another program does.
  void ignore_key(std::string_view key) const;
  // Returns the file's first error, or else an error for a key of this table that nobody read.
  [[nodiscard]] Result<> check_keys() const;

  const Path& get_file_path() const;
  // The table's keys and values as TOML text.
  std::string format_toml() const;

 private:
  struct Document;
  struct State;

  explicit ConfigTable(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace cellfs
