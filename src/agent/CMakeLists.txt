pagepool_layer(agent pagepool_host)
