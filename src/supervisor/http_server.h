#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/result.h"

namespace cellfs::supervisor {

struct HttpReply {
  unsigned status_code = 200;
  std::string text;
};

// Answers GET requests with plain text, on its own thread, until it is destroyed. A connection
// carries one request. Their number, size and duration are limited.
class HttpServer {
 public:
  using Handler = std::function<HttpReply(std::string_view path)>;

  static Result<std::unique_ptr<HttpServer>> start(const std::string& address, Handler handler);
  virtual ~HttpServer() = default;
};

}  // namespace cellfs::supervisor
