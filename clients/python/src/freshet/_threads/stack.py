"""Finds what LangGraph does not pass to a saver, among the calls that have led to the saver."""

import sys
from types import FrameType


def nearest_call(function: str) -> FrameType | None:
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_code.co_name != function:
        frame = frame.f_back
    return frame
