"""What a run's events have left open, and what a successor adds and leaves out to make one run of two."""

import json
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, Literal

Event = Mapping[str, Any]
# Something that is open: the type of the event that ends it, its name, and a step's owner.
_Name = tuple[str, str, str | None]

WORKER_LOST = "worker_lost"
"""The `code` of the `RUN_ERROR` with which a reader is told that the run's worker has gone silent."""

LAST_TYPES = ("RUN_FINISHED", "RUN_ERROR")
_CUT_OFF = "cut off, since its worker was lost"
# For each event that opens something: the type of the event that ends it, and the field that names it.
_ENDINGS = {
    "TEXT_MESSAGE_START": ("TEXT_MESSAGE_END", "messageId"),
    "TOOL_CALL_START": ("TOOL_CALL_END", "toolCallId"),
    "REASONING_START": ("REASONING_END", "messageId"),
    "REASONING_MESSAGE_START": ("REASONING_MESSAGE_END", "messageId"),
    "STEP_STARTED": ("STEP_FINISHED", "stepName"),
}
_FIELDS = dict(_ENDINGS.values())
# The events that end no call which comes in chunks.
_ASIDES = (
    "RAW",
    "ACTIVITY_SNAPSHOT",
    "ACTIVITY_DELTA",
    "REASONING_ENCRYPTED_VALUE",
    "SUBAGENT_STARTED",
)
_SUBAGENT_ENDINGS = ("SUBAGENT_FINISHED", "SUBAGENT_ERROR")


@dataclass(slots=True)
class _Call:
    """A call of a tool that has no result. A page runs such calls once the run has finished."""

    tool: str
    owner: Event
    state: Literal["current", "a predecessor's", "void"] = "current"
    chunks: list[str] = field(default_factory=list)
    """Its arguments, if it comes in chunks. No event ends such a call."""

    def lacks_chunks(self, is_last: bool) -> bool:
        """Empty arguments are whole once another event has followed them."""
        try:
            json.loads("".join(self.chunks))
        except ValueError:
            return is_last or any(self.chunks)
        return False


def _owner(event: Event) -> Event:
    owner = event.get("subagentRunId")
    return {} if owner is None else {"subagentRunId": owner}


def _name(ending: str, event: Event) -> _Name:
    """An agent and its subagents may each have a step of one name."""
    owner = event.get("subagentRunId") if ending == "STEP_FINISHED" else None
    return ending, event[_FIELDS[ending]], owner


class RunSoFar:
    def __init__(self) -> None:
        self.has_begun = False
        self.has_ended = False
        self._is_taken_over = False
        self._endings: dict[_Name, Event] = {}
        self._calls: dict[str, _Call] = {}
        # For the agent and each subagent, the ID of the call that its next chunk may go on with.
        self._chunked: dict[str | None, str] = {}
        # Whether each subagent is still at work. An ID can be started and ended only once in a run.
        self._subagents: dict[str, bool] = {}

    def note(self, event: Event) -> None:
        """Takes each event that is stored."""
        kind = event["type"]
        self.has_begun |= kind == "RUN_STARTED"
        self.has_ended |= kind in LAST_TYPES
        if kind in _ENDINGS:
            ending, key = _ENDINGS[kind]
            self._endings[_name(ending, event)] = {
                "type": ending,
                key: event[key],
                **_owner(event),
            }
        elif kind in _FIELDS:
            self._endings.pop(_name(kind, event), None)
        elif kind == "SUBAGENT_STARTED" or kind in _SUBAGENT_ENDINGS:
            self._subagents[event["subagentRunId"]] = kind == "SUBAGENT_STARTED"
        elif kind == "TOOL_CALL_RESULT":
            self._calls.pop(event["toolCallId"], None)
        if kind == "TOOL_CALL_START":
            self._note_call(event["toolCallId"], _Call(event["toolCallName"], _owner(event)))
        if kind == "TOOL_CALL_CHUNK":
            self._note_chunk(event)
        elif kind not in _ASIDES:
            self._chunked.pop(event.get("subagentRunId"), None)

    def _note_chunk(self, chunk: Event) -> None:
        """A chunk need not name its call, nor its subagent if only one has a call open."""
        owner, open_ids = chunk.get("subagentRunId"), [*self._chunked.values()]
        only_id = open_ids[0] if len(open_ids) == 1 else None
        call_id = chunk.get("toolCallId") or self._chunked.get(owner, only_id)
        if call_id and call_id not in open_ids:
            self._chunked[owner] = call_id
            if chunk.get("toolCallName"):
                self._note_call(call_id, _Call(chunk["toolCallName"], _owner(chunk)))
        if call_id in self._calls:
            self._calls[call_id].chunks.append(chunk.get("delta") or "")

    def _note_call(self, call_id: str, call: _Call) -> None:
        """A predecessor's whole call may be from a step that was stored. A repeat shows that it is not."""
        for earlier in self._calls.values():
            if earlier.state == "a predecessor's" and earlier.tool == call.tool:
                earlier.state = "void"
        self._calls[call_id] = call

    def take_over(self) -> list[Event]:
        """Notes that a successor begins, and gives the events that end what is open, innermost first.

        Subagents stay open, since the successor may go on within one, or begin one again under its ID.
        """
        self._is_taken_over = True
        for call_id, call in self._calls.items():
            is_open = ("TOOL_CALL_END", call_id, None) in self._endings
            if is_open or call.lacks_chunks(call_id in self._chunked.values()):
                call.state = "void"
            elif call.state == "current":
                call.state = "a predecessor's"
        return [*reversed(self._endings.values())]

    def admit(self, event: Event) -> list[Event]:
        """The events to store for one that the worker has given."""
        kind = event["type"]
        if not self._is_taken_over:
            return [event]
        if kind == "RUN_FINISHED":
            return [*self._failures(), event]
        if kind == "SUBAGENT_STARTED":
            is_news = event["subagentRunId"] not in self._subagents
        elif kind in _SUBAGENT_ENDINGS:
            is_news = self._subagents.get(event["subagentRunId"], False)
        elif kind in _FIELDS:
            is_news = _name(kind, event) in self._endings
        else:
            is_news = kind != "RUN_STARTED"
        return [event] if is_news else []

    def _failures(self) -> list[Event]:
        """Keeps a run that succeeds from saying that its lost workers' calls and subagents did."""
        results: list[Event] = [
            {"type": "TOOL_CALL_RESULT", "toolCallId": it, "messageId": f"{it}:{WORKER_LOST}"}
            | {"content": f"Error: the call was {_CUT_OFF}", **call.owner}
            for it, call in self._calls.items()
            if call.state == "void"
        ]
        error = {"type": "SUBAGENT_ERROR", "code": WORKER_LOST, "message": _CUT_OFF}
        at_work = [it for it, is_at_work in self._subagents.items() if is_at_work]
        return [*results, *(error | {"subagentRunId": it} for it in reversed(at_work))]
