"""The client's timers, in seconds. Those for calls are the same as the Rust client's."""

# How long a call is retried by default. It outlasts several failovers in a row.
DEFAULT_PATIENCE = 60.0
# How long a record waits for others to share its call. It is small beside a write to the bucket.
DEFAULT_LINGER = 0.005
# How often a busy producer makes a call that has few items, unless it lingers for less.
SMALL_CALL_EVERY = DEFAULT_LINGER
# How long a busy producer's record waits for a call to its owner, before it takes one to any node.
LONGEST_TURN = 4 * SMALL_CALL_EVERY
# A producer remembers an idle stream's opening for between one and two of these.
OPENINGS_GENERATION = 600.0
# How long an `append_all` waits for its first value, before it spends a commit on creating its stream.
EARLY_CREATION_DELAY = 0.25
# How often a client that is in use fetches the map, and tries the owners that it has not reached.
REFRESH_MAP_EVERY = 5.0
# How much longer it waits if its token may not see the map. A later token may.
FORBIDDEN_MAP_PAUSE = 600.0
# The timeout for the map. A slow call checks twice as often that its node still is an owner.
MAP_TIMEOUT = 1.0
# The silence after which an address from the map is checked again, as a stranger may have it by then.
RECOGNITION_LASTS = 1.0
# How often the plain client's loop takes the records of other threads, while those keep coming.
POLL_EVERY = DEFAULT_LINGER
# The latency beyond which a call shows a backlog. It is well above an append's usual latency.
DEFAULT_SLOW_CALL = 0.5
# The timeout for getting a connection. Nothing has been sent yet, so another node can be tried.
CONNECT_TIMEOUT = 2.0
# For how long a name's addresses are used without another look-up.
ANSWER_FRESH_FOR = 1.0
# How long after the start of a look-up the last answer is used in its place.
LAST_ANSWER_AFTER = 0.25
# How long an idle connection is used again. A node or a proxy could be closing an older one.
KEEP_ALIVE = 5.0
# The timeout for the head of a response, and for each later part of it. A node may hold a request
# for 10 s, and sends something on a tail every 5 s.
RESPONSE_TIMEOUT = 15
# The silence after which a request is overdue, and its address is probed for a frozen node.
PROBE_AFTER = 1.0
# The same between two parts of a tail's response.
PROBE_TAIL_AFTER = 5 + PROBE_AFTER
# A probe that is unanswered for this long after another has been answered has met a frozen node.
PROBE_LAG = 1.25
# For how long an address then counts as having a frozen node. It outlasts a balancer's own checks.
FROZEN_VERDICT_STANDS = 10.0
# The pause after a first round of probes that has found none. It doubles with each further one.
FIRST_PROBE_PAUSE = 0.25
# The cap on that pause, and the timeout of a probe.
LONGEST_PROBE_PAUSE = 4.0
# The pause before a call's first retry, which doubles with each further one.
FIRST_RETRY_PAUSE = 0.02
# The cap on that pause, so that a call goes through soon after a failover has ended.
LONGEST_RETRY_PAUSE = 1.0
# How often one retry may go although the retry budget is empty.
FREE_RETRY_EVERY = 0.1
# The least time for which a call waits its turn while no other succeeds, whatever its patience.
SHORTEST_STALL = 1.0
# How long `flush` and `close` wait for one future's callbacks, which may be waiting for their caller.
CALLBACK_PATIENCE = 1.0
# The same at the program's exit, after which the callbacks that are left never run.
CALLBACK_PATIENCE_AT_EXIT = 10.0
# How often the clock is read while a call is under way.
TICK = 0.5
# A longer time between two readings of the clock shows that the program was not running.
LONGEST_TICK = 3 * TICK
# A live view's line that comes within this of the last is part of a backlog, which is read first.
VIEW_LINES_APART = 0.002
# The longest that a copy of the view waits for that.
LONGEST_VIEW_CATCH_UP = 0.1
# How often a worker saves its position. Its successor repeats about this much of its work.
COMMIT_EVERY = 1.0
# How long a worker that has died keeps its streams by default. It outlasts a failover.
DEFAULT_LEASE = 15
# The first pause of a worker whose share is due to change, for the changes that it has in hand.
FIRST_HANDOVER_PAUSE = 2.0
# How often it looks meanwhile whether they are committed.
HANDOVER_CHECK = 0.05

# A run's worker stores a beat this often. A reader gives up after twice this, and two seconds more.
RUN_BEAT_INTERVAL = 2.5
# For how long a beat may be unanswered before another is sent beside it.
RUN_BEAT_OVERDUE = 2.0
# How often a reader looks for a run that its worker has yet to begin.
RUN_CREATION_POLL = 0.1
# How often, at most, a LangGraph run renews the streams that 0.4.0 gave its thread's subgraphs.
THREAD_RENEWAL_INTERVAL = 1.0
