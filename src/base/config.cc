#include "base/config.h"

#include <toml++/toml.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/input_checks.h"
#include "base/units.h"

namespace cellfs {

struct ConfigTable::Document {
  Path path;
  toml::table root;
  toml::table empty_table;
  std::set<const toml::node*> used_nodes;
  Result<> status;
};

struct ConfigTable::State {
  const toml::node* use_key(std::string_view key) const {
    const toml::node* node = table->get(key);
    document->used_nodes.insert(node);
    return node;
  }

  void record_error(std::string_view key, std::string_view reason) const {
    if (!document->status) return;
    const toml::node* node = table->contains(key) ? table->get(key) : table;
    document->status =
        make_error(ErrorCode::kInvalidArgument, "{}:{}: {}{}: {}", document->path.string(),
                   std::max(node->source().begin.line, 1U), prefix, key, reason);
  }

  // `convert` maps a node to an optional value.
  template <typename T, typename Convert>
  T read_value(std::string_view key, std::optional<T> fallback, std::string_view expected,
               Convert convert) const {
    if (const toml::node* node = use_key(key)) {
      if (std::optional<T> value = convert(*node)) return *std::move(value);
      record_error(key, fmt::format("expected {}", expected));
    } else if (!fallback) {
      record_error(key, fmt::format("missing; expected {}", expected));
    }
    return std::move(fallback).value_or(T{});
  }

  template <typename T, typename Convert>
  std::vector<T> read_array(std::string_view key, std::string_view expected,
                            Convert convert) const {
    return read_value<std::vector<T>>(key, std::vector<T>(), expected, [&](const toml::node& node) {
      return convert_array<T>(node, convert);
    });
  }

  template <typename T, typename Convert>
  static std::optional<std::vector<T>> convert_array(const toml::node& node, Convert convert) {
    if (!node.is_array()) return std::nullopt;
    std::vector<T> values;
    for (const toml::node& element : *node.as_array()) {
      std::optional<T> value = convert(element);
      if (!value) return std::nullopt;
      values.push_back(*std::move(value));
    }
    return values;
  }

  template <typename T>
  static std::optional<T> convert_number(const toml::node& node, T minimum, T maximum) {
    const auto value = node.is_number() ? node.value<T>() : std::nullopt;
    return value >= minimum && value <= maximum ? value : std::nullopt;
  }

  template <typename T>
  T read_number(std::string_view key, std::string_view kind, T minimum, T maximum,
                std::optional<T> fallback) const {
    return read_value(
        key, fallback, fmt::format("{} from {} to {}", kind, minimum, maximum),
        [&](const toml::node& node) { return convert_number(node, minimum, maximum); });
  }

  template <typename T>
  T read_quantity(std::string_view key, std::optional<T> fallback, std::string_view expected,
                  Result<T> (*parse)(std::string_view)) const {
    return read_value(key, fallback, expected, [&](const toml::node& node) {
      const Result<T> value = parse(node.is_number() ? fmt::format("{}", node.value_or(-1.0))
                                                     : node.value_or(std::string()));
      if (!value && (node.is_number() || node.is_string()))
        record_error(key, value.error().message);
      return value ? std::optional(*value) : std::nullopt;
    });
  }

  std::optional<Path> convert_path(std::string_view key, const toml::node& node) const {
    const std::string text = node.value_or(std::string());
    if (text.empty()) return std::nullopt;
    if (const Result<> local = check_local_path(text); !local)
      record_error(key, local.error().message);
    return (document->path.parent_path() / text).lexically_normal();
  }

  ConfigTable make_subtable(std::string_view key, const toml::table* subtable) const {
    return ConfigTable(std::make_shared<State>(
        document, subtable ? subtable : &document->empty_table, fmt::format("{}{}.", prefix, key)));
  }

  std::shared_ptr<Document> document;
  const toml::table* table;
  std::string prefix;
};

namespace {

std::optional<std::string> convert_string(const toml::node& node) {
  return node.value<std::string>();
}

// Returns the offset after the bare or quoted key at `offset` and the blanks around it.
size_t skip_key(std::string_view text, size_t offset) {
  offset = text.find_first_not_of(" \t", offset);
  if (offset >= text.size()) return offset;
  const char quote = text[offset];
  if (quote != '"' && quote != '\'') {
    return text.find_first_not_of(" \t", text.find_first_of(" \t\n.,=", offset + 1));
  }
  for (++offset; offset < text.size() && text[offset] != quote && text[offset] != '\n'; ++offset) {
    if (quote == '"' && text[offset] == '\\') ++offset;
  }
  return text.find_first_not_of(" \t", offset + 1);
}

// toml++ limits the nesting of values, but a long dotted key overflows its stack.
Result<> check_key_depth(const Path& path, std::string_view text) {
  constexpr size_t kMaxKeyDepth = 100;
  for (size_t offset = text.find('.'); offset < text.size(); offset = text.find('.', offset)) {
    for (size_t depth = 1; offset < text.size() && text[offset] == '.'; ++depth) {
      if (depth == kMaxKeyDepth) {
        return make_error(ErrorCode::kInvalidArgument, "{}:{}: a key has more than {} parts",
                          path.string(), std::ranges::count(text.substr(0, offset), '\n') + 1,
                          kMaxKeyDepth);
      }
      offset = skip_key(text, offset + 1);
    }
  }
  return {};
}

}  // namespace

Result<ConfigTable> ConfigTable::load_file(const Path& path) {
  TRY_ASSIGN(const std::string text, read_text_file(path));
  TRY(check_key_depth(path, text));
  auto document = std::make_shared<Document>();
  document->path = std::filesystem::absolute(path);
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(),
                      error.source().begin.line, error.description());
  }
  return ConfigTable(std::make_shared<State>(document, &document->root, ""));
}

bool ConfigTable::has_key(std::string_view key) const { return state_->table->contains(key); }

std::string ConfigTable::get_string(std::string_view key,
                                    std::optional<std::string> fallback) const {
  return state_->read_value(key, std::move(fallback), "a string", convert_string);
}

bool ConfigTable::get_bool(std::string_view key, bool fallback) const {
  return state_->read_value<bool>(key, fallback, "true or false",
                                  [](const toml::node& node) { return node.value_exact<bool>(); });
}

int64_t ConfigTable::get_integer(std::string_view key, int64_t minimum, int64_t maximum,
                                 std::optional<int64_t> fallback) const {
  return state_->read_number(key, "an integer", minimum, maximum, fallback);
}

double ConfigTable::get_number(std::string_view key, double minimum, double maximum,
                               std::optional<double> fallback) const {
  return state_->read_number(key, "a number", minimum, maximum, fallback);
}

uint64_t ConfigTable::get_size(std::string_view key, std::optional<uint64_t> fallback) const {
  return state_->read_quantity(key, fallback, "a size such as \"512M\"", parse_size);
}

Duration ConfigTable::get_duration(std::string_view key, std::optional<Duration> fallback) const {
  return state_->read_quantity(key, fallback, "a duration such as \"30s\"", parse_duration);
}

Path ConfigTable::get_path(std::string_view key, std::optional<Path> fallback) const {
  return state_->read_value(key, std::move(fallback), "a path", [&](const toml::node& node) {
    return state_->convert_path(key, node);
  });
}

std::vector<std::string> ConfigTable::get_strings(std::string_view key) const {
  return state_->read_array<std::string>(key, "an array of strings", convert_string);
}

std::vector<int64_t> ConfigTable::get_integers(std::string_view key, int64_t minimum,
                                               int64_t maximum) const {
  return state_->read_array<int64_t>(
      key, fmt::format("an array of integers from {} to {}", minimum, maximum),
      [&](const toml::node& node) { return State::convert_number(node, minimum, maximum); });
}

std::vector<Path> ConfigTable::get_paths(std::string_view key) const {
  return state_->read_array<Path>(key, "an array of paths", [&](const toml::node& node) {
    return state_->convert_path(key, node);
  });
}

std::vector<std::vector<double>> ConfigTable::get_number_rows(std::string_view key) const {
  return state_->read_array<std::vector<double>>(
      key, "an array of arrays of numbers", [](const toml::node& row) {
        return State::convert_array<double>(
            row, [](const toml::node& node) { return node.value<double>(); });
      });
}

ConfigTable ConfigTable::get_table(std::string_view key) const {
  const toml::node* node = state_->use_key(key);
  if (node && !node->is_table()) reject_value(key, "expected a table");
  return state_->make_subtable(key, node ? node->as_table() : nullptr);
}

std::vector<ConfigTable> ConfigTable::get_tables(std::string_view key) const {
  return state_->read_array<ConfigTable>(key, "an array of tables", [&](const toml::node& node) {
    return node.is_table() ? std::optional(state_->make_subtable(key, node.as_table()))
                           : std::nullopt;
  });
}

void ConfigTable::reject_value(std::string_view key, std::string_view reason) const {
  state_->record_error(key, reason);
}

void ConfigTable::ignore_key(std::string_view key) const { state_->use_key(key); }

Result<> ConfigTable::check_keys() const {
  for (const auto& [key, node] : *state_->table) {
    if (!state_->document->used_nodes.contains(&node)) reject_value(key.str(), "unknown key");
  }
  return state_->document->status;
}

std::string ConfigTable::format_toml() const {
  toml::table table = *state_->table;
  table.is_inline(false);
  return (std::ostringstream() << table).str();
}

const Path& ConfigTable::get_file_path() const { return state_->document->path; }

}  // namespace cellfs
