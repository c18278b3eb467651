# A test of zones stalled now and then

**Found by** runs of the timed tests on a busy machine: the test of the last server of a second zone waited in vain twice.

**Cause,** by reading. The test sent SIGTERM to a server whose drain was refused, then drained it by hand, cancelled that, and waited for it to be filled again. The server still meant to stop.
If its next try, a second later, came between the drain and the cancel, it exited, as it should.

**Fix.** The test calls the stop off first, and waits until the server says so. It asserts all that it did. A second test leaves the stop in force, allows the drain, and sees the server exit.
