#!/bin/sh
# Checks the models. It installs Debian's spin among the dependencies, and needs a C compiler.
# --all adds the long checks, with five nodes among them, which take 40 minutes and 10 GB.
set -eu
repository=$(realpath "$(dirname "$0")/../..")
dependency_directory=$(realpath -m "${DEPENDENCY_DIRECTORY:-$repository/.deps}")
"$repository/scripts/install_dependencies.sh" "$dependency_directory" spin
PATH=$dependency_directory/spin/usr/bin:$PATH
work_directory=$(mktemp -d)
trap 'wait; rm -r "$work_directory"' EXIT

check_model() ( # EXPECTED_ERROR_COUNT MODEL [SPIN_OPTION...]
  cd "$(mktemp -d -p "$work_directory")"
  error_count=$1 model=$2
  shift 2
  spin "$@" -a "$repository/tests/models/$model.pml"
  cc "$optimization" -w -DSAFETY -DNOREDUCE ${compaction:+"$compaction"} -o verifier pan.c
  ./verifier -m100000 "-w$hash_bits" >output
  echo "$model $*: $(grep 'states, stored' output)"
  grep "errors: $error_count\$" output
  if [ "$error_count" = 0 ] && grep 'Search not completed' output; then exit 1; fi
)

check_membership() { # EXPECTED_ERROR_COUNT NODE_COUNT VOTERS_0 VOTERS_1 VOTERS_2 [MACRO]
  check_model "$1" log_membership -DNODE_COUNT="$2" -DVOTERS_0="$3" -DVOTERS_1="$4" -DVOTERS_2="$5" ${6:+"-D$6"}
}

# This check takes longer than all the others together.
optimization=-O2 hash_bits=24 compaction=
check_membership 0 4 7 15 11 &

optimization=-O1
for macro in SKIP_INSTALLATION COUNT_NEWER_RESPONSES RECOVER_FROM_HALF; do
  check_membership 1 4 7 15 11 "$macro"
done

optimization=-O0 hash_bits=20
check_model 0 log_discovery
for macro in SKIP_ANNOUNCEMENTS SKIP_FILE_SEARCH EXIT_ON_ANY_RESPONSE EXIT_ON_FULL_DISK; do
  check_model 1 log_discovery "-D$macro"
done
check_model 0 log_followers
for macro in SKIP_ANNOUNCEMENTS SKIP_STORED_ADDRESSES SKIP_LOGGED_MEMBERS HIDE_DISCONNECTED HIDE_JOINING; do
  check_model 1 log_followers "-D$macro"
done
wait $!

if [ "${1:-}" = --all ]; then
  # Hash compaction makes these fit in memory, but skips some states.
  optimization=-O2 hash_bits=26 compaction=-DHC4
  check_membership 1 4 7 15 11 COUNT_LOST_INSTALLATION
  check_membership 0 5 7 15 31
  check_membership 0 5 31 15 7
fi
