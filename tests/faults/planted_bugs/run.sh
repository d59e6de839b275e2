#!/usr/bin/env bash
# Checks that the history checker finds planted bugs. Each patch is applied to a clone of HEAD, which is built and run
# with one seed after another until a run violates the rule that the patch names. It needs root and iproute2.
# With --simulation it checks the cluster simulation instead, whose default seeds must find a violation of any kind.
# A patch that names no rule is for the simulation only.
#
# Usage: run.sh [--simulation] OUTPUT_DIRECTORY [PATCH...]
set -euo pipefail

find_violation=find_violation_on_processes
if [[ ${1:-} == --simulation ]]; then
  find_violation=find_violation_in_simulation
  shift
fi
patch_directory=$(realpath "$(dirname "$0")")
repository=$(realpath "$patch_directory/../../..")
output_directory=$(realpath --canonicalize-missing "${1:?usage: run.sh [--simulation] OUTPUT_DIRECTORY [PATCH...]}")
shift
(($#)) || set -- "$patch_directory"/*.patch
export DEPENDENCY_DIRECTORY=${DEPENDENCY_DIRECTORY:-$repository/.deps}
export PATH=$DEPENDENCY_DIRECTORY/env/bin:$PATH PYTHONPATH=$output_directory/clone/tests
readonly seed_count=10

# Each takes a patch's name and path, and prints the first violation or fails.
find_violation_on_processes() {
  local expected_rule seed run_directory violation
  expected_rule=$(sed --quiet 's/^Expected rule: //p' "$2")
  make -C "$output_directory/clone" build >"$output_directory/$1.build.log" || return
  for seed in $(seq $seed_count); do
    run_directory=$output_directory/$1-$seed
    python -m faults "$run_directory" --seed="$seed" --duration=30 --namespaces >"$run_directory.log" || true
    if violation=$(grep --max-count=1 "^$expected_rule: " "$run_directory.log"); then
      echo "seed $seed: $violation"
      return
    fi
  done
  return 1
}

find_violation_in_simulation() {
  local log=$output_directory/$1.log
  make -C "$output_directory/clone" compile TARGETS=cluster_simulation_test >"$output_directory/$1.build.log" || return
  ! "$output_directory/clone/build/release/bin/cluster_simulation_test" --gtest_filter='Seed/*' --gtest_fail_fast \
    >"$log" 2>&1 || return
  echo "$(grep '^\[ RUN' "$log" | tail -n 1 | cut -c 14-): $(grep --max-count=1 --extended-regexp 'Actual:|critical' "$log")"
}

git clone --quiet "$repository" "$output_directory/clone"
exit_code=0
for patch in "$@"; do
  name=$(basename "$patch" .patch)
  [[ $find_violation == find_violation_in_simulation ]] || grep --quiet '^Expected rule: ' "$patch" || continue
  git -C "$output_directory/clone" reset --quiet --hard
  git -C "$output_directory/clone" apply "$(realpath "$patch")"
  if violation=$($find_violation "$name" "$patch"); then
    echo "$name, $violation"
  else
    echo "$name: NOT found; see the logs in $output_directory"
    exit_code=1
  fi
done
exit $exit_code
