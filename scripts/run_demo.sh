#!/usr/bin/env bash
# Runs a small booking night on a temporary cluster that is sized to this machine.
# Usage: run_demo.sh SIDEDB_EXECUTABLE
set -euo pipefail

sidedb=$1
core_count=$(nproc)
scale=$((core_count < 2 ? 2 : core_count > 32 ? 32 : core_count))
table_rows=$((scale * 125000))

# Beside the executable: /tmp is often in memory, where fsync would measure nothing.
directory=$(mktemp -d "$(dirname "$sidedb")/../../demo-XXXXXX")
remove_cluster() {
  [[ ! -f $directory/cluster.toml ]] || "$sidedb" cluster down --dir "$directory"
  rm -rf "$directory"
}
trap remove_cluster EXIT

# Otherwise the kernel may write the build's files during the night, and commits wait behind them.
sync --file-system "$directory"

# The three page caches together hold about a quarter of the two copies of the table.
"$sidedb" cluster up --dir "$directory" --loaders $(((scale + 3) / 4 + 1)) --scan-workers $(((scale + 7) / 8)) \
  --set "page_server.cache_bytes=$((table_rows * 18))"
"$sidedb" bench booking-night --cluster "$directory/cluster.toml" --table-rows "$table_rows" --rate $((scale * 400)) \
  --analysts $(((scale + 3) / 4)) --connections $((scale * 8)) --idle-seconds 6 --report build/booking-night.html
