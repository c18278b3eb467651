pagepool_layer(protocol pagepool_base Boost::headers)
target_include_directories(pagepool_protocol SYSTEM PUBLIC ${protozero_INCLUDE_DIR})
