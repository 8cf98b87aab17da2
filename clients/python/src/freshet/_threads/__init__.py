"""How the checkpointer for LangGraph keeps a thread: in one stream, with one writer at a time."""
