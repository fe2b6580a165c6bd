// Ownership of OpenSSL objects, and their conversion to and from PEM text.
#pragma once

#include <openssl/bio.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"

namespace cellfs::auth {

template <auto free_function>
struct OpenSslDeleter {
  void operator()(auto* object) const { free_function(object); }
};

template <typename T, auto free_function>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<free_function>>;

using Bio = OpenSslPointer<BIO, BIO_free>;

// `text` must outlive the result.
inline Bio open_text(std::string_view text) {
  return Bio(BIO_new_mem_buf(text.empty() ? "" : text.data(), text.size()));
}

// Calls a PEM_read_bio function. Without a passphrase, it would prompt for one on the terminal.
auto* read_pem(auto read_function, const Bio& input) {
  char empty_passphrase[] = "";
  return read_function(input.get(), nullptr, nullptr, empty_passphrase);
}

// Returns what write(BIO*) writes. It must return 1.
std::string capture_text(auto write) {
  const Bio bio(BIO_new(BIO_s_mem()));
  CHECK(write(bio.get()) == 1);
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(bio.get(), &data);
  return {data, size};
}

}  // namespace cellfs::auth
