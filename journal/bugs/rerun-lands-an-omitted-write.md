# A rerun lands a write that was in doubt and left out (open)

Two writes of a batch to one page go as one, and end in doubt. The program runs only the first again, and both land. Every attempt under one number must be the same write.

**Verdict: nothing is lost or wrong.** The second was reported `in_doubt`, which means now or later. A late first attempt gives the same answers and the same page. A second reader tried to refute that,
by looking for a way in which a program could know that the write will never land, and then see it land.

| The program | What happens |
|---|---|
| Was told `retry` for it | It was not. Writes that went as one get one status, and one that was only queued is not in the doubt |
| Frees or reuses its buffer | The doubt has its own copy of the bytes |
| Writes the page anew, or changes the write and runs that alone | The doubt is abandoned, and no rerun sends it |
| Changes it, and runs it beside the first | The old one lands and then the new one. The old one might have landed anyway |
| Runs it after all | It gets the outcome, and is not applied again |
| Shares the client with a thread that has given up its own write | Writes of different calls never share a doubt |
| Waits out its lease, lets another client take over that part of the page, renews, and runs the first again | The closest. No server would now accept the first attempt, and yet the rerun sends the write. But one that a server accepted in time may finish at any later time, so P4 gives no program that knowledge. Only a fence or a takeover does, and then the client sends nothing |

To ask for the outcome without sending the write would need a new message, and would leave the first write unsent whenever the answer was no.

So this was taken for documented behaviour, and it left the list. [The manual](../../docs/reference/batches.md#writes-in-doubt) says what happens, and how to shut such a write out.

**Listed again.** A later tester of the clients agreed within one lease, and not across `renew()`. A program can rule a late first attempt out by reading the page, and the library then makes a new attempt, under the new lease, of a write that nobody asked for.
A fix to try: after a lapse, a call that holds only some of the writes that went as one sends nothing, and gives `ambiguous`.

**Tests.** `make open-bugs BUGS=rerun-lands-an-omitted-write`, `Combining.APartSettlesThemAllAndTheRestAreToldEvenAfterALaterWrite` and `Combining.AfterALapseTheyAreSentOnlyWhenTheProgramRunsOneAgain`.
