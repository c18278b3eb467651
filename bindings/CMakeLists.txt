add_subdirectory(c)

if(PROJECT_IS_TOP_LEVEL)
  add_subdirectory(nbdkit)
  add_subdirectory(python)
  add_subdirectory(timing)
endif()
