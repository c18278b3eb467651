/* A server of two shards has the only copies of its pages. It starts any number of times with either of two memory
 * folders and either of two disks, is admitted shard by shard, and is told to park. Shard 1 may have no pages.
 *
 * Each shard's latest memory is always somewhere, and never beside the stale memory of its sibling. A place's content
 * is the last id of each shard in it: places 0 and 1 are the folders, and 2 and 3 the files. */
byte content[8], latest[2] = 2, newest = 2, folder, file = 2;
bit has_pages[2], admitted[2];
#define AT(place, n) content[2 * (place) + (n)]
#define SERVES(place, n) (!has_pages[n] || AT(place, n) == latest[n])
#define IS_KEPT(n) (SERVES(0, n) || SERVES(1, n) || SERVES(2, n) || SERVES(3, n))
#define IS_ADMITTED (admitted[0] && admitted[1])

#ifdef WITHOUT_VINTAGES
#define COVERS(one, other) (one == folder)
#else
#define COVERS(one, other) (AT(one, 0) >= AT(other, 0) && AT(one, 1) >= AT(other, 1))
#endif

#ifdef WITHOUT_AWAITING_SIBLINGS
#define MAY_JOIN(n) SERVES(folder, n)
#else
#define MAY_JOIN(n) (SERVES(folder, n) && (has_pages[n] || admitted[1 - n]))
#endif

inline admit(n) { newest++; latest[n] = newest; AT(folder, n) = newest; admitted[n] = true; has_pages[n] = true }
inline copy(from, to) { AT(to, 0) = AT(from, 0); AT(to, 1) = AT(from, 1) }
inline end_process() { admitted[0] = false; admitted[1] = false }

active proctype server() {
  d_step { has_pages[0] = true; AT(0, 0) = 2; AT(0, 1) = 2; AT(1, 0) = 1; AT(1, 1) = 1 }
end:
  do
  :: d_step { end_process() }
  :: d_step { end_process(); folder = 1 - folder }
  :: file = 5 - file
  :: d_step { newest < IDS && !admitted[0] && MAY_JOIN(0) -> admit(0) }
  :: d_step { newest < IDS && !admitted[1] && MAY_JOIN(1) -> admit(1) }
  :: d_step { IS_ADMITTED -> AT(file, 0) = 0; AT(file, 1) = 0 }
  /* It parks, and its machine is switched off. */
  :: d_step { IS_ADMITTED || COVERS(folder, file) ->
       copy(folder, file); AT(folder, 0) = 0; AT(folder, 1) = 0; end_process() }
  :: d_step { !IS_ADMITTED && COVERS(file, folder) -> copy(file, folder); end_process() }
  :: assert(IS_KEPT(0) && IS_KEPT(1))
  :: assert(AT(1, 0) != 1 || AT(1, 1) == 1)
  od
}
