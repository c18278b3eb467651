pagepool_layer(runtime pagepool_protocol Threads::Threads tomlplusplus::tomlplusplus absl::strings)
