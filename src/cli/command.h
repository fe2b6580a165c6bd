// The frame of `cellfs NOUN VERB`. A command is a class and a Registration in a file of this
// directory. The code of a returned error selects the exit status: kOutcomeUnknown (also for
// "partly done") is 3, and any other is 1. Arguments that do not parse give 2.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/file.h"

namespace CLI {
class App;
}

namespace cellfs::cli {

// Declares arguments. It keeps CLI11, which is slow to compile, out of the commands' files.
//
// `name` is "--option" or a positional's "NAME". T is std::string, Path, int64_t, uint64_t, double,
// Duration ("30s"), a std::optional of these, or std::vector<std::string>. A Path is local. Text
// must be UTF-8, unless `name` ends with "PATH". A Duration needs a unit, unless `name` ends with
// "timeout".
class Arguments {
 public:
  explicit Arguments(CLI::App& parser) : parser_(parser) {}

  template <typename T>
  void add_required(const std::string& name, T& value, const std::string& help);
  template <typename T>
  void add_optional(const std::string& name, T& value, const std::string& help);
  void add_size(const std::string& name, std::optional<uint64_t>& bytes, const std::string& help);
  void add_retention(const std::string& name, Duration& retention, const std::string& help);
  void add_flag(const std::string& name, bool& value, const std::string& help);

 private:
  CLI::App& parser_;
};

// The options that every command takes.
struct GlobalOptions {
  Path config_file = "/etc/cellfs/client.toml";
  Path token_file;  // Empty unless --token-file or CELLFS_TOKEN_FILE gives it.
  std::optional<Duration> timeout;
  bool prints_json = false;
};

// Commands that call a cell derive from CellCommand (cli/context.h).
class Command {
 public:
  virtual ~Command() = default;

  virtual void add_arguments(Arguments& /*arguments*/) {}
  // Runs on the main thread, before any other thread exists.
  virtual Result<> execute(const GlobalOptions& options) = 0;
};

struct CommandDescription {
  std::string name;  // "NOUN VERB", or one word.
  std::string summary;
  std::string example;
  std::function<std::unique_ptr<Command>()> make_command;
};

std::vector<CommandDescription>& get_registered_commands();

struct ArgumentDescription {
  std::string name;   // "--quota" or "NAME".
  std::string usage;  // "--quota SIZE" or "NAME...".
  std::string help;
  bool is_required = false;
};

// Includes the options that every command takes.
std::vector<ArgumentDescription> describe_arguments(const CommandDescription& description);

template <typename T>
struct Registration {
  Registration(const char* name, const char* summary, const char* example) {
    get_registered_commands().push_back(
        {name, summary, example, [] { return std::make_unique<T>(); }});
  }
};

// Parses the command line, runs the command and returns the exit status.
int run_command_line(int argc, char** argv);

}  // namespace cellfs::cli
