file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(pagepool ${sources})
pagepool_join_sources(pagepool ${sources})
target_compile_definitions(pagepool PRIVATE PAGEPOOL_VERSION="${PROJECT_VERSION}")
target_link_libraries(pagepool PRIVATE pagepool_service pagepool_agent pagepool_client pagepool_bench CLI11::CLI11
                                       nlohmann_json::nlohmann_json spdlog::spdlog)
