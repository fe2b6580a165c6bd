#include "base/input_checks.h"

#include <arpa/inet.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <ranges>

namespace cellfs {
namespace {

bool is_ip_address(const std::string& host) {
  in6_addr address{};
  const std::string without_scope = host.substr(0, host.find('%'));
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, without_scope.c_str(), &address) == 1;
}

bool is_dns_name(std::string_view name) {
  if (name.ends_with('.')) name.remove_suffix(1);
  const auto is_label = [](const auto& label) {
    return !label.empty() && label.size() <= 63 && label.front() != '-' &&
           std::ranges::all_of(label, [](unsigned char character) {
             return (character < 128 && std::isalnum(character) != 0) || character == '-' ||
                    character == '_';
           });
  };
  // The resolver would read "10.1" as 10.0.0.1, and "010.0.0.1" as 8.0.0.1.
  const bool ends_with_number =
      name.find_first_not_of("0123456789", name.rfind('.') + 1) == std::string_view::npos;
  return !ends_with_number && name.size() <= 253 &&
         std::ranges::all_of(std::views::split(name, '.'), is_label);
}

// Also "user@host:directory" and "s3:host/bucket". A ':' between digits belongs to a time of day.
bool is_remote_path(std::string_view path) {
  const size_t colon = path.find(':');
  const size_t slash = path.find('/');
  if (colon >= slash) return false;
  const auto is_digit = [&](size_t index) {
    return index < path.size() && path[index] >= '0' && path[index] <= '9';
  };
  if (slash != std::string_view::npos && path[slash - 1] == ':') return true;
  if (is_digit(colon - 1) && is_digit(colon + 1)) return false;
  return slash != std::string_view::npos || path.find('@') < colon;
}

}  // namespace

Result<> check_local_path(std::string_view path) {
  if (!is_remote_path(path)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "'{0}' looks like a URL or a remote path, but a local path is expected; for a "
                    "local directory of that name, write './{0}'",
                    path);
}

Result<> check_host(const std::string& host) {
  if (is_ip_address(host) || is_dns_name(host)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid host '{}': expected a DNS name or an IP address, without a port, "
                    "prefix length or spaces",
                    host);
}

Result<> check_utf8(const std::string& text) {
  // The conversion skips invalid sequences.
  if (boost::locale::conv::utf_to_utf<char>(text) == text) return {};
  return make_error(ErrorCode::kInvalidArgument, "the value is not UTF-8");
}

}  // namespace cellfs
