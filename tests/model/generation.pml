/* A server with no partner in reach takes inputs one at a time: it reads one from its socket, looks at the hypervisor's
 * counter, acts, and sends. An image is taken between any two of those steps, and resumed at any later moment, with or
 * without what was in the socket. One client writes and reads. A refusal of a write is final.
 *
 * No read is old, and no write is both refused and stored. The new process's memory is left to doubted_copy.pml. */

#define NOTHING 0
#define READ 1
#define WRITE 2

typedef Server { byte step, input, number, page; bool is_refusal, has_stopped }
Server server, image;
byte socket, socket_number, image_socket, image_socket_number;
byte calls, acknowledged, floor[CALLS + 1];
bool is_refused[CALLS + 1], is_stored[CALLS + 1], has_image, is_resumed;

inline copy(to, from) {
  to.step = from.step; to.input = from.input; to.number = from.number; to.page = from.page; to.is_refusal = from.is_refusal
}

#ifdef WITHOUT_A_COUNTER
#define HAS_ENDED false
#else
#define HAS_ENDED is_resumed
#endif

#ifdef WITHOUT_LOOKING_AFTER_THE_INPUT
#define LOOK 0
#define TAKE 1
#else
#define TAKE 0
#define LOOK 1
#endif

init {
end:
  do
  :: d_step { socket == NOTHING && calls < CALLS -> calls++; socket = READ; socket_number = calls; floor[calls] = acknowledged }
  :: d_step { socket == NOTHING && calls < CALLS -> calls++; socket = WRITE; socket_number = calls }
  /* Whether there is room for a write depends on the time, which is an input too. */
  :: atomic {
       server.step == TAKE && socket != NOTHING && !server.has_stopped ->
       server.input = socket; server.number = socket_number; socket = NOTHING; server.step++;
       if :: server.is_refusal = true :: server.is_refusal = false fi
     }
  :: d_step { server.step == LOOK && !server.has_stopped -> server.has_stopped = HAS_ENDED; server.step++ }
  :: d_step {
       server.step == 2 && !server.has_stopped ->
       if
       :: server.input == WRITE && !server.is_refusal -> server.page = server.number; is_stored[server.number] = true
       :: else
       fi;
       server.step++
     }
  :: d_step {
       server.step == 3 ->
       if
       :: server.input == READ -> assert(server.page >= floor[server.number])
       :: server.input == WRITE && server.is_refusal -> is_refused[server.number] = true
       :: else -> acknowledged = (server.number > acknowledged -> server.number : acknowledged)
       fi;
       assert(!is_refused[server.number] || !is_stored[server.number]);
       server.step = 0
     }
  :: d_step { !has_image -> has_image = true; copy(image, server); image_socket = socket; image_socket_number = socket_number }
  :: atomic {
       has_image && !is_resumed ->
       is_resumed = true; copy(server, image);
       if :: socket = image_socket; socket_number = image_socket_number :: skip fi
     }
  od
}
