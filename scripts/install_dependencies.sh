#!/usr/bin/env bash
# Installs the toolchain and all libraries into DEPENDENCY_DIRECTORY. Needs no root privileges.
# Usage: install_dependencies.sh DEPENDENCY_DIRECTORY [COMPONENT...]
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
destination=$(realpath -m "$1")
shift
export PATH=$destination/env/bin:$PATH

require_command() { # COMMAND INSTRUCTION
  command -v "$1" >/dev/null || { echo "error: $1 is required; $2" >&2; exit 1; }
}

# Each function install_NAME fills $destination/NAME. It starts in an empty temporary directory.

install_env() {
  require_command micromamba "install it as described at https://mamba.readthedocs.io"
  micromamba create --quiet --yes --prefix "$destination/env" --override-channels --channel conda-forge \
    --file "$repository/environment-lock.txt" >/dev/null
}

install_duckdb() {
  local version=1.4.3 sha256=502bcc065fabfd50fece0549300d2710063ea540e74a2c57e6c7d36342227186
  # DuckDB's official npm package holds its source.
  npm pack --silent "duckdb@$version" >/dev/null
  echo "$sha256  duckdb-$version.tgz" | sha256sum --check --quiet
  tar -xzf "duckdb-$version.tgz" --touch
  for patch_path in "$repository"/third_party/duckdb/patches/*.patch; do
    patch --quiet --directory package/src/duckdb --strip 1 --fuzz 0 --forward --input "$patch_path"
  done
  cmake -S "$repository/third_party/duckdb" -B build -G Ninja -DDUCKDB_SOURCE_DIRECTORY="$PWD/package" \
    -DCMAKE_CXX_COMPILER=x86_64-conda-linux-gnu-g++ -DCMAKE_CXX_COMPILER_LAUNCHER=ccache \
    -DCMAKE_PREFIX_PATH="$destination/env" -DCMAKE_INSTALL_PREFIX="$destination/duckdb" \
    -DCMAKE_INSTALL_MESSAGE=NEVER >/dev/null
  CCACHE_BASEDIR=$destination cmake --build build --parallel "${JOBS:-$(nproc)}" --target install -- --quiet
}

install_node() {
  mkdir "$destination/node"
  cp "$repository"/tests/clients/package*.json "$destination/node"
  npm ci --silent --ignore-scripts --no-audit --no-fund --prefix "$destination/node"
}

install_debian() {
  require_command apt-get "build on Debian 12 or in a debian:12 container, which provides libpg-query-dev 15"
  local options=(-qq -o "Dir::State::lists=$PWD/lists" -o "Dir::Cache=$PWD" -o "APT::Sandbox::User=$(id -un)")
  mkdir -p lists/partial
  apt-get "${options[@]}" update
  apt-get "${options[@]}" download libpg-query-dev=15-4.0.0-2 libprotobuf-c-dev=1.4.1-1+b1
  # These test clients have no version, because Debian withdraws a build at each security update. sysbench gets libpq
  # and OpenSSL from the conda environment.
  apt-get "${options[@]}" download libpostgresql-jdbc-java sysbench libaio1 libluajit-5.1-2 libmariadb3
  for package in ./*.deb; do dpkg --extract "$package" "$destination/debian"; done
}

# Only tests/models/check_models.sh installs it.
install_spin() {
  local options=(-qq -o "Dir::State::lists=$PWD/lists" -o "Dir::Cache=$PWD" -o "APT::Sandbox::User=$(id -un)")
  mkdir -p lists/partial
  apt-get "${options[@]}" update
  apt-get "${options[@]}" download spin
  dpkg --extract spin_*.deb "$destination/spin"
}

# Prints what, apart from its function, decides the contents of a component.
print_inputs() { # COMPONENT
  cd "$repository"
  case $1 in
    env) cat environment-lock.txt ;;
    duckdb)
      grep -E '^(gxx_impl|sysroot|libjemalloc)' environment-lock.txt
      cat third_party/duckdb/{CMakeLists.txt,patches/*.patch}
      ;;
    node) cat tests/clients/package*.json ;;
  esac
}

for component in ${*:-env debian node duckdb}; do
  fingerprint=$({ declare -f "install_$component" && print_inputs "$component"; } | sha256sum)
  fingerprint_path=$destination/$component/fingerprint
  [[ -f $fingerprint_path && $(<"$fingerprint_path") == "$fingerprint" ]] && continue
  echo "Installing $destination/$component"
  rm -rf "${destination:?}"/{"$component",temporary}
  mkdir -p "$destination/temporary"
  (
    cd "$destination/temporary"
    "install_$component"
  )
  rm -rf "$destination/temporary"
  echo "$fingerprint" >"$fingerprint_path"
done
