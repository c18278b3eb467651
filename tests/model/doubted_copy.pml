/* One run: its survivor, its former replica and a partial backup. Each server may be killed, leave as planned, lose
 * its memory, or go back to an image of any earlier moment. The merge asserts that it serves the latest write, unless
 * both servers that had it went back to an image, or an operator gave a false word. It also asserts that no word is
 * needed once every copy is back, nor after a planned absence in which one server lost its memory. */

#define SURVIVOR 0
#define FORMER 1
#define PARTIAL 2

byte latest, second = FORMER; /* `second` has the survivor's new writes, and `witness` its latest. */
byte witness = FORMER;
byte has[3], image[3];
bool down[3], dead[3], went_back[3], declared[3], false_word;
bool has_left[3], image_has_left[3]; /* The memory says that its id has ended. */

bool is_virtual[3], bare_metal; /* The setting is true only if no hypervisor hides, so each server knows. */

#ifdef WITHOUT_ASKING_THE_MACHINE
#define MAY_GO_BACK(n) (!bare_metal)
#else
#define MAY_GO_BACK(n) (!bare_metal || is_virtual[n])
#endif

#if defined(WITHOUT_DOUBT)
#define DOUBTED(n) false
#elif defined(WITHOUT_MARK_OF_THE_END)
#define DOUBTED(n) (down[n] && MAY_GO_BACK(n) && !declared[n])
#else
#define DOUBTED(n) (down[n] && MAY_GO_BACK(n) && !has_left[n] && !declared[n])
#endif

#define IS_LISTED(n) (n != PARTIAL || second == PARTIAL)
#define ALIVE(n) (!IS_LISTED(n) || !dead[n])
#define SURE(n) (!IS_LISTED(n) || (!dead[n] && !DOUBTED(n)))
#define MAX(a, b) (a > b -> a : b)
#define OF_STAND_INS MAX((dead[FORMER] -> 0 : has[FORMER]), (dead[PARTIAL] -> 0 : has[PARTIAL]))

#define BY_SURVIVOR SURE(SURVIVOR)
#ifdef WITHOUT_WAITING_FOR_A_WORD
#define BY_ALL ALIVE(SURVIVOR)
#else
#define BY_ALL (ALIVE(SURVIVOR) && ALIVE(FORMER) && ALIVE(PARTIAL))
#endif
#ifdef WITHOUT_DOUBTING_STAND_INS
#define BY_STAND_INS (dead[SURVIVOR] && ALIVE(FORMER) && ALIVE(PARTIAL))
#else
#define BY_STAND_INS (dead[SURVIVOR] && SURE(FORMER) && SURE(PARTIAL))
#endif

#define SERVE(version) assert(version == latest || false_word || (went_back[SURVIVOR] && went_back[witness]))

inline befall(n) {
  if
  :: d_step { image[n] = has[n]; image_has_left[n] = has_left[n] }
  :: d_step { !down[n] -> down[n] = true }
  :: d_step { !down[n] -> down[n] = true; has_left[n] = true }
#ifdef WITHOUT_MARKING_LAST
  :: d_step { !down[n] -> has_left[n] = true }
#endif
  :: d_step { !dead[n] -> down[n] = true; dead[n] = true }
  :: d_step { /* Its new process is doubted afresh. */
       is_virtual[n] ->
       down[n] = true; went_back[n] = true; has[n] = image[n]; has_left[n] = image_has_left[n];
#ifndef WITHOUT_DOUBTING_EACH_PROCESS
       declared[n] = false
#endif
     }
  :: d_step { down[n] -> declared[n] = true; false_word = false_word || went_back[n] }
  fi
}

init {
  if
  :: d_step { is_virtual[SURVIVOR] = true; is_virtual[FORMER] = true; is_virtual[PARTIAL] = true }
  :: d_step { bare_metal = true; is_virtual[SURVIVOR] = true }
  :: d_step { bare_metal = true; is_virtual[FORMER] = true; is_virtual[PARTIAL] = true }
  fi;
  do
  :: d_step {
       latest < WRITES && !down[SURVIVOR] && !down[second] ->
       latest++; has[SURVIVOR] = latest; has[second] = latest; witness = second
     }
  :: d_step { down[FORMER] && !down[SURVIVOR] && !down[PARTIAL] -> second = PARTIAL }
  :: befall(SURVIVOR)
  :: befall(FORMER)
  :: befall(PARTIAL)
  :: down[SURVIVOR] -> break
  od;
  if
  :: BY_SURVIVOR -> SERVE(has[SURVIVOR])
  :: !BY_SURVIVOR && BY_ALL -> SERVE(MAX(has[SURVIVOR], OF_STAND_INS))
  :: BY_STAND_INS -> SERVE(OF_STAND_INS)
  :: else ->
     assert(dead[SURVIVOR] || dead[FORMER] || dead[PARTIAL]);
     assert(!(has_left[0] && has_left[1] && has_left[2]) || dead[0] + dead[1] + dead[2] > 1)
  fi
}
