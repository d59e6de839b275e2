/* How a stopped cluster's log nodes find the latest configuration. check_models.sh checks it with spin, and
 * journal/log-discovery.md explains the protocol. log_membership.pml shows that any node may take any committed
 * configuration at any time; this model shows that every running member does.
 *
 * Each node starts at any time, with any stored configuration or an empty disk, and with a cluster file of any age.
 * The disk of node 2 may be full for a while. Each of these macros removes one rule, and must lead to a violation:
 * SKIP_ANNOUNCEMENTS, SKIP_FILE_SEARCH, EXIT_ON_ANY_RESPONSE, EXIT_ON_FULL_DISK. */

#define NODE_COUNT 6
#define LAST_CONFIGURATION 3

/* Nodes 0, 1 and 2 are the first members. 3 replaces 0, 4 replaces 1, and 5 replaces 3. */
#define get_members(number) (number == 0 -> 7 : (number == 1 -> 14 : (number == 2 -> 28 : 52)))
#define is_member(node, number) ((get_members(number) >> (node)) & 1)

mtype = { stopped, starting, listening, exited };

typedef LogNode {
  mtype state = stopped;
  byte number; /* of the latest configuration that the process knows; 0 stands for that of its file */
  byte stored_number; /* in the control file; peers see only this one */
  byte file_number;
  byte hints /* a bit mask of announced nodes */
};

LogNode nodes[NODE_COUNT];
bool may_stop;     /* node 2 then fails for good, at any time */
bool is_disk_full; /* of node 2 */

#define own nodes[node]
#define get_known_number(node) (nodes[node].number == 0 -> nodes[node].file_number : nodes[node].number)
#define knows_node(node, peer) is_member(peer, get_known_number(node))
#ifdef SKIP_FILE_SEARCH
#define has_file_entry(node, peer) false
#else
#define has_file_entry(node, peer) (nodes[node].state == starting && is_member(peer, nodes[node].file_number))
#endif
#define is_running(node) (nodes[node].state == starting || nodes[node].state == listening)
#define is_current(node) (nodes[node].state == listening && nodes[node].stored_number == LAST_CONFIGURATION)
#define can_write(node) (node != 2 || !is_disk_full)

proctype run_log_node(byte node) {
  byte number;
  atomic {
    select(number : 0 .. LAST_CONFIGURATION);
    /* An added node has an entry in its file, or else reads its definition from the log. */
    own.file_number = (is_member(node, number) -> number : LAST_CONFIGURATION);
    select(number : 0 .. LAST_CONFIGURATION);
    /* Node 4 stands for those that have stored the last change and kept their disks. */
    own.number = (node == 4 -> LAST_CONFIGURATION : (is_member(node, number) -> number : 0));
    own.stored_number = own.number;
    number = 0;
    own.state = starting
  }
end:
  do
  :: d_step { own.state == starting && knows_node(node, node) -> own.state = listening }
  :: d_step { own.state == listening && own.stored_number < own.number && can_write(node) -> own.stored_number = own.number }
  :: d_step { node == 2 && is_disk_full -> is_disk_full = false }
#ifdef EXIT_ON_FULL_DISK
  :: d_step { own.state == starting && own.stored_number < own.number && !can_write(node) -> own.state = exited }
#endif
#ifdef EXIT_ON_ANY_RESPONSE
  :: d_step { own.state == starting && !knows_node(node, node) -> own.state = exited }
#endif
  :: d_step { own.state == listening && node == 2 && may_stop -> own.state = stopped }
  od
}

/* The requests of node to peer. */
proctype contact_peer(byte node; byte peer) {
end:
  do
  :: d_step {
       is_running(node) && nodes[peer].state == listening && nodes[peer].stored_number > own.number &&
       (knows_node(node, peer) || has_file_entry(node, peer) || ((own.hints >> peer) & 1)) ->
       own.number = nodes[peer].stored_number
     }
#ifndef SKIP_ANNOUNCEMENTS
  :: d_step {
       own.state == listening && nodes[peer].state == listening && own.number > nodes[peer].number &&
       knows_node(node, peer) && (nodes[peer].hints | get_members(own.number)) != nodes[peer].hints ->
       nodes[peer].hints = nodes[peer].hints | get_members(own.number)
     }
#endif
  od
}

init {
  byte node, peer;
  atomic {
    select(may_stop : 0 .. 1);
    select(is_disk_full : 0 .. 1);
    for (node : 0 .. NODE_COUNT - 1) {
      if
      :: is_member(node, LAST_CONFIGURATION) ->
         run run_log_node(node);
         for (peer : 0 .. NODE_COUNT - 1) {
           if
           :: peer != node && is_member(peer, LAST_CONFIGURATION) -> run contact_peer(node, peer)
           :: else
           fi
         }
      :: else
      fi
    }
  }
  timeout -> assert((may_stop || is_current(2)) && is_current(4) && is_current(5))
}
