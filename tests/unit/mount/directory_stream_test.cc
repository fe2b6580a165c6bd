#include "mount/directory_stream.h"

#include <random>
#include <set>

#include "support/testing.h"

namespace cellfs::mount {
namespace {

using Names = std::set<std::string>;

template <typename T>
T run_task(Task<T> task) {
  std::optional<T> result;
  spawn_task(std::move(task), [&](T value) { result = std::move(value); });
  return *std::move(result);
}

class DirectoryStreamTest : public testing::Test {
 protected:
  struct Item {
    std::string name;
    uint64_t position = 0;  // After it.
  };

  Task<Result<client::Listing>> fetch_entries(client::ListingPart part) {
    const auto entries = std::make_shared<std::vector<client::DirectoryEntry>>();
    auto next = names_.upper_bound(part.after_name);
    for (; next != names_.end() && entries->size() < part.max_count; ++next)
      entries->push_back({*next});
    fetched_count_ += entries->size();
    co_return client::Listing{.entries = entries, .is_complete = next == names_.end()};
  }

  void add_names(std::string_view prefix, size_t count) {
    for (size_t index = 0; index < count; ++index)
      names_.insert(fmt::format("{}{:x}", prefix, generator_()));
  }

  void open_stream(size_t max_count = DirectoryStream::kPageEntryCount) {
    stream_.emplace(run_task(fetch_entries({.max_count = max_count})).value(), source_);
  }

  // In small reads, as the kernel makes them.
  std::vector<Item> read_entries(uint64_t position, size_t max_count = SIZE_MAX) {
    std::vector<Item> items;
    while (items.size() < max_count) {
      const size_t first = run_task(stream_->seek_position(position, source_)).value();
      const auto& entries = *stream_->get_window().entries;
      max_window_count_ = std::max(max_window_count_, entries.size());
      if (first == entries.size()) break;
      for (size_t index = first; index < std::min(first + 25, entries.size()); ++index) {
        position = stream_->get_position_after(index);
        items.push_back({entries[index].name, position});
      }
    }
    return items;
  }

  std::mt19937_64 generator_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Names names_;
  bool has_capacity_ = false;
  size_t fetched_count_ = 0;
  size_t max_window_count_ = 0;
  size_t completion_count_ = 0;
  DirectoryStream::Source source_{std::bind_front(&DirectoryStreamTest::fetch_entries, this),
                                  [this] { return has_capacity_; },
                                  [this](const client::Listing&) { ++completion_count_; }};
  std::optional<DirectoryStream> stream_;
};

TEST_F(DirectoryStreamTest, AffordableDirectoryIsInNameOrderAndCached) {
  add_names("", 70'000);
  has_capacity_ = true;
  open_stream();
  EXPECT_EQ(read_entries(0, 1).front().position, 1);
  EXPECT_EQ(fetched_count_, DirectoryStream::kPageEntryCount);
  EXPECT_TRUE(std::ranges::equal(read_entries(0), names_, {}, &Item::name));
  EXPECT_EQ(fetched_count_, names_.size());
  EXPECT_EQ(completion_count_, 1);
  EXPECT_TRUE(read_entries(1'000'000).empty());
}

TEST_F(DirectoryStreamTest, EachEntryIsFetchedAndListedOnceWithoutCapacity) {
  for (const size_t count : {0, 1, 1024, 1025, 2048, 2049, 10'000}) {
    add_names("", count - names_.size());
    fetched_count_ = 0;
    open_stream();
    std::vector<Item> items = read_entries(0);
    std::ranges::sort(items, {}, &Item::name);
    EXPECT_TRUE(std::ranges::equal(items, names_, {}, &Item::name)) << count;
    EXPECT_EQ(fetched_count_, count);
  }
  EXPECT_EQ(max_window_count_, DirectoryStream::kPageEntryCount);
}

TEST_F(DirectoryStreamTest, CachedListingIsNotRetainedWithoutCapacity) {
  add_names("", 5000);
  open_stream(SIZE_MAX);
  EXPECT_EQ(stream_->get_head_entry_count(), DirectoryStream::kPageEntryCount);
  EXPECT_EQ(read_entries(0).size(), names_.size());
}

TEST_F(DirectoryStreamTest, PositionsSurviveAnyChangeOfTheDirectory) {
  add_names("", 8000);
  open_stream();
  const std::vector<Item> original_items = read_entries(0);
  Names remaining_names = names_;
  add_names("8", 20'000);
  add_names("88", 20'000);  // One range now exceeds a page.
  for (int round = 0; round < 8; ++round) {
    const size_t start = generator_() % (original_items.size() - 1);
    for (const size_t index : {start, start + 1, generator_() % original_items.size()}) {
      names_.erase(original_items[index].name);
      remaining_names.erase(original_items[index].name);
    }
    const auto is_not_remaining = [&](const Item& item) {
      return !remaining_names.contains(item.name);
    };
    std::vector<Item> expected(original_items.begin() + start + 1, original_items.end());
    std::erase_if(expected, is_not_remaining);
    std::vector<Item> items = read_entries(original_items[start].position);
    std::erase_if(items, is_not_remaining);
    ASSERT_TRUE(std::ranges::equal(items, expected, {}, &Item::name, &Item::name)) << start;
  }
  EXPECT_EQ(max_window_count_, 4 * DirectoryStream::kPageEntryCount);
}

TEST_F(DirectoryStreamTest, ListingEndsIfItsRestWasRemoved) {
  add_names("", 3000);
  open_stream();
  const std::vector<Item> items = read_entries(0, 1100);
  names_.clear();
  EXPECT_EQ(read_entries(items.back().position).size(), 2048 - items.size());
  EXPECT_TRUE(read_entries(items.back().position).empty());
}

TEST_F(DirectoryStreamTest, UnknownPositionIsRefused) {
  add_names("", 3000);
  open_stream();
  for (const uint64_t position : {uint64_t{2000}, uint64_t{INT64_MAX}}) {
    EXPECT_EQ(run_task(stream_->seek_position(position, source_)).error().code,
              ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace cellfs::mount
