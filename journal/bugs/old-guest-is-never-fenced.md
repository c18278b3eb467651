# A guest of a discarded pool got `retry` for ever

Found by the independent check of a7e4860. A disowned client retires once every shard has failed it. A guest's one shard is its agent, which
had joined the new pool and ignored the life in the guest's hello.

The agent now closes such a link, as a shard does. It costs nothing. Test: `TakingGuests.AGuestOfAnEarlierPoolGetsNoWelcome`.
