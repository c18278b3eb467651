pagepool_layer(protocol pagepool_base Boost::headers)
