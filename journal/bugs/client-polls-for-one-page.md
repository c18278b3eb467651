# A client polls for one page (open)

**Found by** the author of standing refusals.

**How it shows.** A write to a page that is moving while no directory answers is sent twice a second for as long as it waits.

**Cause.** A refusal stands, and is ended by a message, only if its whole run is out of service.

**Test.** `make open-bugs BUGS=client-polls-for-one-page`.
