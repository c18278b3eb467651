pagepool_layer(runtime pagepool_protocol Threads::Threads OpenSSL::Crypto tomlplusplus::tomlplusplus absl::strings)
