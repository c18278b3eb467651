# The check passed with an etcd member down

**Found by** a tester of the operator's tools.

**How it showed.** A script checked, stopped a directory machine and checked again. The second check passed, so it stopped the next, and no directory led.

**Cause.** The leader handed any caller a survey that had ended up to a second before.

**Fix.** A survey says how long ago it began, and a check asks until it gets one that is younger than itself. The leader still shares one survey among its callers, so a dashboard costs it no more.

**Cost.** A check that follows another within a second waits for the rest of that second.

**Test.** `Check.TakesNoSurveyFromBeforeItBegan`.
