# Toolchain, libraries and test clients. After a change, `make lock` updates the exact builds in environment-lock.txt.
channels:
  - conda-forge
dependencies:
  # Toolchain. GCC 12 miscompiles coroutines; clang-tidy 21 has the coroutine lifetime checks.
  - gxx_linux-64=14
  - sysroot_linux-64=2.28
  - cmake
  - ninja
  - ccache
  - mold
  - patch
  - patchelf
  - clang=21
  - clang-tools=21
  - ruff
  # Libraries.
  - libboost-headers
  - libabseil
  - fmt
  - spdlog>=1.15
  - cli11
  - tomlplusplus
  - nlohmann_json
  - libiconv
  - openssl
  - re2
  - lz4-c
  - simdjson
  - zlib-ng
  - zstd
  - xxhash
  - mimalloc
  - jemalloc-local
  - magic_enum
  - libcurl
  - nodejs
  # Tests. PostgreSQL is the reference for SQL results and provides psql, pgbench and libpq.
  - gtest
  - benchmark
  - openjdk
  - postgresql=17
  - prometheus
  - psycopg
  - pyarrow
  - pytest
  - pytest-xdist
  - seaweedfs
  - sqlalchemy
  # The benchmarks' peer. SideDB links its own build; see third_party/duckdb.
  - libduckdb=1.4.3
