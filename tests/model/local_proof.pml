/* The handshake between a program and its agent, with a process that has no key in between.
 *
 * The program has dialled the stranger, and the stranger the agent, so there are two connections. The stranger
 * says what it likes about levels, and can pass a proof on but not make one. A proof is shown as all that it
 * covers. The nonces are left out, since the stranger passes them on unchanged. The program is of this
 * release or the last. The pool is at level 3, or the agent has yet to learn its level.
 */

#define NO_CONNECTION 0
#define PROGRAMS 1
#define STRANGERS 2

#ifdef WITHOUT_NAMING_CONNECTION
#define NAMED(dialler, listener, connection) NO_CONNECTION
#else
#define NAMED(dialler, listener, connection) (dialler >= 3 && listener >= 3 -> connection : NO_CONNECTION)
#endif
#ifdef WITHOUT_LEVELS_IN_PROOF
#define PROOF(dialler, listener, connection) NAMED(dialler, listener, connection)
#else
#define PROOF(dialler, listener, connection) (100 * dialler + 10 * listener + NAMED(dialler, listener, connection))
#endif

/* A level, and a proof. */
chan to_agent = [0] of { byte, short };
chan from_agent = [0] of { byte, short };
chan to_program = [0] of { byte, short };
chan from_program = [0] of { byte, short };

byte programs_level;

active proctype program() {
  byte level;
  short proof;
  select(programs_level : 2 .. 3);
  from_program!programs_level, 0;
end:
  to_program?level, proof;
  if
  :: proof == PROOF(programs_level, level, PROGRAMS) ->
     /* It would now take the stranger's memory for the agent's. */
     assert(programs_level < 3);
     from_program!programs_level, proof
  :: else
  fi
}

active proctype agent() {
  byte level;
  short proof;
  to_agent?level, _;
  from_agent!3, PROOF(level, 3, STRANGERS);
end:
  to_agent?_, proof;
  if
#ifndef WITHOUT_REFUSING_OLD_PROOFS
  :: level < 3
#endif
  /* It would now give the stranger its memory. */
  :: else -> assert(proof != PROOF(level, 3, STRANGERS))
  fi
}

active proctype stranger() {
  byte level;
  short proof;
  from_program?_, _;
  select(level : 2 .. 3);
  to_agent!level, 0;
  from_agent?_, proof;
  select(level : 2 .. 3);
  to_program!level, proof;
end:
  from_program?_, proof;
  to_agent!0, proof
}
