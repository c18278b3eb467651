#include "client/table/debts.h"

#include <fmt/format.h>

#include "client/table/owners.h"

namespace pagepool::hashing {
namespace {

/// A holder of release 0.5.0 or before knows no debts, so it would never pay one that it took over. `record`
/// must be read first, or any successor could pass for such a one.
uint64_t still_owed(const WriterRecord& record, const Debt& debt) {
  return record.holder > debt.holder ? 0 : debt.position;
}

std::string name_others(std::span<const uint32_t> others) {
  constexpr size_t kMostNamed = 20;
  if (others.empty()) return "";
  if (others.size() == 1) return fmt::format(" Writer {} is unfinished too.", others.front());
  return fmt::format(" {} more are unfinished: {}{}.", others.size(),
                     fmt::join(others.first(std::min(others.size(), kMostNamed)), ", "),
                     others.size() > kMostNamed ? " and so on" : "");
}

}  // namespace

Debtor::Debtor(Storage storage, const Header& header, uint32_t number, uint64_t holder)
    : storage_(std::move(storage)), cell_(header.debt_at(number)), holder_(holder) {
  do {
    const WriterRecord record = storage_.read<WriterRecord>(header.record_at(number), 1).front();
    cell_.read(storage_);
    const Debt debt = cell_.value();
    // A holder above the header's version came with a copy of the table.
    if (debt.holder > holder_ && debt.holder <= storage_.header().version) return;
    owed_ = still_owed(record, debt);
  } while (!cell_.replace(storage_, {holder_, *owed_}));
}

bool Debtor::owe(uint64_t position) {
  owed_ = said_ = std::nullopt;
  while (cell_.value().holder == holder_ && !cell_.replace(storage_, {holder_, position}))
    cell_.read(storage_);
  said_ = position;
  if (cell_.value().holder == holder_) owed_ = position;
  return owed_.has_value();
}

void require_finished_writers(const Storage& storage, const Header& header) {
  if (header.ledger == 0) return;
  const auto records = storage.read<WriterRecord>(header.record_at(0), header.writers);
  const auto debts = storage.read<Debt>(header.debt_at(0), header.writers);
  std::vector<uint32_t> unfinished;
  for (uint32_t number = 0; number < header.writers; ++number) {
    if (still_owed(records[number], debts[number]) > header.position_of(number, records[number]))
      unfinished.push_back(number);
  }
  if (unfinished.empty()) return;
  throw Error(Status::conflict,
              fmt::format("the table lacks keys that its writer {} took from {}, and has not flushed.{} {}",
                          unfinished.front(), describe_owner(storage, header, unfinished.front()),
                          name_others(std::span(unfinished).subspan(1)),
                          header.phase < Header::Phase::kSealing
                              ? "Let the task call flush(), or run it again if it has ended"
                              : "The table was sealed meanwhile: drop it, and run every task again"));
}

}  // namespace pagepool::hashing
