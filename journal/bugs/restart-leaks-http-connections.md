# A restart left HTTP connections open for ever

**Found by** an independent test of the operator's tools. Three restarts left three connections with neither an answer nor a close.

**Cause.** Asio accepts without close-on-exec, and a restart executes the new program in place.

**Fix.** `OpenPort` calls `accept4` itself. Setting the flag afterwards would leave a race, and closing the server first would not cover children such as etcd. It costs nothing.

**Test.** `Http.LeavesNoConnectionToAProgramThatIsExecuted`.
