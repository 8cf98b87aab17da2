"""LangGraph's checkpoints and writes, to and from a thread's entries."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    WRITES_IDX_MAP,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
    get_checkpoint_id,
    get_serializable_checkpoint_metadata,
)
from langgraph.checkpoint.serde.base import SerializerProtocol

from .records import Content, Typed
from .thread import Saved
from .writers import Write


def namespace_of(config: RunnableConfig) -> str:
    return config["configurable"].get("checkpoint_ns") or ""


def config_of(thread_id: str, namespace: str, checkpoint_id: str) -> RunnableConfig:
    names = {"thread_id": thread_id, "checkpoint_ns": namespace, "checkpoint_id": checkpoint_id}
    return {"configurable": names}


def encode_checkpoint(
    serde: SerializerProtocol,
    config: RunnableConfig,
    checkpoint: Checkpoint,
    metadata: CheckpointMetadata,
    changed: dict[str, Typed],
) -> Write:
    """Takes the bytes of the channels that have not `changed` from the parent."""
    values = checkpoint["channel_values"]
    parent_id = get_checkpoint_id(config)
    rest = {**checkpoint, "channel_values": {}}
    body = [rest, get_serializable_checkpoint_metadata(config, metadata), parent_id]

    def inherit(content: Content, parent: Content | None) -> Content:
        kept = _unchanged(serde, checkpoint, parent) | changed if parent else changed
        channels = {name: kept.get(name) or serde.dumps_typed(it) for name, it in values.items()}
        return replace(content, channels=channels)

    content = Content(namespace_of(config), checkpoint["id"], serde.dumps_typed(body), changed)
    return Write(content, parent_id, inherit)


def _unchanged(
    serde: SerializerProtocol, checkpoint: Checkpoint, parent_content: Content
) -> dict[str, Typed]:
    """The parent's values that have the same versions in its child."""
    parent, _, _ = serde.loads_typed(parent_content.body)
    stored = {name: serde.dumps_typed(it) for name, it in parent["channel_values"].items()}
    stored |= parent_content.channels or {}
    return {
        name: stored[name]
        for name, version in parent["channel_versions"].items()
        if name in stored and checkpoint["channel_versions"].get(name) == version
    }


def encode_writes(
    serde: SerializerProtocol,
    config: RunnableConfig,
    writes: Sequence[tuple[str, Any]],
    task_id: str,
    task_path: str,
) -> Write:
    body = serde.dumps_typed([task_id, task_path, [[*it] for it in writes]])
    return Write(Content(namespace_of(config), config["configurable"]["checkpoint_id"], body, None))


def decode(serde: SerializerProtocol, thread_id: str, saved: Saved) -> CheckpointTuple:
    by_place: dict[tuple[str, int], tuple[str, str, Any]] = {}
    for entry in saved.writes:
        task_id, task_path, own = serde.loads_typed(entry.content.body)
        for index, (channel, value) in enumerate(own):
            place = (task_id, WRITES_IDX_MAP.get(channel, index))
            # A repeat changes no ordinary write, but replaces an error or an interrupt.
            if place[1] < 0 or place not in by_place:
                by_place[place] = (task_path, channel, value)
    places = sorted(by_place, key=lambda place: (by_place[place][0], *place))
    pending = [(place[0], *by_place[place][1:]) for place in places]

    content = saved.checkpoint.content
    checkpoint, metadata, parent_id = serde.loads_typed(content.body)
    for name, value in (content.channels or {}).items():
        checkpoint["channel_values"][name] = serde.loads_typed(value)
    config = config_of(thread_id, content.namespace, content.checkpoint_id)
    parent_config = config_of(thread_id, content.namespace, parent_id) if parent_id else None
    return CheckpointTuple(config, checkpoint, metadata, parent_config, pending)
