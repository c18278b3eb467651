pagepool_layer(client pagepool_host pagepool_runtime Threads::Threads)
