# Attempts piled up at a paused server

**Found by** the scenario `guests_ride_out_pauses`, which failed in over half of its runs once [windows waited for the server's word](../a-port-says-that-it-is-full.md).

**How it showed.** Servers paused for 30 or 110 ms. With the default timeout, 0.1% to 3.1% of accesses then took over 250 ms. Before that change it was 0.1% at most.

**Cause.** A paused server cannot say that it has a queue, so nothing limited what was sent to it. With the word ignored it was 0.4% at most, and with no window up to 6.2%.

**Fix.** A server that owes 16 answers, and has given none for the window's target, gets no more attempts until it speaks or some end.

**Test.** That scenario. No unit test forces the moment, and the cost to deep pipelines was not timed.
