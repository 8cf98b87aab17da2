"""Works out which of a join's branches had finished when a checkpoint was made.

LangGraph keeps their names in a set, which the checkpoint shares with the running graph. By the time the
checkpoint is handed over, a longer branch may have finished too. A run that went on from there would run
the join beside that branch, and so with its result from an earlier turn.
"""

from collections.abc import Callable
from typing import Any

from langgraph.checkpoint.base import Checkpoint

_SENDS = "__pregel_tasks"
_RESUMPTION = "__interrupt__"


def is_join(channel: str) -> bool:
    """A join's channel is named such as `join:left+right:next`."""
    return channel.startswith("join:") and channel.count(":") == 2


def as_of_step(
    channel: str, value: Any, checkpoint: Checkpoint, parent: Checkpoint, held: Callable[[str], Any]
) -> Any:
    """Keeps the branches that the join was still holding, and those that ran in the checkpoint's step.

    `parent` is the checkpoint of the step before, and `held` gives its value of a channel, or `None`.
    """

    def has_seen_news(node: str, only: str | None = None) -> bool:
        now, before = (it["versions_seen"].get(node, {}) for it in (checkpoint, parent))
        return now.get(only) != before.get(only) if only else now != before

    sends_at_resumption: Any = checkpoint["versions_seen"].get(_RESUMPTION, {}).get(_SENDS)
    sends_in_parent = parent["channel_versions"].get(_SENDS)
    if sends_at_resumption and (not sends_in_parent or sends_at_resumption > sends_in_parent):
        # The run has begun with a command that sends, and no checkpoint says to which nodes.
        return value
    _, branches, target = channel.split(":")
    earlier, was_due = _parts(held(channel) or set())
    was_full = set("+".join(earlier).split("+")) == set(branches.split("+"))
    if was_full and was_due and has_seen_news(target, channel):
        earlier = set()
    sent_to = {it.node for it in held(_SENDS) or ()}
    finished, is_due = _parts(value)
    kept = {it for it in finished if it in earlier or it in sent_to or has_seen_news(it)}
    return kept if isinstance(value, set) else (kept, is_due)


def _parts(value: Any) -> tuple[set[str], bool]:
    """The join of a deferred node also says whether the graph has nothing else to do."""
    return (value, True) if isinstance(value, set) else (set(value[0]), value[1])
