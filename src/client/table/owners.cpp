#include "client/table/owners.h"

#include <fmt/core.h>

#include <algorithm>

namespace pagepool::hashing {
namespace {

std::string describe(const Owner& owner) {
  const std::string_view name(owner.name.begin(), std::ranges::find(owner.name, '\0'));
  if (owner.kind == Owner::Kind::kInput) return fmt::format("the input \"{}\"", name);
  if (name.empty()) return "an unnamed input of no job";
  return fmt::format("an unnamed input of the job \"{}\"", name);
}

void require_same(const Owner& stored, const Owner& given, uint32_t number) {
  if (stored.kind == Owner::Kind::kNobody || stored == given) return;
  throw Error(
      Status::exists,
      fmt::format("the table's writer {} belongs to {}, and cannot take {}. To go on with the first, {}. For "
                  "other work, use a table of another name, or drop this one",
                  number, describe(stored), describe(given),
                  stored.kind == Owner::Kind::kInput ? "run the task with that input"
                                                     : "name no input, and set PAGEPOOL_JOB as it was"));
}

Owner owner_of(const Storage& storage, const Header& header, uint32_t number) {
  return header.ledger == 0 ? Owner{} : storage.read<Owner>(header.owner_at(number), 1).front();
}

}  // namespace

void claim_number(const Storage& storage, const Header& header, uint32_t number, const Owner& owner) {
  for (Cell<Owner> cell(header.owner_at(number));;) {
    cell.read(storage);
    if (cell.value().kind != Owner::Kind::kNobody) return require_same(cell.value(), owner, number);
    if (cell.replace(storage, owner)) return;
  }
}

void require_owner(const Storage& storage, const Header& header, uint32_t number, const Owner& owner) {
  require_same(owner_of(storage, header, number), owner, number);
}

std::string describe_owner(const Storage& storage, const Header& header, uint32_t number) {
  return describe(owner_of(storage, header, number));
}

}  // namespace pagepool::hashing
