/* How the other nodes and the commands keep track of the log's members while these are replaced. check_models.sh checks
 * it with spin, and journal/log-discovery.md explains the protocol. log_discovery.pml shows that every running log node
 * gets the latest configuration, which this model takes as given.
 *
 * Every cluster file is from before the replacements. A process may pause for any time, since spin tries each order.
 * Each of these macros removes one rule, and must lead to a violation: SKIP_ANNOUNCEMENTS, SKIP_STORED_ADDRESSES,
 * SKIP_LOGGED_MEMBERS, HIDE_DISCONNECTED, HIDE_JOINING. */

#define LAST_CONFIGURATION 3

/* Nodes 0, 1 and 2 are the first members. 3 replaces 0, 4 replaces 1, and 5 replaces 2. */
#define get_members(number) (7 << (number))
#define reaches_member(number) ((get_members(number) & get_members(committed_number)) != 0)

mtype = { unlisted, joining, candidate };

byte committed_number;
byte replacement_count;

/* A page server, scan worker or standby. */
byte known_number;
byte stored_number;    /* of the addresses in known-log-nodes */
byte confirmed_number; /* the log nodes announce no configuration up to this one */
bool has_reached_log = true;
bool is_stored_log_gone; /* no node in known-log-nodes was a member when the process looked for the log */

/* A running standby that was added to the operator's file after the primary had read its own. */
mtype standby_state = unlisted;

proctype replace_log_nodes() {
  select(replacement_count : 1 .. LAST_CONFIGURATION);
  do
  :: d_step {
       committed_number < replacement_count ->
       committed_number++;
       standby_state = (standby_state == unlisted -> joining : standby_state);
       is_stored_log_gone = !has_reached_log && !reaches_member(stored_number)
     }
  :: committed_number == replacement_count -> break
  od;
  /* `sidedb node` adds the standby, unless it is interrupted. */
  if
  :: standby_state = candidate
  :: skip
  fi
}

proctype run_follower() {
end:
  do
  :: d_step { /* the response of a known member */
       reaches_member(known_number) && (known_number < committed_number || !has_reached_log) ->
       known_number = committed_number;
       has_reached_log = true
     }
#ifndef SKIP_ANNOUNCEMENTS
  :: d_step { has_reached_log && confirmed_number < committed_number && known_number < committed_number -> known_number = committed_number }
#endif
  :: d_step { confirmed_number < known_number -> confirmed_number = known_number }
  :: d_step { has_reached_log && stored_number < known_number -> stored_number = known_number }
#ifndef SKIP_STORED_ADDRESSES
  :: d_step {
       !has_reached_log && stored_number > 0 && reaches_member(stored_number) && known_number < committed_number ->
       known_number = committed_number
     }
#endif
  od
}

proctype restart_follower() {
  if
  :: d_step {
       has_reached_log = false;
       known_number = 0;
       is_stored_log_gone = !reaches_member(stored_number)
     }
  :: skip
  fi
}

/* `primary switchover`, `url` and every other command. A command needs one current log node in its file. */
proctype run_command() {
  byte number;
  d_step {
#ifndef SKIP_LOGGED_MEMBERS
    number = (reaches_member(0) -> committed_number : 0);
#endif
    assert(number == committed_number || !reaches_member(0));
    number = 0
  }
}

init {
  bool passes_status_check = true;
  atomic {
    run replace_log_nodes();
    run run_follower();
    run restart_follower();
    run run_command()
  }
  timeout;
  assert(known_number == committed_number || is_stored_log_gone);
#ifndef HIDE_DISCONNECTED
  passes_status_check = passes_status_check && reaches_member(known_number);
#endif
#ifndef HIDE_JOINING
  passes_status_check = passes_status_check && standby_state != joining;
#endif
  assert(!passes_status_check || (known_number == committed_number && standby_state == candidate))
}
