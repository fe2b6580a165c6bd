#include "volume/extent.h"

#include <algorithm>

#include "store/encoding.h"

namespace cellfs::volume {

static_assert(FixedLayout<Extent> && sizeof(Extent) == 40);

Extents get_extents(const pb::Node* page) {
  if (page == nullptr) return {};
  Extents extents(page->extents().size() / sizeof(Extent));
  page->extents().copy(reinterpret_cast<char*>(extents.data()), extents.size() * sizeof(Extent));
  return extents;
}

void set_extents(pb::Node& page, const Extents& extents) {
  page.mutable_extents()->assign(reinterpret_cast<const char*>(extents.data()),
                                 extents.size() * sizeof(Extent));
}

Extents slice_extents(const Extents& extents, uint32_t begin, uint32_t end) {
  Extents slices;
  for (Extent extent : extents) {
    const uint32_t slice_begin = std::max(extent.offset, begin);
    const uint32_t slice_end = std::min(extent.get_end(), end);
    if (slice_begin >= slice_end) continue;
    extent.blob_offset += slice_begin - extent.offset;
    extent.offset = slice_begin;
    extent.length = slice_end - slice_begin;
    slices.push_back(extent);
  }
  return slices;
}

void splice_extents(Extents& extents, uint32_t begin, uint32_t end, const Extents& replacement) {
  const Extents tail = slice_extents(extents, end, kPageBytes);
  extents = slice_extents(extents, 0, begin);
  extents.insert(extents.end(), replacement.begin(), replacement.end());
  extents.insert(extents.end(), tail.begin(), tail.end());
}

uint64_t get_total_length(const Extents& extents) {
  uint64_t length = 0;
  for (const Extent& extent : extents) length += extent.length;
  return length;
}

Extent get_original_extent(const Extents& extents, const store::BlobPointer& blob) {
  const auto part = std::find_if(extents.begin(), extents.end(),
                                 [&](const Extent& extent) { return extent.blob == blob; });
  return {.blob = blob, .offset = part->offset - part->blob_offset, .length = blob.size};
}

BlobSet get_blobs(const Extents& extents) {
  BlobSet blobs;
  for (const Extent& extent : extents) {
    if (!extent.is_lost()) blobs.push_back(extent.blob);
  }
  std::sort(blobs.begin(), blobs.end());
  blobs.erase(std::unique(blobs.begin(), blobs.end()), blobs.end());
  return blobs;
}

BlobSet get_owned_blobs(const pb::Node* page) {
  Extents extents = get_extents(page);
  extents.erase(std::remove_if(extents.begin(), extents.end(), std::mem_fn(&Extent::is_shared)),
                extents.end());
  return get_blobs(extents);
}

}  // namespace cellfs::volume
