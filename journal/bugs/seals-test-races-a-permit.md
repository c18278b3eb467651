# A test of the shared cache failed now and then

**Found by** runs of the timed tests on a busy machine. After an agent's restart, one guest did not find a page that another had fetched.

**Cause.** The test asked once. It missed again in one of about 100 runs under load, and that time the guest found the page straight afterwards, with every server stopped. So the page was there, and
the guest was only not allowed to use its cache at that moment. By reading, it was between two permits.

**Fix.** The test stops the servers and waits for the hit. The guest cannot fetch the page itself meanwhile, so a hit still shows that the cache is shared.
