/* One shard's list of clients, while they come and go, the pool rises from level 5 to 6, leaders change, and
 * etcd is restored once to any earlier index.
 *
 * A proof is a nonce, which only one client has, or a ticket, which stands for a key and an id. News may be
 * late, may repeat what the shard has, and comes in its own View or in a bulletin. Only a View moves the
 * bookmark by which a restored directory would know that the shard is ahead. Any client may claim any id.
 */

#define NONCE 0
#define BIT(id) (1 << (id))
#define UP_TO(id) (BIT((id) + 1) - 2)
#define HAS(set, id) (((set) & BIT(id)) != 0)

/* The log: the live ids and the newest id at each index. */
byte live[CHANGES + 1];
byte newest[CHANGES + 1];
byte last;
/* For each id, who has it and the key of its ticket. */
byte holder[CLIENTS + 1];
byte key_of[CLIENTS + 1];
byte level = 5;
byte key = 1;
byte terms = 1;
bit was_restored;

/* What each client was told, in whichever history. */
byte clients;
byte own_id[CLIENTS + 1];
byte own_key[CLIENTS + 1];

bit is_old_program = 1;  /* It skips the fields of level 6. */
bit is_joined = 1;
bit is_ahead;
byte applied, bookmark;
byte listed;
byte listed_key[CLIENTS + 1];
byte meant[CLIENTS + 1];  /* Whom the directory that listed the id gave it to. */

byte id, who;

#define NONCE_FITS (own_key[who] == NONCE && listed_key[id] == NONCE && meant[id] == who)
#ifndef WITHOUT_ID_IN_TICKET
#define TICKET_FITS (own_key[who] != NONCE && own_key[who] == listed_key[id] && own_id[who] == id)
#else
#define TICKET_FITS (own_key[who] != NONCE && own_key[who] == listed_key[id])
#endif
#define IS_TAKEN (HAS(listed, id) && (NONCE_FITS || TICKET_FITS))

inline check() {
  for (id : 1 .. CLIENTS) {
    for (who : 1 .. clients) {
      /* Or one client would be answered from another's write records. */
      assert(!IS_TAKEN || meant[id] == who);
      /* A fence returns once the shard has reported `applied`. And no live client is shut out. */
      assert(!is_joined || (IS_TAKEN) == (HAS(live[applied], id) && holder[id] == who))
    }
  }
  id = 0; who = 0
}

inline list(ids) {
  for (id : 1 .. CLIENTS) {
    if
    :: HAS(ids, id) && !(is_old_program && key_of[id] != NONCE) ->
       listed = listed | BIT(id); listed_key[id] = key_of[id]; meant[id] = holder[id]
    :: else
    fi
  }
}

inline enrol() {
  clients++; last++;
  newest[last] = newest[last - 1] + 1;
  id = newest[last];
  live[last] = live[last - 1] | BIT(id);
  holder[id] = clients;
#ifndef WITHOUT_TICKETS_ONLY_AT_LEVEL_6
  key_of[id] = (level == 6 -> key : NONCE);
#else
  key_of[id] = key;
#endif
  own_id[clients] = id; own_key[clients] = key_of[id]
}

inline begin_term() {
  is_joined = 0;
#ifndef WITHOUT_KEY_FOR_EACH_TERM
  key++
#endif
}

/* A range of new ids includes those that have gone again. */
inline follow_news(from, to, is_bulletin) {
  came = UP_TO(newest[to]) & ~UP_TO(newest[from]);
  went = (live[from] | came) & ~live[to];
#ifdef WITHOUT_RANGES_IN_BULLETINS
  went = (is_bulletin && level == 6 -> 0 : went);
#endif
#ifdef WITHOUT_RANGES_ONLY_AT_LEVEL_6
  went = (is_old_program -> 0 : went);
#endif
#ifndef WITHOUT_RETIRING_LAST
  list(came); listed = listed & ~went;
#else
  listed = listed & ~went; list(came);
#endif
  applied = to;
  bookmark = (is_bulletin -> bookmark : to)
}

/* Each id is a part of its own. Its digest has the id and any nonce, and no key. */
inline follow_complete_view() {
  came = 0;
  for (id : 1 .. CLIENTS) {
    if
    :: HAS(listed, id) && HAS(live[last], id) && listed_key[id] != NONCE && key_of[id] != NONCE ->
       meant[id] = holder[id];
#ifndef WITHOUT_REPLACING_KEYS
       listed_key[id] = key_of[id]
#endif
    :: else ->
       listed = listed & ~BIT(id);
#ifndef WITHOUT_KEEPING_EARLIER_NONCES
       came = came | (live[last] & BIT(id))
#else
       came = came | (level == 6 && key_of[id] == NONCE -> 0 : live[last] & BIT(id))
#endif
    fi
  }
  list(came);
  applied = last; bookmark = last; is_joined = 1
}

active proctype pool() {
  byte at, from, came, went;
  bit is_bulletin;
end:
  do
  :: atomic {
       if
       :: last < CHANGES && clients < CLIENTS -> enrol()
       :: last < CHANGES && live[last] != 0 ->
          select (at : 1 .. CLIENTS);
          if
          :: HAS(live[last], at) -> last++; newest[last] = newest[last - 1]; live[last] = live[last - 1] & ~BIT(at)
          :: else
          fi
       :: is_old_program -> is_old_program = 0; is_joined = 0; listed = 0
       :: level == 5 && !is_old_program -> level = 6
       :: terms < TERMS -> terms++; begin_term()
       :: !was_restored ->
          was_restored = 1;
          select (at : 0 .. last);
          last = at; is_ahead = bookmark > at;
          begin_term()
       :: is_joined -> is_joined = 0
       :: !is_joined && !is_ahead -> follow_complete_view()
       :: is_joined && applied < last ->
          select (from : 0 .. applied);
          at = applied + 1;
          select (at : at .. last);
          if
          :: is_bulletin = 1
          :: skip
          fi;
          follow_news(from, at, is_bulletin)
       fi;
       d_step { check(); at = 0; from = 0; came = 0; went = 0; is_bulletin = 0 }
     }
  od
}
