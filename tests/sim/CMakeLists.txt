file(GLOB sources CONFIGURE_DEPENDS world/*.cpp pool/*.cpp checks/*.cpp load/*.cpp faults/*.cpp scale/*.cpp
     crowd/*.cpp failover/*.cpp judging/*.cpp links/*.cpp outage/*.cpp overload/*.cpp remade/*.cpp sick/*.cpp
     snapshots/*.cpp)
list(APPEND sources plan.cpp runner.cpp trial.cpp)
add_library(pagepool_simulator STATIC ${sources})
pagepool_join_sources(pagepool_simulator ${sources})
target_include_directories(pagepool_simulator PUBLIC . ${PROJECT_SOURCE_DIR})
target_link_libraries(pagepool_simulator PUBLIC pagepool_server pagepool_agent pagepool_directory
                                                nlohmann_json::nlohmann_json)

add_executable(pagepool-sim main.cpp)
target_link_libraries(pagepool-sim PRIVATE pagepool_simulator CLI11::CLI11)

add_executable(pagepool-sim-scale scale_main.cpp)
target_link_libraries(pagepool-sim-scale PRIVATE pagepool_simulator CLI11::CLI11 Threads::Threads)

add_executable(pagepool-sim-links links_main.cpp)
target_link_libraries(pagepool-sim-links PRIVATE pagepool_simulator CLI11::CLI11)

add_executable(pagepool-sim-overload overload_main.cpp)
target_link_libraries(pagepool-sim-overload PRIVATE pagepool_simulator CLI11::CLI11)

add_executable(pagepool-sim-failover failover_main.cpp)
target_link_libraries(pagepool-sim-failover PRIVATE pagepool_simulator CLI11::CLI11)

add_executable(pagepool-sim-judging judging_main.cpp)
target_link_libraries(pagepool-sim-judging PRIVATE pagepool_simulator CLI11::CLI11)

# No test runs these under a sanitizer.
if(PAGEPOOL_SANITIZE)
  set_target_properties(pagepool-sim-scale pagepool-sim-links pagepool-sim-overload pagepool-sim-judging
                        pagepool-sim-failover PROPERTIES EXCLUDE_FROM_ALL ON)
endif()

add_subdirectory(unit)
