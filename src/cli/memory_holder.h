#pragma once

namespace pagepool {

/// Starts a process that shares this one's memory, does nothing, and ends just after it.
///
/// Linux frees a dead process's memory before it closes its sockets. Until then a crashed server looks like
/// one that has only stalled, and the larger it is, the longer. Memory that is shared is freed by the last to
/// go.
void start_memory_holder();
/// One that held the memory of the program before an exec() is still this process's child.
void reap_earlier_memory_holder();

}  // namespace pagepool
