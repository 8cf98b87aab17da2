"""Keeps the values of the checkpoints that LangGraph has made and has yet to hand over.

A checkpoint waits until the one before it is stored, and shares its values with the running graph. A join's
channel changes its value in place, and so may a reducer. The checkpoint would then hold a later step's changes.

LangGraph asks the saver for a version just before a step changes any channel. That call does not say for which
graph it is, so the graph's loop is found on the stack.
"""

from collections.abc import Container, Mapping
from typing import Any

from langgraph.checkpoint.base import ChannelVersions, Checkpoint, get_checkpoint_id
from langgraph.checkpoint.serde.base import SerializerProtocol

from .records import Typed
from .stack import nearest_call


def _loop_that_applies_writes() -> Any:
    frame = nearest_call("apply_writes")
    return frame.f_back.f_locals.get("self") if frame and frame.f_back else None


class QueuedCheckpoints:
    def __init__(self) -> None:
        self._by_id: dict[str | None, tuple[ChannelVersions, Mapping[str, Typed]]] = {}

    def keep_before_step(self, serde: SerializerProtocol) -> None:
        """Serialises the last checkpoint of the calling graph, unless that is stored already."""
        loop = _loop_that_applies_writes()
        storing = getattr(loop, "_put_checkpoint_fut", None)
        if not storing or storing.done() or (own_id := loop.checkpoint["id"]) in self._by_id:
            return
        parent_id = loop.prev_checkpoint_config and get_checkpoint_id(loop.prev_checkpoint_config)
        earlier_versions, earlier = self._by_id.get(parent_id, ({}, {}))
        versions, values = {**loop.checkpoint["channel_versions"]}, {}
        for name, value in loop.checkpoint["channel_values"].items():
            is_same = name in earlier and earlier_versions.get(name) == versions.get(name)
            values[name] = earlier[name] if is_same else serde.dumps_typed(value)
        self._by_id[own_id] = versions, values
        storing.add_done_callback(lambda _: self._by_id.pop(own_id, None))

    def serialise(
        self, serde: SerializerProtocol, checkpoint: Checkpoint, names: Container[str]
    ) -> dict[str, Typed]:
        """The values that the checkpoint had when it was made, of the channels with these names."""
        values = {k: v for k, v in checkpoint["channel_values"].items() if k in names}
        if checkpoint["id"] not in self._by_id:
            # The graph may run on another thread. It changes no value before it has had them all kept.
            try:
                own = {name: serde.dumps_typed(it) for name, it in values.items()}
                if checkpoint["id"] not in self._by_id:
                    return own
            except Exception:
                if checkpoint["id"] not in self._by_id:
                    raise
        _, kept = self._by_id[checkpoint["id"]]
        return {name: kept.get(name) or serde.dumps_typed(it) for name, it in values.items()}
