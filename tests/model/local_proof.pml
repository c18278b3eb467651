/* The handshake between a program and its agent, with a process that has no key in between.
 *
 * The program has dialled the stranger, and the stranger the agent, so there are two connections. The stranger
 * can pass a proof on but not make one. A proof is shown as the connection that it covers. The nonces are left
 * out, since the stranger passes them on unchanged.
 */

#define PROGRAMS 1
#define STRANGERS 2

#ifdef WITHOUT_NAMING_CONNECTION
#define PROOF(connection) 0
#else
#define PROOF(connection) connection
#endif

chan to_agent = [0] of { byte };
chan from_agent = [0] of { byte };
chan to_program = [0] of { byte };
chan from_program = [0] of { byte };

active proctype program() {
  byte proof;
  to_program?proof;
  if
  :: proof == PROOF(PROGRAMS) ->
     /* It would now take the stranger's memory for the agent's. */
     from_program!PROOF(PROGRAMS);
     assert(false)
  :: else
  fi
}

active proctype agent() {
  byte proof;
  from_agent!PROOF(STRANGERS);
end:
  to_agent?proof;
  /* It would now give the stranger its memory. */
  assert(proof != PROOF(STRANGERS))
}

active proctype stranger() {
  byte proof;
  from_agent?proof;
  to_program!proof;
end:
  from_program?proof;
  to_agent!proof
}
