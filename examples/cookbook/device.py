"""A device's latest state: old readings expire, but the last one stays however long the device is quiet."""

import os
import time
import uuid

from freshet import Freshet

URLS = os.environ.get("FRESHET_SERVER", "http://127.0.0.1:4437").split(",")
FLEET = f"cookbook/devices/{uuid.uuid4()}/"

with Freshet(URLS, token=os.environ.get("FRESHET_TOKEN")) as client:
    # A real fleet would keep its readings for days.
    producer = client.producer(create=True, retention=1, keep_last=1)
    for celsius in (18, 19, 21):
        producer.append(FLEET + "kitchen", {"celsius": celsius})
    producer.append(FLEET + "cellar", {"celsius": 11})
    producer.flush()

    while client.info(FLEET + "kitchen").first < 2:
        time.sleep(0.2)

    names = [stream.name for stream in client.list(FLEET)]
    latest = {name.removeprefix(FLEET): client.page(name, last=1).records[0].value for name in names}
    assert latest == {"cellar": {"celsius": 11}, "kitchen": {"celsius": 21}}
    print(latest)
