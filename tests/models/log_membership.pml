/* Changes of the log's voters, with elections, stale processes, and a disk that is emptied or rolled back.
 * check_models.sh checks it with spin. journal/log-membership.md explains the protocol and the abstractions.
 *
 * VOTERS_0 to VOTERS_2 are the successive configurations, as bit masks of nodes. Each of these macros removes one
 * rule, and must lead to a violation: SKIP_INSTALLATION, COUNT_NEWER_RESPONSES, RECOVER_FROM_HALF,
 * COUNT_LOST_INSTALLATION. */

#ifndef TERM_COUNT
#define TERM_COUNT 2
#endif
#define LAST_CONFIGURATION 2
#define LOG_CAPACITY 4

#define get_voters(number) (number == 0 -> VOTERS_0 : (number == 1 -> VOTERS_1 : VOTERS_2))
#define has_node(node_mask, node) (((node_mask) >> (node)) & 1)
#define count_nodes(node_mask) (has_node(node_mask, 0) + has_node(node_mask, 1) + has_node(node_mask, 2) + has_node(node_mask, 3) + has_node(node_mask, 4))
#define is_majority(node_mask, number) (2 * count_nodes((node_mask) & get_voters(number)) > count_nodes(get_voters(number)))
#define is_half(node_mask, number) (2 * count_nodes((node_mask) & get_voters(number)) >= count_nodes(get_voters(number)))
#define get_maximum(left, right) (left > right -> left : right)

/* A position is a term and a record count. It identifies a prefix of the log of that term's primary. */
#define make_position(term, length) ((term) * 8 + (length))
#define get_term(position) ((position) / 8)
#define get_length(position) ((position) % 8)
#define has_position(term, position) (primaries[term].record_terms[get_length(position)] == get_term(position))

typedef LogNode {
  byte term;
  byte position;
  byte number; /* of the configuration in its control file */
  bool is_recovering
};

typedef Primary {
  bool is_elected;
  byte number; /* of the configuration that it uses */
  byte votes;
  byte position;
  byte record_terms[LOG_CAPACITY + 1];
  byte record_numbers[LOG_CAPACITY + 1] /* the last configuration up to each record */
};

LogNode nodes[NODE_COUNT];
Primary primaries[TERM_COUNT + 1];
byte committed_position;
byte committed_number;
bool has_lost_disk;
#ifdef COUNT_LOST_INSTALLATION
byte lost_node_mask, lost_term, lost_number; /* what that node had reported before */
#endif
hidden byte loop_index, node_mask, length, newest;

#define select_nodes(condition) \
  node_mask = 0; \
  for (loop_index : 0 .. NODE_COUNT - 1) { node_mask = node_mask | ((!nodes[loop_index].is_recovering && (condition)) << loop_index) }
#define own primaries[own_term]

inline append_record(configuration) {
  length = get_length(own.position) + 1;
  own.record_terms[length] = own_term;
  own.record_numbers[length] = configuration;
  own.position = make_position(own_term, length)
}

/* The messages between the candidate or primary of own_term and one log node. */
proctype exchange_messages(byte own_term; byte node) {
end:
  do
  :: d_step {
       !own.is_elected && !nodes[node].is_recovering && nodes[node].term < own_term ->
       nodes[node].term = own_term;
       if
#ifndef COUNT_NEWER_RESPONSES
       :: nodes[node].number > own.number
#endif
       :: !has_node(get_voters(own.number), node)
       :: else ->
          own.votes = own.votes | (1 << node);
          own.position = get_maximum(own.position, nodes[node].position)
       fi
     }
  :: d_step {
       own.is_elected && nodes[node].term <= own_term && nodes[node].position < own.position ->
       nodes[node].term = own_term;
       nodes[node].position = own.position
     }
  od
}

proctype run_primary(byte own_term) {
end:
  do
  :: d_step { own.number < committed_number && (own.is_elected || own.votes == 0) -> own.number++ }
  :: d_step {
       !own.is_elected && is_majority(own.votes, own.number) && get_length(own.position) < LOG_CAPACITY ->
       for (loop_index : 1 .. get_length(own.position)) {
         own.record_terms[loop_index] = primaries[get_term(own.position)].record_terms[loop_index];
         own.record_numbers[loop_index] = primaries[get_term(own.position)].record_numbers[loop_index]
       }
       append_record(own.record_numbers[length - 1]);
       own.is_elected = true;
       own.votes = 0
     }
  :: d_step { /* commit */
       own.is_elected ->
       select_nodes(nodes[loop_index].term == own_term && nodes[loop_index].position == own.position);
       if
       :: is_majority(node_mask, own.number) ->
          assert(own.position > committed_position || has_position(get_term(committed_position), own.position));
          committed_position = get_maximum(committed_position, own.position);
          committed_number = get_maximum(committed_number, own.record_numbers[get_length(own.position)])
       :: else
       fi
     }
  :: d_step { /* propose the next configuration */
       own.is_elected && get_length(own.position) < LOG_CAPACITY && own.number < LAST_CONFIGURATION &&
       own.number == own.record_numbers[get_length(own.position)] && committed_position >= make_position(own_term, 0) ->
#ifdef SKIP_INSTALLATION
       node_mask = get_voters(own.number);
#else
       select_nodes(nodes[loop_index].term == own_term && nodes[loop_index].number >= own.number);
#endif
#ifdef COUNT_LOST_INSTALLATION
       node_mask = node_mask | (lost_term == own_term && lost_number >= own.number -> lost_node_mask : 0);
#endif
       if
       :: is_majority(node_mask, own.number) -> append_record(own.number + 1)
       :: else
       fi
     }
  :: own.is_elected && own_term >= get_term(committed_position) && !has_position(own_term, committed_position) ->
     assert(false) /* a primary lacks a commit */
  od
}

/* The node recovers from all active voters but absent_node, if none of them has a newer configuration. */
inline recover_without(absent_node) {
  d_step {
    nodes[node].is_recovering ->
    select_nodes(loop_index != absent_node && nodes[loop_index].number <= nodes[node].number);
    node_mask = node_mask & get_voters(nodes[node].number);
    if
#ifdef RECOVER_FROM_HALF
    :: is_half(node_mask, nodes[node].number) ->
#else
    :: is_majority(node_mask, nodes[node].number) ->
#endif
       for (loop_index : 0 .. NODE_COUNT - 1) {
         nodes[node].term = get_maximum(nodes[node].term, has_node(node_mask, loop_index) * nodes[loop_index].term);
         nodes[node].position = get_maximum(nodes[node].position, has_node(node_mask, loop_index) * nodes[loop_index].position)
       }
       nodes[node].is_recovering = false
    :: else
    fi
  }
}

/* Incarnations keep a candidate from counting the vote of a process whose disk has been rebuilt. */
inline lose_disk(older_term, older_position, older_number) {
  d_step {
    !has_lost_disk ->
    has_lost_disk = true;
#ifdef COUNT_LOST_INSTALLATION
    lost_node_mask = 1 << node;
    lost_term = nodes[node].term;
    lost_number = nodes[node].number;
#endif
    for (loop_index : 1 .. TERM_COUNT) { primaries[loop_index].votes = primaries[loop_index].votes & ~(1 << node) }
    nodes[node].is_recovering = true;
    nodes[node].term = older_term;
    nodes[node].position = older_position;
    nodes[node].number = older_number
  }
}

proctype run_log_node(byte node) {
end:
  do
  :: d_step { nodes[node].number < committed_number -> nodes[node].number++ }
  :: lose_disk(0, 0, 0)
  :: lose_disk(nodes[node].term, nodes[node].position, 0)
  :: lose_disk(get_term(nodes[node].position), nodes[node].position, nodes[node].number)
  :: lose_disk(nodes[node].term, 0, nodes[node].number)
  :: recover_without(0)
  :: recover_without(1)
  :: recover_without(2)
  :: recover_without(3)
  :: recover_without(4)
  od
}

/* A reader with any committed configuration finds the last commit in each majority that has no newer one. */
proctype read_latest_position() {
end:
  do
  :: d_step {
       for (newest : 0 .. committed_number) {
         select_nodes(nodes[loop_index].number <= newest && nodes[loop_index].position < committed_position);
         assert(!is_majority(node_mask, newest))
       }
       skip
     }
  od
}

init {
  byte node, term;
  atomic {
    for (term : 1 .. TERM_COUNT) {
      run run_primary(term);
      for (node : 0 .. NODE_COUNT - 1) { run exchange_messages(term, node) }
    }
    for (node : 0 .. NODE_COUNT - 1) { run run_log_node(node) }
    run read_latest_position()
  }
}
