/* The marks that a leader keeps for two shards, whose links open and close, and whose views and reports come late.
 * Leaders change at any time.
 *
 * No shard finds its position in a gap. So the leader can keep out whoever has such a position. */

#define IN(set, n) (((set) >> (n) & 1) == 1)

byte index, last_changed, gaps;
byte position[2], sent[2], vouched[2];
bool is_linked[2], has_changed;
byte i, oldest;

inline act(n) {
  if
  :: d_step { is_linked[n] -> sent[n] = sent[n] | 1 << index }
  :: d_step {
       sent[n] != 0 ->
       do :: IN(sent[n], position[n]) -> break :: else -> position[n]++ od;
       sent[n] = sent[n] & ~(1 << position[n])
     }
  :: d_step { is_linked[n] -> vouched[n] = position[n] }
  :: d_step {
       is_linked[n] -> is_linked[n] = false;
#ifndef WITHOUT_NOTING_A_CLOSE
       has_changed = true
#endif
     }
  :: d_step { !is_linked[n] -> assert(!IN(gaps, position[n])); is_linked[n] = true; sent[n] = 0; has_changed = true }
  fi
}

init {
end:
  do
  :: act(0)
  :: act(1)
  :: d_step { index < COMMITS -> index++ }
  :: d_step {
       last_changed = (has_changed -> index : last_changed); has_changed = false; oldest = index;
#ifndef WITHOUT_AWAITING_REPORTS
       for (i : 0 .. 1) { oldest = (is_linked[i] && vouched[i] < oldest -> vouched[i] : oldest) }
#endif
       for (i : 0 .. COMMITS) { gaps = (last_changed < i && i < oldest -> gaps | 1 << i : gaps) }
       i = 0; oldest = 0
     }
  :: d_step {
       for (i : 0 .. 1) { is_linked[i] = false; vouched[i] = 0 }
       i = 0; has_changed = false;
#ifndef WITHOUT_SPARING_EARLIER_TERMS
       last_changed = index
#endif
     }
  od
}
