add_subdirectory(load)
add_subdirectory(echo)
add_subdirectory(calls)
add_subdirectory(storage)
