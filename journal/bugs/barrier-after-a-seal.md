# A barrier after a seal did not wait, or waited for an hour

**Found by** a tester who read the code behind the hash table's promises.

**How it showed.** Tasks sealed a table, wrote their files and met again. Task 0 passed alone and joined a third of the keys, and all exited with 0. A task that had come before the seal waited out its timeout instead.

**Cause.** The steps are words in the table, so a seal ends them. The code took the refusal for a pass, as if a barrier only waited for writers to finish. A waiter only reads, so it never learnt of the seal.

**Fix.** A barrier passes only if the words show that all have come. Otherwise a seal gives `sealed`. Waiters take turns to read the header, once their polls are 50 ms apart.
To keep the steps outside the sealed region would need a second region for each table, with its own drops, saves and expiry.

**Cost.** The header gets as many reads as one group's page.

**Tests.** `TableBarrier.AStepThatASealCutsShortIsAnErrorForThoseBeforeAndAfterIt`. `ATaskThatIsRunAgainAfterTheSealPasses` had asserted the bug, with a step that nobody had reached. Its tasks now reach it first.
