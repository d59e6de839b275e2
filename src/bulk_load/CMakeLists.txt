sidedb_add_library(bulk_load sidedb_archive sidedb_catalog sidedb_duckdb_adapter sidedb_log_client sidedb_page_client sidedb_sql
                   sidedb_object_store sidedb_storage sidedb_types iconv lz4 simdjson z-ng zstd)
