#include "client_core/cache/sealed_reads.h"

#include "protocol/operations.h"

namespace pagepool {
namespace {

constexpr int kAsksInLease = 5;

bool is_read(const Request& request) {
  return request.operation == Operation::read || request.operation == Operation::read_range;
}

bool contains(const std::vector<uint32_t>& regions, uint32_t region) {
  return std::ranges::find(regions, region) != regions.end();
}

}  // namespace

bool SealedReads::serve(Request& request, Instant now) const {
  if (!gate_.admits(request.region, now)) return false;
  if (!is_read(request) || !has_valid_fields(request) || request.page > kMaxRegionPages) return false;
  const std::optional<uint64_t> version =
      reader_.load()->read(page_key(request.region, request.page), start_of_read(request),
                           {request.into, size_of_output(request)});
  if (!version) return false;
  fetches_.on_hit();
  request.status = Status::ok;
  request.in_doubt = false;
  request.version = *version;
  request.previous = request.ticket = 0;
  return true;
}

void SealedReads::seek_memory() {
  const CacheMemory memory = profile_.cache_memory ? profile_.cache_memory() : CacheMemory{};
  if (memory.to_read.data() == memory_) return;
  writer_.reset();
  if (memory.to_read.size() < PageCacheLayout::kLeastBytes) return;
  memory_ = memory.to_read.data();
  if (!memory.to_write.empty()) writer_.emplace(memory.to_write, memory.release);
  fetches_.start(memory.to_read.size() / kPageSize);
  reader_ = &readers_.emplace_back(memory.to_read);
}

bool SealedReads::wants_page_of(const Request& request, size_t under_way) {
  if (passes_by(request, under_way)) {
    fetches_.on_passed_by();
    return false;
  }
  if (!mappings_.is_sealed(request.region) || !is_read(request)) return false;
  if (!contains(wanted_, request.region)) {
    seek_memory();
    if (memory_ == nullptr || wanted_.size() == kMostCachedRegions) return false;
    wanted_.push_back(request.region);
    due_ = Instant::min();
  }
  return request.operation == Operation::read ||
         fetches_.on_miss(page_key(request.region, request.page), mappings_.pages_of(request.region),
                          under_way);
}

void SealedReads::keep(PageKey key, uint64_t version, Bytes page) {
  if (writer_) writer_->put(key, version, page);
}

bool SealedReads::on_permit(Permit permit) {
  if (!asked_at_ || asked_on_ != directory_.enrolled_link()) return false;
  if (permit.term <= Duration{} || permit.term > kLongestTimeout ||
      permit.regions.size() > kMostCachedRegions)
    return false;
  const Instant asked = *std::exchange(asked_at_, {});
  for (const uint32_t region : permit.dropped) mappings_.forget(region);
  permitted_ = std::move(permit.regions);
  std::erase_if(permitted_, [&](uint32_t region) { return !contains(wanted_, region); });
  gate_.list(permitted_);
  permit_end_ = asked + permit.term - settings_.drift_over(permit.term);
  due_ = std::min(due_, asked + permit.term / kAsksInLease);
  return true;
}

void SealedReads::on_recall(const Recall& recall) {
  network_.note("host_cache_recalled");
  std::erase(permitted_, recall.region);
  gate_.list(permitted_);
  network_.send(directory_.id(), recall);
}

Instant SealedReads::tend_permit(Instant now) {
  const LinkId link = directory_.enrolled_link();
  if (link == kNoLink) return kNever;
  if (link == asked_on_ && asked_at_) return kNever;
  if (link == asked_on_ && now < due_) return due_;
  const auto is_gone = [&](uint32_t region) { return !mappings_.is_sealed(region); };
  for (const uint32_t region : wanted_) {
    if (is_gone(region)) fetches_.forget(region);
  }
  std::erase_if(wanted_, is_gone);
  std::erase_if(permitted_, is_gone);
  gate_.list(permitted_);
  if (wanted_.empty()) return kNever;
  seek_memory();
  network_.send(link, AskPermit{wanted_});
  asked_on_ = link;
  asked_at_ = now;
  due_ = kNever;
  return kNever;
}

}  // namespace pagepool
