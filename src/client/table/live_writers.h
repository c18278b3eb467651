// The writers that nobody has freed. An exit with status 0 flushes them, as it does a program's files.
#pragma once

#include "pagepool/hash_table.hpp"

namespace pagepool::hashing {

void add_live_writer(HashTable::Writer::Impl& writer);
void remove_live_writer(HashTable::Writer::Impl& writer);

}  // namespace pagepool::hashing
