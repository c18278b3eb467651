/* One page under moves, backup moves, swaps, failovers, fills, returns and merges.
 *
 * The directory appends placements to `table`. Each node acts on its own, possibly old, entry and may skip
 * entries. A pause, a cut and a crash are all a node that takes no step, and any node may be evicted at any
 * time. Hosts are arbitrary: any node may get a read or a write at any moment.
 *
 * A page's content is the set of writes that it has taken, so a lost or forked write shows.
 * Each WITHOUT_ macro removes one rule. README.md lists them.
 */

#define NONE 0
#define BIT(n) ((1 << (n)) >> 1)
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define COVERS(a, b) (((a) & (b)) == (b))
#define EVERYONE 127
#ifndef RELIEFS
#define RELIEFS 0               /* How often a member may be replaced because it is full. */
#endif
#ifndef RETURNS
#define RETURNS 0               /* How often an evicted server may come back with its memory. */
#endif
#ifndef SWAPS
#define SWAPS 0                 /* How often a primary may move to its own backup. */
#endif

typedef Placement {
  unsigned epoch : 4; unsigned tenure : 4; unsigned since : 4;
  unsigned primary : 3; unsigned backup : 3; unsigned incoming : 3; unsigned target : 3;
  unsigned elder : 3; unsigned keeper : 3;
  bit merging; bit solo;
  byte witnesses;
  byte evicted
}

typedef Node {
  unsigned view : 4;
  unsigned assigned : 4;        /* The epoch that assigned its unfinished copy. */
  unsigned content : 3; unsigned records : 3; unsigned write : 3;
  bit dirty;                    /* Holds a write that the primary may not have finished. */
  bit waiting;                  /* Promoted, and its old grants may still run. */
  bit frozen; bit gave_up; bit copied; bit asked;
  bit remnant; bit freed;
  bit compared; bit matched;    /* Its incoming backup has answered a comparison, and had the page. */
  unsigned former : 3;          /* The evicted node that it is heir to. */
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
Node node[NODES + 1];
Pages pages;                    /* The transfer in flight. */
byte top = 1;
byte evicted, dead;
byte used = 2;                  /* Nodes above this are alike, so only the next is ever picked. */
byte request_from;              /* The Publish or Filled in flight. */
bit request_is_publish;
byte writes, moves, backup_moves, evictions, reliefs, returns, swaps;
byte shown;                     /* The latest content that any host has been shown. */

#define NOW table[top]
#define ME node[n]
#define MINE table[node[n].view]
#define COPIES(p) (BIT(p.primary) | BIT(p.backup) | BIT(p.incoming) | BIT(p.target))
#define LINEAGE(p) (BIT(p.elder) | BIT(p.keeper) | p.witnesses)

#include "replicas_directory.pml"
#include "replicas_node.pml"

init {
  byte n;
  atomic {
    NOW.epoch = 1; NOW.tenure = 1; NOW.primary = 1; NOW.backup = 2;
    node[1].view = 1; node[2].view = 1;
    run directory();
    for (n : 1 .. NODES) { run server(n) }
  }
}
