pagepool_test(sim pagepool_simulator)

# Sanitizers slow a seed too much for the whole quick set, and fewer seeds do not reach every branch.
if(PAGEPOOL_SANITIZE)
  add_test(NAME sim_seeds COMMAND pagepool-sim --seeds 50 --jobs 4)
else()
  add_test(NAME sim_seeds COMMAND pagepool-sim --seeds 2000 --jobs 4 --branches ${PROJECT_SOURCE_DIR}/tests/sim/branches.txt)
endif()
set_tests_properties(sim_seeds PROPERTIES LABELS sim TIMEOUT 600)

if(NOT PAGEPOOL_SANITIZE)
  # Each pair is sought by eight seeds.
  add_test(NAME sim_pairs COMMAND pagepool-sim --kind collisions --seeds 1072 --jobs 4 --pairs)
  add_test(NAME sim_scale COMMAND pagepool-sim-scale --servers 32 --hosts 50 --days 3 --out sim-scale.json)
  add_test(NAME sim_links COMMAND pagepool-sim-links --seeds 21 --jobs 2)
  add_test(NAME sim_links_measured COMMAND pagepool-sim-links --measured-at 1 --seeds 6 --jobs 2)
  add_test(NAME sim_links_slowed COMMAND pagepool-sim-links --measured-at 4 --seeds 2 --jobs 2)
  add_test(NAME sim_links_rate COMMAND pagepool-sim-links --first 23 --seeds 1)
  add_test(NAME sim_links_tarnby COMMAND pagepool-sim-links --tarnby 10 --first 2 --seeds 2)
  add_test(NAME sim_overload COMMAND pagepool-sim-overload --jobs 2)
  add_test(NAME sim_failover COMMAND pagepool-sim-failover --first 3 --seeds 2 --copies 2000 --jobs 2)
  add_test(NAME sim_failover_short_silence COMMAND pagepool-sim-failover --first 4 --seeds 1 --copies 2000 --silence 100)
  add_test(NAME sim_judging COMMAND pagepool-sim-judging --seeds 3 --jobs 2)
  add_test(NAME sim_judging_amid_copies COMMAND pagepool-sim-judging --kind 10 --servers 12 --seeds 12 --jobs 2)
  set_tests_properties(sim_pairs sim_failover sim_failover_short_silence sim_judging sim_judging_amid_copies
                       PROPERTIES LABELS sim TIMEOUT 600)
  set_tests_properties(sim_overload sim_scale sim_links sim_links_measured sim_links_slowed sim_links_tarnby
                       sim_links_rate
                       PROPERTIES LABELS sim TIMEOUT 600)
endif()
