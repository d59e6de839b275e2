"""Commits, publishes and snapshots are points in one order, the log's. A cycle of constraints is a violation."""

import bisect
import collections
import itertools
from dataclasses import dataclass, field


@dataclass(slots=True, eq=False)
class Event:
    """A point of the log that was its end at some time between start and end. An auxiliary event has no name."""

    name: str | None = None
    start: float = 0
    end: float = 0
    lsn: int | None = None
    is_publish: bool = False
    successors: dict = field(default_factory=dict)  # the reason for each edge, by target

    def add_successor(self, successor, reason):
        self.successors.setdefault(successor, reason)

    def __str__(self):
        lsn_text = "" if self.lsn is None else f", LSN {self.lsn}"
        return f"{self.name} ({self.start:.4f} to {self.end:.4f} s{lsn_text})"


def link_by_time(events):
    """Orders every event before those that started after its end, with O(n) edges. Returns the auxiliary events."""
    events_by_end = sorted(events, key=lambda event: event.end)
    end_times = [event.end for event in events_by_end]
    barriers = [Event() for _ in events_by_end]
    for event, barrier in zip(events_by_end, barriers, strict=True):
        event.add_successor(barrier, "real time")
    for barrier, next_barrier in itertools.pairwise(barriers):
        barrier.add_successor(next_barrier, None)
    for event in events:
        if ended_count := bisect.bisect_left(end_times, event.start):
            barriers[ended_count - 1].add_successor(event, None)
    return barriers


def link_by_lsn(events):
    """Orders the events that have an LSN; a snapshot includes the publish at its LSN. Returns the auxiliary events."""

    def get_sort_key(event):
        return event.lsn, not event.is_publish

    barriers = [Event()]
    for _, group in itertools.groupby(sorted((e for e in events if e.lsn is not None), key=get_sort_key), get_sort_key):
        barriers.append(Event())
        for event in group:
            barriers[-2].add_successor(event, None)
            event.add_successor(barriers[-1], "lower LSN")
    return barriers


def find_cyclic_events(events):
    """Returns the events that a topological sort leaves: those on or after a cycle."""
    predecessor_counts = collections.Counter(successor for event in events for successor in event.successors)
    ready_events = [event for event in events if not predecessor_counts[event]]
    while ready_events:
        for successor in ready_events.pop().successors:
            predecessor_counts[successor] -= 1
            if not predecessor_counts[successor]:
                ready_events.append(successor)
    return [event for event in events if predecessor_counts[event]]


def find_shortest_cycle(origin):
    """Returns the cycle through origin with the fewest named events. origin must be on a cycle."""
    parents = {}
    queue = collections.deque([origin])
    while origin not in parents:
        event = queue.popleft()
        for successor in event.successors:
            if successor not in parents:
                parents[successor] = event
                (queue.append if successor.name else queue.appendleft)(successor)
    cycle = [origin]
    while parents[cycle[-1]] is not origin:
        cycle.append(parents[cycle[-1]])
    return cycle[::-1]


def describe_cycle(events):
    """Adds the order of time and LSNs to the edges of events. Returns the text of one cycle, or None."""
    cyclic_events = find_cyclic_events([*events, *link_by_time(events), *link_by_lsn(events)])
    if not cyclic_events:
        return None
    # Each of these has a predecessor among them, so a backward walk reaches a cycle.
    predecessors = {successor: event for event in cyclic_events for successor in event.successors}
    origin, visited = cyclic_events[0], set()
    while origin not in visited:
        visited.add(origin)
        origin = predecessors[origin]
    cycle = find_shortest_cycle(origin)
    edges = zip(cycle, [*cycle[1:], cycle[0]], strict=True)
    return " ".join(f"{event} -[{event.successors[successor]}]->" for event, successor in edges if event.name)
