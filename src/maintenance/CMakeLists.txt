cellfs_add_library(maintenance cellfs_client nlohmann_json::nlohmann_json PkgConfig::archive
                   PkgConfig::zstd SQLite::SQLite3)
