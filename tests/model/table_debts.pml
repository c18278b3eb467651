/* One writer's debt, with a task, its successor and a scan. Each may stop for good, or for any time, between two
 * accesses. A batch is stored in one step, and only by the holder, as table_log.pml shows. With OLD, either task may be
 * of a release that knows no debts. A task flushes only at the end of its input.
 *
 * A scan that begins after the holder has taken a key is refused, or has the whole input, unless an old task takes
 * over. Once the whole input is stored, nothing is owed.
 */

#define INPUT 2
#define OPEN_ENDED 9
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#ifdef WITHOUT_FORGIVING_OLD_HOLDERS
#define OWED(record_holder) debt
#else
#define OWED(record_holder) ((record_holder) > debt_holder -> 0 : debt)
#endif

byte version, holder, position;
byte debt_version, debt_holder, debt;
bit keys_are_taken, old_has_held;

inline take_debt() {
  do
  :: is_old -> break
  :: else ->
     seen_holder = holder;
     atomic {
       if :: debt_holder > ticket -> break :: else fi;
       seen = debt_version;
#ifndef WITHOUT_INHERITING
       owed = OWED(seen_holder)
#endif
     };
     atomic { if :: seen == debt_version -> debt_holder = ticket; debt = owed; debt_version++; break :: else fi }
  od
}

inline owe(amount) {
  atomic {
    if
    :: is_old
#ifndef WITHOUT_HOLDER_IN_DEBT
    :: !is_old && debt_holder != ticket -> goto done
#endif
    :: else -> debt = amount; debt_version++
    fi
  }
}

inline store() { atomic { if :: holder == ticket -> position = reached :: else -> goto done fi } }

active [2] proctype task() {
  byte ticket, reached, seen, seen_holder, owed;
  bit is_old;
  atomic { version++; ticket = version; if :: OLD -> is_old = true :: skip fi };
#ifndef WITHOUT_DEBT_BEFORE_HOLDER
  take_debt();
#endif
  atomic { if :: ticket > holder -> holder = ticket; old_has_held = is_old || old_has_held :: else fi };
#ifdef WITHOUT_DEBT_BEFORE_HOLDER
  take_debt();
#endif
  atomic { if :: holder == ticket && position < INPUT -> reached = position :: else -> goto done fi };
#ifndef WITHOUT_DEBT_BEFORE_KEYS
  owe(OPEN_ENDED);
#endif
  do
  :: atomic { reached++; keys_are_taken = true };
     if :: reached == INPUT -> break :: reached < INPUT -> store() :: reached < INPUT fi
  od;
#ifdef WITHOUT_DEBT_BEFORE_BATCH
  store(); owe(reached);
#else
  owe(reached); store();
#endif
done:
  skip
}

active proctype scan() {
  byte seen_holder, seen_position, seen_debt_holder, seen_debt, scanned;
  bit is_due;
  atomic { is_due = keys_are_taken; scanned = position };
#ifdef WITHOUT_RECORD_BEFORE_DEBT
  atomic { seen_debt_holder = debt_holder; seen_debt = debt };
  atomic { seen_holder = holder; seen_position = position; seen_debt = (holder > seen_debt_holder -> 0 : seen_debt) };
#else
  atomic { seen_holder = holder; seen_position = position };
  seen_debt = OWED(seen_holder);
#endif
#ifndef WITHOUT_HEADER_AFTER_DEBT
  scanned = position;
#endif
  assert(seen_debt > seen_position || !is_due || old_has_held || scanned == INPUT)
}

active proctype watch() { assert(position < INPUT || OWED(holder) <= position) }
