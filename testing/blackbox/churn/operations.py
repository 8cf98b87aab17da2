"""An operation on a stream, sent by any of the three ways, and its answer in terms that are common to them."""

import hashlib

from rig.wire import call, curl, fork_of, offset, path, producer_headers

STATUSES = {
    "create": {201: "created", 200: "found", 409: "conflict"},
    "fork": {201: "created", 200: "found", 409: "conflict", 400: "beyond_tail", 410: "trimmed"},
    "append": {200: "appended", 204: "appended", 403: "stale_producer", 409: "stream_seq_regressed", 412: "not_next"},
    "trim": {204: "found", 400: "beyond_tail"},
    "delete": {204: "deleted"},
    "inspect": {200: "found"},
    "read": {200: "read", 400: "beyond_tail"},
}
CODES = {"overloaded": "refused", "unavailable": "refused", "exists": "conflict"}


def padded(value):
    """Every eighth record is large, so that short streams also get objects of their own."""
    return value if value % 8 else f"{value} {hashlib.shake_128(b'%d' % value).hexdigest(8192)}"


def unpadded(record):
    value = record.split()[0] if isinstance(record, str) else ""
    return int(value) if value.isdigit() and padded(int(value)) == record else record


def failure(answer):
    if answer.status in (429, 503):
        return "retry-after" in answer.headers and answer.headers.get("freshet-outcome") or "no retry signal"
    return f"status {answer.status}" if answer.status else "unknown" if answer.sent else "refused"


def as_request(op):
    headers = {
        "Freshet-Create": "true" if op.get("create") else None,
        "Stream-Closed": "true" if op.get("close") else None,
        "Freshet-If-Next": offset(op["if_next"]) if "if_next" in op else None,
        "Stream-Seq": op.get("stream_seq"),
        "Stream-TTL": op.get("ttl"),
        "Stream-Expires-At": op.get("expires_at"),
        "Freshet-Retention": op.get("retention"),
        **(producer_headers(**op["producer"]) if "producer" in op else {}),
        **(fork_of(op["source"], op.get("at")) if "source" in op else {}),
    }
    start = f"offset={offset(op['from'])}" if "from" in op else "last=1000"
    method, query = {
        "create": ("PUT", ""), "fork": ("PUT", ""), "append": ("POST", ""), "delete": ("DELETE", ""), "inspect": ("HEAD", ""),
        "trim": ("DELETE", f"before={offset(op.get('before', 0))}"), "read": ("GET", f"format=records&{start}"),
    }[op["do"]]
    return method, path(op["stream"], query), list(map(padded, op.get("records", []))) or b"", headers


def from_answer(op, answer):
    do, end, oldest = op["do"], answer.number("stream-next-offset"), answer.number("freshet-first-offset")
    closed = "stream-closed" in answer.headers
    result = ({404: "not_found", 410: "gone" if oldest is None else "trimmed"} | STATUSES[do]).get(answer.status)
    if result == "read":
        records = answer.json()
        return dict(
            result=result, first=records[0]["seq"] if records else end, next=end, closed=closed,
            records=[unpadded(r["json"]) for r in records], timestamps_ms=[r["timestamp_ms"] for r in records],
            up_to_date="stream-up-to-date" in answer.headers,
        )
    if result == "appended":
        duplicate = "producer" in op and answer.status == 204
        return dict(result=result, first=answer.number("freshet-first-seq"), next=end, duplicate=duplicate)
    if result in ("created", "found"):
        return dict(result=result, first=oldest, next=end, closed=closed)
    if do == "append" and answer.status == 409 and closed:
        result = "closed"
    known = {"next": end} if result == "not_next" else {"first": oldest} if result == "trimmed" and oldest else {}
    return dict(result=result or failure(answer), said=answer.body.decode().strip(), **known)


def as_item(op):
    fields = {field: list(map(padded, value)) if field == "records" else value for field, value in op.items()}
    return {fields.pop("do"): fields}


def from_item(item):
    [(result, fields)] = item.items()
    if result == "read":
        fields["records"] = list(map(unpadded, fields["records"]))
    return {"result": CODES.get(fields["code"], fields["code"]) if result == "error" else result, **(fields or {})}


async def in_a_batch(port, ops):
    answer = await call(port, "POST", "/v1/batch", list(map(as_item, ops)))
    return list(map(from_item, answer.json())) if answer.status == 200 else [{"result": failure(answer)}] * len(ops)


async def perform(port, op, way):
    if way == "batch" and op["do"] != "fork":
        return (await in_a_batch(port, [op]))[0]
    return from_answer(op, await (curl if way == "http/2" else call)(port, *as_request(op)))


async def listing(port, prefix, limit):
    """All pages, each from the node that `port` picks, or None if one fails."""
    streams, after = [], ""
    while after is not None:
        target = f"/v1/streams?prefix={prefix}&limit={limit}{after and '&after='}{after}"
        answer = await call(port(), "GET", target)
        if answer.status != 200:
            return None
        streams, after = streams + answer.json()["streams"], answer.json()["next_after"]
    return streams
