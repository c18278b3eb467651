#include "client/table/log.h"

#include <numeric>

namespace pagepool::hashing {
namespace {

void add_reads(std::vector<Request>& reads, const Area& log, uint64_t offset, MutableBytes into) {
  for (const Request& read : Request::read_bytes({}, offset, into))
    reads.emplace_back(read).page = log.page(read.page);
}

}  // namespace

// The versions are read before the round is checked. So whatever a later round writes makes them old.
bool write_batch(const Storage& storage, const Area& log, BatchAddress address, Bytes batch) {
  std::vector<size_t> left(batch.size() / kPageSize);
  std::iota(left.begin(), left.end(), 0);
  std::vector<std::byte> unused(left.size());
  for (std::vector<Request> requests; !left.empty(); requests.clear()) {
    for (const size_t page : left)
      requests.push_back(
          Request::read_range({}, log.page(address.first_page() + page), 0, {&unused[page], 1}));
    storage.run(requests);
    const Header header = storage.header();
    if (header.round != address.round() || header.phase != Header::Phase::kOpen) return false;
    for (size_t i = 0; i < left.size(); ++i) {
      requests[i] = Request::write_if(
          {}, requests[i].page, batch.subspan(left[i] * kPageSize).first<kPageSize>(), requests[i].version);
    }
    storage.run(requests);
    std::vector<size_t> again;
    for (size_t i = 0; i < left.size(); ++i) {
      if (!requests[i].ok()) again.push_back(left[i]);
    }
    left = std::move(again);
  }
  return true;
}

std::optional<std::vector<Slice>> find_slices(const Storage& storage, const Header& header,
                                              Partitions partitions, uint64_t after) {
  auto addresses = storage.read<BatchAddress>(header.address_at(after + 1), header.batches - after - 1);
  addresses.push_back(header.last.address);
  const size_t width = partitions.end - partitions.first + 1;
  std::vector<SliceStart> starts(addresses.size() * width);
  std::vector<Request> reads;
  for (size_t i = 0; i < addresses.size(); ++i) {
    if (addresses[i].round() != header.round) return std::nullopt;
    add_reads(reads, header.log,
              addresses[i].first_page() * kPageSize + partitions.first * sizeof(SliceStart),
              std::as_writable_bytes(std::span(starts).subspan(i * width, width)));
  }
  storage.run(reads);
  if (storage.header().round != header.round) return std::nullopt;

  std::vector<Slice> slices;
  for (size_t i = 0; i < addresses.size(); ++i) {
    const uint64_t first = starts[i * width].offset;
    const uint64_t end = starts[(i + 1) * width - 1].offset;
    if (first == end) continue;
    slices.push_back({after + 1 + i, addresses[i].first_page() * kPageSize + first, end - first,
                      static_cast<Form>(starts[i * width].form)});
  }
  return slices;
}

bool read_slices(const Storage& storage, const Header& header, std::span<const Slice> slices,
                 MutableBytes into) {
  std::vector<Request> reads;
  for (const Slice& slice : slices) {
    add_reads(reads, header.log, slice.offset, into.first(slice.size));
    into = into.subspan(slice.size);
  }
  storage.run(reads);
  return storage.header().round == header.round;
}

}  // namespace pagepool::hashing
