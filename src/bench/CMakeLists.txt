pagepool_layer(bench pagepool_client pagepool_runtime nlohmann_json::nlohmann_json Threads::Threads)
