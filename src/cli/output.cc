#include "cli/output.h"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>

#include "base/units.h"

namespace cellfs::cli {
namespace {

constexpr std::string_view kEraseLine = "\r\x1b[K";
constexpr size_t kBarWidth = 30;

std::string format_value(const std::string& key, const Json& value) {
  if (value.is_string()) return value.get<std::string>();
  if (value.empty()) return "-";
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (key.starts_with("quota_") && value == 0) return "unlimited";
  if (value.is_number_integer() && key.contains("bytes")) return format_size(value.get<uint64_t>());
  if (value.is_number_float()) return fmt::format("{:.2f}", value.get<double>());
  if (value.is_number()) return value.dump();
  std::vector<std::string> parts;
  for (const auto& [name, element] : value.items()) {
    parts.push_back(value.is_array() ? format_value(key, element)
                                     : name + "=" + format_value(name, element));
  }
  return fmt::format("{}", fmt::join(parts, value.is_array() ? ", " : " "));
}

bool is_table(const Json& value) {
  return value.is_array() && !value.empty() && value.front().is_object();
}

// Raises `widths` to those of the cells.
void print_lines(std::vector<Row> lines, std::vector<size_t>& widths) {
  for (Row& line : lines) {
    widths.resize(std::max(widths.size(), line.size()));
    for (size_t column = 0; column < line.size(); ++column) {
      line[column] = escape_text(line[column]);
      widths[column] = std::max(widths[column], line[column].size());
    }
  }
  for (const Row& line : lines) {
    std::string text;
    for (size_t column = 0; column < line.size(); ++column) {
      text += fmt::format("{:{}}", line[column], widths[column] + 2);
    }
    fmt::print("{}\n", boost::trim_right_copy(text));
  }
}

void print_objects(const Json& objects) { ArrayPrinter(false).print_objects(objects); }

}  // namespace

std::string escape_text(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (std::iscntrl(static_cast<unsigned char>(character))) {
      escaped += fmt::format("\\x{:02x}", character);
    } else {
      escaped += character;
    }
  }
  return escaped;
}

std::string format_json(const Json& value) {
  return value.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

void print_json(const Json& value) { fmt::print("{}", format_json(value)); }

void print_table(const Row& header, const std::vector<Row>& rows) {
  std::vector<Row> lines = rows;
  if (!header.empty()) lines.insert(lines.begin(), header);
  std::vector<size_t> widths;
  print_lines(std::move(lines), widths);
}

void ArrayPrinter::print_objects(const Json& objects) {
  if (objects.empty()) return;
  const bool is_first = !std::exchange(has_printed_, true);
  if (prints_json_) {
    const std::string text = format_json(objects);
    const std::string_view elements = std::string_view(text).substr(1, text.rfind("\n]") - 1);
    return fmt::print("{}{}", is_first ? '[' : ',', elements);
  }
  std::vector<Row> lines(1 + objects.size());
  for (const auto& [key, first_value] : objects.front().items()) {
    lines.front().push_back(boost::to_upper_copy(key));
    for (size_t index = 0; index < objects.size(); ++index) {
      lines[1 + index].push_back(format_value(key, objects[index].value(key, Json())));
    }
  }
  if (!is_first) lines.erase(lines.begin());
  print_lines(std::move(lines), widths_);
}

void ArrayPrinter::finish_array() const {
  if (prints_json_) fmt::print("{}]\n", has_printed_ ? '\n' : '[');
}

void print_result(const Json& value, bool prints_json) {
  if (prints_json) return print_json(value);
  if (is_table(value)) return print_objects(value);
  std::vector<Row> rows;
  for (const auto& [key, member] : value.items()) {
    if (is_table(member)) continue;
    const std::string text = format_value(key, member);
    rows.push_back(value.is_object() ? Row{key + ":", text} : Row{text});
  }
  print_table({}, rows);
  for (const auto& [key, member] : value.items()) {
    if (!is_table(member)) continue;
    fmt::print("\n{}:\n", key);
    print_objects(member);
  }
}

ProgressBar::~ProgressBar() {
  if (is_visible_) fmt::print(stderr, "{}", kEraseLine);
}

void ProgressBar::show_progress(uint64_t done, uint64_t total) {
  if (Clock::now() < next_draw_time_) return;
  next_draw_time_ = Clock::now() + 100ms;
  is_visible_ = isatty(STDERR_FILENO) == 1;
  if (!is_visible_) return;
  if (total == 0) return fmt::print(stderr, "{}{} {}", kEraseLine, escape_text(label_), done);
  const double fraction = std::min(1.0, static_cast<double>(done) / total);
  fmt::print(stderr, "{}{} [{:{}}] {:.0f}%", kEraseLine, escape_text(label_),
             std::string(fraction * kBarWidth, '='), kBarWidth, 100 * fraction);
}

}  // namespace cellfs::cli
