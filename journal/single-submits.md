# Single calls of `submit()`

## Problem

A program that submits one request at a time, and does not poll, sent a packet for each. That cost the client 11 to 15 µs a page, where a batch costs 1 to 2.5. The target was 4.

## Options

| Option | Verdict |
|---|---|
| A call sends only if 100 µs have passed since the last sending, and otherwise an answer does | An earlier trial, which halved the cost. With no timer, a request could wait for as long as another server's answer |
| Treat a burst as if the program polled | Not built. Its last requests would wait 2 to 4 ms for the background thread |
| From the eighth call in a row, each within 20 µs of the last, the thread that leads sends. It wakes for any answer, or after 100 µs | Chosen. A burst rouses it once. While a completion runs, each call sends as before, since that may take any time |

`time_native c++ singly` with 128 MiB, on four busy cores that the servers shared. These are the client's µs for a page, in three alternate rounds.

| | Writes | Reads |
|---|---|---|
| Before | 12.2, 14.8, 11.3 | 15.4, 15.0, 11.4 |
| Gathered | 5.9, 5.6, 6.2 | 5.6, 4.7, 4.3 |
| One batch, as the limit | 2.5, 1.9, 1.2 | 1.9, 1.6, 1.1 |

A submitted write is also fingerprinted, so that a rerun can be recognised. A 64-bit CRC in place of `std::hash` took that from 5.7% of a profile to 2.6%. Four pairs of runs could not show it: writes took 4.9 to 5.7 µs before
and 4.6 to 6.0 after, while reads, which it does not touch, took 3.2 to 5.4.

**So the target is still missed,** by about a third for writes. In the profile a quarter of the time is the waking of threads, the servers' among them, which over loopback the sender pays for. Sixteen calls together gain little, as the first seven send.
