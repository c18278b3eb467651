/* A partial backup's server is killed again and again. Each process gets an id, which the directory lists. The
 * id may then grant the survivor a lease, and two pages pass to it one at a time. A merge pulls only listed
 * ids, and waits only for their grants. */
#define IDS 7
bit listed[IDS], spent[IDS], grants[IDS];
byte owner[2], id, k, count;

#ifdef WITHOUT_EMPTINESS
#define IS_EMPTY true
#else
#define IS_EMPTY (owner[0] != k && owner[1] != k)
#endif

#ifdef WITHOUT_AN_EVICTION
#define HAS_ENDED true
#else
#define HAS_ENDED (k < id)
#endif

#ifdef WITHOUT_THE_END_OF_GRANTS
#define IS_QUIET true
#else
#define IS_QUIET (!grants[k])
#endif

#ifdef WITHOUT_LISTING_FIRST
#define MAY_REUSE true
#else
#define MAY_REUSE listed[id]
#endif

inline report() { for (k : 0 .. id) { spent[k] = spent[k] || (IS_EMPTY && HAS_ENDED && IS_QUIET) }; k = 0 }
inline prune() { for (k : 0 .. id) { listed[k] = listed[k] && !spent[k] }; k = 0 }

active proctype server_and_directory() {
  listed[0] = 1;
end:
  do
  :: d_step { id + 1 < IDS -> id++ }
  :: listed[id] = 1
  :: d_step { MAY_REUSE -> owner[0] = id }
  :: d_step { MAY_REUSE -> owner[1] = id }
  :: d_step { listed[id] -> grants[id] = 1 }
  :: d_step { for (k : 0 .. id) { grants[k] = 0 }; k = 0 }
  :: d_step { report() }
  :: d_step { listed[id] -> prune() }
  :: d_step { listed[id] -> /* A process that outlives the grants leaves itself and the pages' owners. */
       for (k : 0 .. id) { grants[k] = 0 };
       report(); prune();
       for (k : 0 .. id) { count = count + listed[k] };
       assert(count <= 3); count = 0; k = 0 }
  :: assert(listed[owner[0]] && listed[owner[1]])
  :: d_step { for (k : 0 .. id) { assert(listed[k] || !grants[k]) }; k = 0 }
  od
}
