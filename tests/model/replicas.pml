/* One page under moves, backup moves, swaps, failovers, fills, returns and merges.
 *
 * The directory appends placements to `table`. Each shard acts on its own, possibly old, entry and may skip
 * entries. A pause, a cut and a crash are all a shard that takes no step, and any shard may be evicted at any
 * time. Clients are arbitrary: any shard may get a read or a write at any moment.
 *
 * A page's content is the set of writes that it has taken, so a lost or forked write shows.
 * Each WITHOUT_ macro removes one rule. README.md lists them.
 */

#define NONE 0
#define BIT(n) ((1 << (n)) >> 1)
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define COVERS(a, b) (((a) & (b)) == (b))
#define COUNT(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1))
#define EVERYONE 127
#ifndef RELIEFS
#define RELIEFS 0               /* How often a member may be replaced because it is full. */
#endif
#ifndef RETURNS
#define RETURNS 0               /* How often an evicted server may come back with its memory. */
#endif
#ifndef RESUMES
#define RESUMES 0               /* How often one may come back to a merge. */
#endif
#ifndef FULL
#define FULL 0                  /* No server has room for a copy that it does not hold. */
#endif
#ifndef LATE_ROOM
#define LATE_ROOM 0             /* Or none has until there is a merge. */
#endif
#ifndef DEATHS
#define DEATHS 0                /* A former replica may be known to be dead. */
#endif
#ifndef WITNESSES
#define WITNESSES 0             /* A survivor with no backup may be given a witness. */
#endif
#ifndef DISMISSALS
#define DISMISSALS 0            /* It may go on without an incoming backup that is still a member. */
#endif
#ifndef ADOPTIONS
#define ADOPTIONS 0             /* It may adopt the former's last write. No backup hears that a write is finished. */
#endif
#ifndef SWAPS
#define SWAPS 0                 /* How often a primary may move to its own backup. */
#endif

typedef Placement {
  unsigned epoch : 4; unsigned primary_since : 4; unsigned since : 4;
  unsigned primary : 3; unsigned backup : 3; unsigned incoming : 3; unsigned target : 3;
  unsigned former : 3; unsigned survivor : 3; unsigned witness : 3; unsigned adopted : 3;
  bit merging; bit solo;
  byte partial_backups;
  byte survivor_successors;
  byte evicted
}

typedef Shard {
  unsigned view : 4;
  unsigned assigned : 4;        /* The epoch that assigned its unfinished copy. */
  unsigned content : 3; unsigned records : 3; unsigned write : 3;
  bit dirty;                    /* Holds a write that the primary may not have finished. */
  unsigned taken : 3;           /* Which one. */
  bit waiting;                  /* Promoted, and its old grants may still run. */
  bit frozen; bit gave_up; bit copied; bit asked;
  bit retained_copy; bit freed;
  bit compared; bit matched;    /* Its incoming backup has answered a comparison, and had the page. */
  unsigned comparing : 3;       /* The source of its merge whose version it has answered. */
  bit lacking;                  /* And it lacked that version. */
  unsigned predecessor : 3;     /* The evicted shard that it is successor to. */
  byte version; byte write_version;
  byte confirmed;               /* Who has confirmed `write`. */
  byte pulled;
  byte expired                  /* To whom it grants no more, and whose last grant has run out. */
}

typedef Pages {
  unsigned from : 3; unsigned to : 3; unsigned epoch : 4; unsigned content : 3; unsigned records : 3;
  bit only_version;
  byte version
}

Placement table[CHANGES + 2];
Shard shard[SHARDS + 1];
Pages pages;                    /* The transfer in flight. */
byte top = 1;
byte evicted, dead;
byte mourners;                  /* Who may hear of a former replica's death. An evicted shard gets no more views. */
byte used = 2;                  /* Shards above this are alike, so only the next is ever picked. */
byte request_from;              /* The Publish or Filled in flight. */
bit request_is_publish;
byte writes, moves, backup_moves, evictions, reliefs, returns, resumes, swaps;
byte shown;                     /* The latest content that any client has been shown. */

#define NOW table[top]
#define ME shard[n]
#define MINE table[shard[n].view]
#define COPIES(p) (BIT(p.primary) | BIT(p.backup) | BIT(p.incoming) | BIT(p.target))
#define LINEAGE(p) (BIT(p.former) | BIT(p.survivor) | p.partial_backups)

#define SUCCEEDS(s, k) (k != NONE && (shard[s].predecessor == k || shard[shard[s].predecessor].predecessor == k))

#include "replicas_directory.pml"
#include "replicas_shard.pml"

init {
  byte n;
  atomic {
    NOW.epoch = 1; NOW.primary_since = 1; NOW.primary = 1; NOW.backup = 2;
    shard[1].view = 1; shard[2].view = 1;
    run directory();
    for (n : 1 .. SHARDS) { run server(n) }
  }
}
