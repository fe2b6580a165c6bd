cellfs_add_library(maintenance cellfs_tree_copy nlohmann_json::nlohmann_json PkgConfig::archive
                   PkgConfig::zstd SQLite::SQLite3)
