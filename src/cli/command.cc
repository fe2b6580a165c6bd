#include "cli/command.h"

#include <poll.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <charconv>
#include <list>
#include <map>

#include "base/input_checks.h"
#include "base/openssl_setup.h"
#include "base/units.h"
#include "base/version.h"
#include "cli/output.h"

namespace cellfs::cli {
namespace {

enum ExitStatus { kDone = 0, kFailed = 1, kWrongUsage = 2, kOutcomeUnknown = 3 };

template <typename Target, typename Value>
CLI::Option* add_quantity(CLI::App& parser, const std::string& name, Target& target,
                          const std::string& help, Result<Value> (*parse)(std::string_view)) {
  const auto assign = [&target, name, parse](const std::string& text) {
    const Result<Value> value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.error().message);
    target = *value;
  };
  return parser.add_option_function<std::string>(name, assign, help);
}

template <typename T, typename Value>
constexpr bool kHolds = std::is_same_v<T, Value> || std::is_same_v<T, std::optional<Value>>;

// CLI11 would read a number with a leading zero as octal, and an empty value as 0.
template <typename Integer>
Result<Integer> parse_decimal(std::string_view text) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end()) return value;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not a decimal integer from {} to {}",
                    text, std::numeric_limits<Integer>::min(), std::numeric_limits<Integer>::max());
}

// An unset shell variable must not select an option's default, which may be "all" or "in place".
std::string reject_empty_value(const std::string& text) {
  return text.empty() ? "the value is empty" : "";
}

std::string get_message(const Result<>& result) { return result ? "" : result.error().message; }

// Paths can hold any bytes. Other text is sent as a protobuf string.
bool is_path_argument(const std::string& name) {
  return name.ends_with("PATH") || name == "--path" || name == "DUMP";
}

template <typename T>
CLI::Option* add_value(CLI::App& parser, const std::string& name, T& value,
                       const std::string& help) {
  if constexpr (kHolds<T, Duration>) {
    const auto parse = name.ends_with("timeout") ? parse_timeout : parse_duration;
    return add_quantity(parser, name, value, help, parse)->type_name("DURATION");
  } else if constexpr (kHolds<T, uint64_t>) {
    return add_quantity(parser, name, value, help, parse_decimal<uint64_t>)->type_name("UINT");
  } else if constexpr (kHolds<T, int64_t>) {
    return add_quantity(parser, name, value, help, parse_decimal<int64_t>)->type_name("INT");
  } else {
    CLI::Option* option = parser.add_option(name, value, help);
    if (kHolds<T, Path>) {
      option->check([](const std::string& text) { return get_message(check_local_path(text)); });
    } else if (!is_path_argument(name)) {
      option->check([](const std::string& text) { return get_message(check_utf8(text)); });
    }
    return option->nonpositional() ? option->check(reject_empty_value) : option;
  }
}

void declare_arguments(CLI::App& parser, Command& command, GlobalOptions& options) {
  Arguments arguments(parser);
  command.add_arguments(arguments);
  parser.option_defaults()->group("Common options");
  add_value(parser, "--config", options.config_file, "Configuration file")
      ->envname("CELLFS_CONFIG");
  add_value(parser, "--token-file", options.token_file, "Token to present")
      ->envname("CELLFS_TOKEN_FILE");
  add_value(parser, "--timeout", options.timeout, "Seconds after which the command fails");
  parser.add_flag("--json", options.prints_json, "Print the result as JSON");
}

CLI::App& add_parser(CLI::App& root, std::map<std::string, CLI::App*>& noun_parsers,
                     const CommandDescription& description) {
  const size_t space = description.name.find(' ');
  if (space == std::string::npos)
    return *root.add_subcommand(description.name, description.summary);
  const std::string noun = description.name.substr(0, space);
  const std::string verb = description.name.substr(space + 1);
  CLI::App*& parent = noun_parsers[noun];
  if (parent) {
    parent->description(parent->get_description() + ", " + verb);
  } else {
    parent = root.add_subcommand(noun, verb)->require_subcommand(1);
  }
  return *parent->add_subcommand(verb, description.summary);
}

// CLI11 says only "A subcommand is required" for a missing or misspelled one.
std::string format_usage_error(const CLI::App* root, const CLI::Error& error) {
  const CLI::App* parser = root;
  while (!parser->get_subcommands().empty()) parser = parser->get_subcommands().front();
  if (parser->get_require_subcommand_min() == 0) return CLI::FailureMessage::simple(root, error);
  const std::vector<std::string> words = parser->remaining();
  if (words.empty()) return root->help();
  return fmt::format("{}Unknown subcommand '{}'{}\n", root->help(), escape_text(words.front()),
                     words.front().starts_with('-') ? ": options follow the subcommand" : "");
}

// After `2>&1`, the error message would wait for the pipe whose stall has caused the timeout.
bool is_error_output_stalled() {
  pollfd descriptor{.fd = STDERR_FILENO, .events = POLLOUT};
  return poll(&descriptor, 1, /*timeout=*/1000) == 0;
}

int report_result(Result<> result) {
  if (std::fflush(stdout) != 0 && result) result = make_system_error(errno, "cannot write output");
  if (result) return kDone;
  if (result.error().code == ErrorCode::kTimeout && is_error_output_stalled()) return kFailed;
  fmt::print(stderr, "cellfs: {}\n", escape_text(result.error().message));
  return result.error().code == ErrorCode::kOutcomeUnknown ? kOutcomeUnknown : kFailed;
}

// An exception cannot leave a coroutine, so one from std::filesystem ends up here.
[[noreturn]] void report_uncaught_error() {
  try {
    if (std::current_exception()) throw;
  } catch (const std::system_error& error) {
    std::_Exit(report_result(make_error(ErrorCode::kIo, "{}", error.what())));
  } catch (const std::exception& error) {
    fmt::print(stderr, "cellfs: terminate called after an exception: {}\n", error.what());
  }
  std::abort();
}

}  // namespace

template <typename T>
void Arguments::add_required(const std::string& name, T& value, const std::string& help) {
  add_value(parser_, name, value, help)->required();
}

template <typename T>
void Arguments::add_optional(const std::string& name, T& value, const std::string& help) {
  add_value(parser_, name, value, help);
}

// NOLINTBEGIN(bugprone-macro-parentheses): the argument is a type.
#define INSTANTIATE(T)                                                               \
  template void Arguments::add_required(const std::string&, T&, const std::string&); \
  template void Arguments::add_optional(const std::string&, T&, const std::string&);
#define INSTANTIATE_WITH_OPTIONAL(T) INSTANTIATE(T) INSTANTIATE(std::optional<T>)
// NOLINTEND(bugprone-macro-parentheses)
INSTANTIATE_WITH_OPTIONAL(std::string)
INSTANTIATE_WITH_OPTIONAL(Path)
INSTANTIATE_WITH_OPTIONAL(int64_t)
INSTANTIATE_WITH_OPTIONAL(uint64_t)
INSTANTIATE_WITH_OPTIONAL(double)
INSTANTIATE_WITH_OPTIONAL(Duration)
INSTANTIATE(std::vector<std::string>)

void Arguments::add_size(const std::string& name, std::optional<uint64_t>& bytes,
                         const std::string& help) {
  add_quantity(parser_, name, bytes, help, parse_size)->type_name("SIZE");
}

void Arguments::add_retention(const std::string& name, Duration& retention,
                              const std::string& help) {
  add_quantity(parser_, name, retention, help, parse_retention)->type_name("DURATION");
}

void Arguments::add_flag(const std::string& name, bool& value, const std::string& help) {
  parser_.add_flag(name, value, help);
}

std::vector<CommandDescription>& get_registered_commands() {
  static std::vector<CommandDescription> descriptions;
  return descriptions;
}

std::vector<ArgumentDescription> describe_arguments(const CommandDescription& description) {
  const auto command = description.make_command();
  GlobalOptions options;
  CLI::App parser;
  declare_arguments(parser, *command, options);
  std::vector<ArgumentDescription> arguments;
  for (const CLI::Option* option : parser.get_options()) {
    std::string usage = option->get_name();
    if (option->nonpositional() && option->get_expected_min() > 0) {
      usage += " " + option->get_type_name();
    }
    if (option->get_expected_max() > 1) usage += "...";
    arguments.push_back(
        {option->get_name(), usage, option->get_description(), option->get_required()});
  }
  return arguments;
}

int run_command_line(int argc, char** argv) {
  initialize_openssl();
  CLI::App root("The cellfs command for users and operators", "cellfs");
  root.set_version_flag("--version", get_version());
  root.require_subcommand(1);
  root.failure_message(format_usage_error);

  // CLI11 also applies environment variables to the commands that were not selected. With shared
  // options, that would override the command line.
  struct Invocation {
    std::unique_ptr<Command> command;
    GlobalOptions options;
  };
  std::map<std::string, CLI::App*> noun_parsers;
  std::list<Invocation> invocations;
  const Invocation* selected = nullptr;
  std::ranges::sort(get_registered_commands(), {}, &CommandDescription::name);
  for (const CommandDescription& description : get_registered_commands()) {
    Invocation& invocation = invocations.emplace_back(description.make_command());
    CLI::App& parser = add_parser(root, noun_parsers, description);
    parser.footer("Example:\n  " + description.example);
    parser.callback([&selected, &invocation] { selected = &invocation; });
    declare_arguments(parser, *invocation.command, invocation.options);
  }

  try {
    root.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return root.exit(error) == 0 ? kDone : kWrongUsage;
  }
  std::set_terminate(report_uncaught_error);
  try {
    return report_result(selected->command->execute(selected->options));
  } catch (const std::system_error& error) {  // From std::filesystem and fmt::print.
    return report_result(make_error(ErrorCode::kIo, "{}", error.what()));
  }
}

}  // namespace cellfs::cli
