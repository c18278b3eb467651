pagepool_layer(base fmt::fmt absl::btree absl::flat_hash_map absl::flat_hash_set absl::inlined_vector PkgConfig::isal OpenSSL::Crypto)
