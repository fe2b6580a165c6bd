#include "load/workload/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/config.h"
#include "base/limits.h"

namespace cellfs::load {
namespace {

constexpr int64_t kMaxCount = 100'000'000;
constexpr int64_t kMaxServerCount = 1000;
constexpr int64_t kMaxFileSize = 4 * kGiB;
constexpr int64_t kMaxIoSize = 256 * kMiB;
constexpr double kMaxTimeS = 86'400;
constexpr double kMaxRate = 1e9;
constexpr double kMaxServerSeconds = 2000;
constexpr double kOperationsPerSPerMount = 50;
// A user whose peak demand reaches either rate is heavy by default.
constexpr double kHeavyOperationsPerS = 1000;
constexpr double kHeavyBytesPerS = 20e6;

// Records an unknown key as the file's error, which load_workload returns.
void reject_unknown_keys(const ConfigTable& table) { std::ignore = table.check_keys(); }

size_t parse_choice(const ConfigTable& table, std::string_view key,
                    const std::vector<std::string_view>& choices,
                    std::optional<std::string> fallback = {}) {
  const auto match = std::ranges::find(choices, table.get_string(key, std::move(fallback)));
  if (match != choices.end()) return match - choices.begin();
  table.reject_value(key, fmt::format("expected one of: {}", fmt::join(choices, ", ")));
  return 0;
}

// Whether `key` is `alternative` rather than its default.
bool parse_alternative(const ConfigTable& table, std::string_view key, const std::string& fallback,
                       std::string_view alternative) {
  return parse_choice(table, key, {fallback, alternative}, fallback) == 1;
}

template <typename Group>
size_t parse_group_index(const ConfigTable& table, std::string_view key,
                         const std::vector<Group>& groups) {
  std::vector<std::string_view> names(groups.size());
  std::ranges::transform(groups, names.begin(), &Group::name);
  return parse_choice(table, key, names);
}

template <typename Group>
std::string parse_group_name(const ConfigTable& table, const std::vector<Group>& groups) {
  std::string name = table.get_string("name");
  if (name.empty() || std::ranges::count(groups, name, &Group::name) > 0) {
    table.reject_value("name", "expected a unique, non-empty name");
  }
  return name;
}

Distribution parse_distribution(const ConfigTable& parent, std::string_view key, int64_t minimum,
                                int64_t maximum) {
  if (!parent.has_key(key)) parent.reject_value(key, "a distribution is required");
  const ConfigTable table = parent.get_table(key);
  Distribution result;
  switch (parse_choice(table, "distribution", {"fixed", "uniform", "lognormal"})) {
    case 0:
      result.minimum = result.maximum = table.get_integer("value", minimum, maximum);
      break;
    case 1:
      result.minimum = table.get_integer("min", minimum, maximum);
      result.maximum = table.get_integer("max", result.minimum, maximum);
      break;
    default:
      result.minimum = minimum;
      result.maximum = table.get_integer("max", minimum, maximum);
      result.median = table.get_number("median", 0.001, maximum);
      result.sigma = table.get_number("sigma", 0, 100);
  }
  reject_unknown_keys(table);
  return result;
}

// The Zipf exponent, or nothing for "own".
std::optional<double> parse_popularity(const ConfigTable& table, bool allows_own) {
  std::vector<std::string_view> choices = {"uniform", "zipf"};
  if (allows_own) choices.emplace_back("own");
  const std::string_view choice = choices[parse_choice(table, "distribution", choices, "uniform")];
  const double exponent = choice == "zipf" ? table.get_number("exponent", 0, 100, 1.0) : 0;
  reject_unknown_keys(table);
  return choice == "own" ? std::nullopt : std::optional(exponent);
}

std::vector<RatePoint> parse_rate(const ConfigTable& table) {
  std::vector<RatePoint> points;
  for (const std::vector<double>& row : table.get_number_rows("rate")) {
    const double previous_s = points.empty() ? 0 : points.back().time_s;
    const bool is_valid = row.size() == 2 && row[0] >= previous_s && row[0] <= kMaxTimeS &&
                          row[1] >= 0 && row[1] <= kMaxRate;
    if (!is_valid) {
      points.clear();
      break;
    }
    points.push_back({row[0], row[1]});
  }
  if (points.empty()) {
    table.reject_value("rate",
                       "expected [[time_s, operations per second], ...] with ascending "
                       "times from 0 to 86400 and rates from 0 to 1e9");
  }
  return points;
}

std::vector<double> parse_mix(const ConfigTable& parent) {
  const ConfigTable table = parent.get_table("mix");
  std::vector<double> cumulative_weights;
  double total = 0;
  for (const std::string_view name : kOperationNames) {
    total += table.get_number(name, 0, kMaxRate, 0);
    cumulative_weights.push_back(total);
  }
  reject_unknown_keys(table);
  if (total == 0) parent.reject_value("mix", "expected at least one positive weight");
  return cumulative_weights;
}

VolumeGroup parse_volume_group(const ConfigTable& table, const Workload& workload) {
  VolumeGroup group;
  group.name = parse_group_name(table, workload.volume_groups);
  group.first_volume = workload.get_volume_count();
  group.count = table.get_integer("count", 1, kMaxCount - group.first_volume);
  group.replica_count = table.get_integer("replicas", 0, workload.file_server_count, 0);
  group.has_standby = table.get_bool("standby", false);
  if (group.has_standby && workload.file_server_count < 2) {
    table.reject_value("standby", "a standby requires at least 2 file servers");
  }
  group.placement = static_cast<Placement>(
      parse_choice(table, "placement", {"spread", "single", "others"}, "spread"));
  if (group.placement == Placement::kOthers && workload.file_server_count < 2) {
    table.reject_value("placement", "others requires at least 2 file servers");
  }
  group.files_per_volume = parse_distribution(table, "files_per_volume", 0, kMaxCount);
  group.files_per_directory = parse_distribution(table, "files_per_directory", 0, kMaxCount);
  group.file_size_bytes = parse_distribution(table, "file_size_bytes", 0, kMaxFileSize);
  reject_unknown_keys(table);
  return group;
}

bool has_heavy_demand(const ClientGroup& group) {
  double peak_rate = 0;
  for (const RatePoint& point : group.rate) peak_rate = std::max(peak_rate, point.operations_per_s);
  const double user_rate = peak_rate / std::min(group.user_count, group.count);
  const double mean_bytes = group.get_mix_share(Operation::kRead, Operation::kAppend) *
                            group.io_size_bytes.estimate_mean();
  return user_rate >= kHeavyOperationsPerS || user_rate * mean_bytes >= kHeavyBytesPerS;
}

uint32_t parse_host_group(const ConfigTable& table, std::vector<std::string>& names) {
  const std::string name = table.get_string("host_group", "");
  if (std::ranges::count(names, name) == 0) names.push_back(name);
  return std::ranges::find(names, name) - names.begin();
}

ClientGroup parse_client_group(const ConfigTable& table, Workload& workload) {
  ClientGroup group;
  group.name = parse_group_name(table, workload.client_groups);
  group.first_client = workload.get_client_count();
  group.count = table.get_integer("count", 1, kMaxCount - group.first_client);
  group.user_count = table.get_integer("users", 1, kMaxCount, group.count);
  group.volume_group = parse_group_index(table, "volume_group", workload.volume_groups);
  group.is_read_only = parse_alternative(table, "access", "read_write", "read_only");
  group.uses_cache = table.get_bool("cache", true);
  group.is_storm = parse_alternative(table, "behavior", "normal", "storm");
  const auto volume_exponent = parse_popularity(table.get_table("volume_choice"), true);
  group.uses_own_volume = !volume_exponent;
  group.volume_exponent = volume_exponent.value_or(0);
  group.file_exponent = parse_popularity(table.get_table("file_choice"), false).value_or(0);
  group.io_size_bytes = table.has_key("io_size_bytes")
                            ? parse_distribution(table, "io_size_bytes", 0, kMaxIoSize)
                            : Distribution{.minimum = 4 * kKiB, .maximum = 4 * kKiB};
  group.rate = parse_rate(table);
  group.cumulative_mix = parse_mix(table);
  group.host_group = parse_host_group(table, workload.host_groups);
  group.is_heavy = table.get_bool("heavy", group.is_storm || has_heavy_demand(group));
  if (group.is_read_only) {
    if (workload.volume_groups[group.volume_group].replica_count == 0) {
      table.reject_value("access", "read_only requires a volume group with replicas");
    }
    if (group.cumulative_mix.back() > group.cumulative_mix[std::to_underlying(Operation::kRead)]) {
      table.reject_value("mix", "a read_only group cannot have mutations");
    }
  }
  reject_unknown_keys(table);
  return group;
}

std::string parse_node(const ConfigTable& table, const Workload& workload) {
  std::vector<std::string> nodes = {std::string(kSyncSiteNode)};
  for (const auto& [kind, count] : {std::pair("file", workload.file_server_count),
                                    std::pair("location", workload.location_server_count)}) {
    for (uint32_t index = 0; index < count; ++index) {
      nodes.push_back(fmt::format("{}-{}", kind, index));
    }
  }
  return nodes[parse_choice(table, "node", {nodes.begin(), nodes.end()})];
}

Event parse_event(const ConfigTable& table, const Workload& workload) {
  Event event;
  event.at_s = table.get_number("at_s", -workload.warmup_s, workload.duration_s);
  event.action = Action(parse_choice(table, "action", {kActionNames.begin(), kActionNames.end()}));
  const auto parse_members = [&](std::string_view key, const auto& groups) {
    event.group = parse_group_index(table, key, groups);
    event.count = std::min<int64_t>(groups[event.group].count,
                                    table.get_integer("count", 1, kMaxCount, kMaxCount));
  };
  if (is_node_action(event.action)) {
    event.node = parse_node(table, workload);
  } else if (is_client_action(event.action)) {
    parse_members("client_group", workload.client_groups);
  } else if (event.action == Action::kKillTool) {
    const auto* tools_end = kActionNames.begin() + std::to_underlying(Action::kMove) + 1;
    event.tool = Action(parse_choice(table, "tool", {kActionNames.begin(), tools_end}));
  } else {
    parse_members("volume_group", workload.volume_groups);
  }
  if (event.action == Action::kBackup || event.action == Action::kCheck) {
    event.repeats = table.get_bool("repeat", false);
  }
  reject_unknown_keys(table);
  return event;
}

}  // namespace

double ClientGroup::get_mix_share(Operation first, Operation last) const {
  return (cumulative_mix[std::to_underlying(last)] -
          cumulative_mix[std::to_underlying(first) - 1]) /
         cumulative_mix.back();
}

int32_t ClientGroup::get_user_id(uint32_t client_index) const {
  constexpr int32_t kFirstUserId = 1'000'000'000;  // Far above those of real users.
  return kFirstUserId + first_client + client_index % user_count;
}

uint32_t Workload::get_volume_count() const {
  return volume_groups.empty() ? 0 : volume_groups.back().first_volume + volume_groups.back().count;
}

uint32_t Workload::get_client_count() const {
  return client_groups.empty() ? 0 : client_groups.back().first_client + client_groups.back().count;
}

const VolumeGroup& Workload::get_volume_group(uint32_t volume) const {
  return *std::prev(
      std::ranges::upper_bound(volume_groups, volume, {}, &VolumeGroup::first_volume));
}

std::string Workload::get_volume_name(uint32_t volume) const {
  const VolumeGroup& group = get_volume_group(volume);
  return fmt::format("{}{}.{}", volume_prefix, group.name, volume - group.first_volume);
}

bool Workload::is_event_target(const Event& event, uint32_t volume) const {
  return event.action <= Action::kCorrupt &&
         volume - volume_groups[event.group].first_volume < event.count;
}

bool Workload::is_event_target(Action action, uint32_t volume) const {
  return std::ranges::any_of(events, [&](const Event& event) {
    return event.action == action && is_event_target(event, volume);
  });
}

int Workload::get_server_step_s() const {
  return file_server_count * duration_s <= kMaxServerSeconds ? 1 : window_s;
}

Result<> add_mount_groups(Workload& workload, uint32_t mount_count) {
  if (mount_count == 0) return {};
  const std::string name = "mounts";
  if (std::ranges::count(workload.client_groups, name, &ClientGroup::name) > 0 ||
      std::ranges::count(workload.volume_groups, name, &VolumeGroup::name) > 0) {
    return make_error(ErrorCode::kInvalidArgument, "--mounts: {} already has a group named {}",
                      workload.path.string(), name);
  }
  const Distribution sizes{.minimum = 1, .maximum = 256 * kKiB, .median = 4 * kKiB, .sigma = 1};
  std::vector<double> mix = {38, 16, 5, 2, 24, 7, 2, 2, 2, 1, 1};  // Indexed by Operation.
  std::partial_sum(mix.begin(), mix.end(), mix.begin());
  // The mounts share the hosts of the first group of ordinary users.
  const auto neighbor =
      std::ranges::min_element(workload.client_groups, {}, &ClientGroup::is_heavy);
  workload.client_groups.push_back({.name = name,
                                    .count = mount_count,
                                    .first_client = workload.get_client_count(),
                                    .user_count = mount_count,
                                    .volume_group = workload.volume_groups.size(),
                                    .host_group = neighbor->host_group,
                                    .uses_own_volume = true,
                                    .io_size_bytes = sizes,
                                    .rate = {{0, kOperationsPerSPerMount * mount_count}},
                                    .cumulative_mix = std::move(mix)});
  workload.volume_groups.push_back({.name = name,
                                    .count = mount_count,
                                    .first_volume = workload.get_volume_count(),
                                    .placement = Placement::kSingle,
                                    .is_for_mounts = true,
                                    .files_per_volume = {.minimum = 1000, .maximum = 1000},
                                    .files_per_directory = {.minimum = 12, .maximum = 12},
                                    .file_size_bytes = sizes});
  return {};
}

Result<Workload> load_workload(const Path& path) {
  TRY_ASSIGN(const ConfigTable root, ConfigTable::load_file(path));
  Workload workload;
  workload.path = root.get_file_path();
  workload.name = root.get_string("name", path.stem());
  workload.seed = root.get_integer("seed", INT64_MIN, INT64_MAX, 1);
  workload.warmup_s = root.get_number("warmup_s", 0, kMaxTimeS, 0);
  workload.duration_s = root.get_number("duration_s", 0.1, kMaxTimeS);
  const ConfigTable cell = root.get_table("cell");
  workload.file_server_count = cell.get_integer("file_servers", 1, kMaxServerCount, 4);
  workload.location_server_count = cell.get_integer("location_servers", 1, kMaxServerCount, 5);
  reject_unknown_keys(cell);

  for (const ConfigTable& table : root.get_tables("volume_groups")) {
    workload.volume_groups.push_back(parse_volume_group(table, workload));
  }
  const std::vector<ConfigTable> client_tables = root.get_tables("client_groups");
  if (workload.volume_groups.empty() || client_tables.empty()) {
    root.reject_value(client_tables.empty() ? "client_groups" : "volume_groups",
                      "expected at least one group");
    TRY(root.check_keys());
  }
  for (const ConfigTable& table : client_tables) {
    workload.client_groups.push_back(parse_client_group(table, workload));
  }
  for (const ConfigTable& table : root.get_tables("events")) {
    workload.events.push_back(parse_event(table, workload));
  }
  TRY(root.check_keys());
  return workload;
}

}  // namespace cellfs::load
