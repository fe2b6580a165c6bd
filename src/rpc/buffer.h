#pragma once

#include <algorithm>
#include <memory>
#include <string_view>
#include <utility>

namespace cellfs::rpc {

// A contiguous byte queue. It never zeroes memory, and frees it when the last byte is consumed, so
// an idle connection holds none. Not thread-safe.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&& other) noexcept { *this = std::move(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    data_ = std::move(other.data_);
    capacity_ = std::exchange(other.capacity_, 0);
    begin_ = std::exchange(other.begin_, 0);
    end_ = std::exchange(other.end_, 0);
    return *this;
  }

  bool is_empty() const { return begin_ == end_; }
  size_t get_size() const { return end_ - begin_; }
  size_t get_capacity() const { return capacity_; }
  char* get_data() { return data_.get() + begin_; }
  std::string_view get_view() const { return {data_.get() + begin_, get_size()}; }

  // Makes room for `size` more bytes.
  void reserve(size_t size) {
    if (end_ + size <= capacity_) return;
    capacity_ = std::max({get_size() + size, 2 * get_size(), kMinimumCapacity});
    auto data = std::make_unique_for_overwrite<char[]>(capacity_);
    get_view().copy(data.get(), get_size());
    data_ = std::move(data);
    end_ -= std::exchange(begin_, 0);
  }

  // Appends `size` uninitialized bytes, and returns their address.
  char* extend(size_t size) {
    reserve(size);
    return data_.get() + std::exchange(end_, end_ + size);
  }

  void append(std::string_view bytes) { bytes.copy(extend(bytes.size()), bytes.size()); }

  void remove_suffix(size_t size) { end_ -= size; }

  void consume(size_t size) {
    begin_ += size;
    if (is_empty()) *this = {};
  }

 private:
  static constexpr size_t kMinimumCapacity = 256;

  std::unique_ptr<char[]> data_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace cellfs::rpc
