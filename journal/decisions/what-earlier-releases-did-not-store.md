# What earlier releases did not store

**Status:** in use, in the upgrade's steps and the assumptions of [the promises](../../docs/promises.md).

Some known issues concerned only data or programs of earlier releases. Each was fixed as far as the facts exist or a refusal is safe. This page proves that no release can decide the rest.
Each proof gives two histories that leave the same bytes, and need different answers. They are from reading, and have no tests.

## A fork of 0.1.0 whose creation an earlier release has given up

| | History A | History B |
|---|---|---|
| Under 0.1.0 | `x` is forked from `s` at 0, and gets records. | `x` is created, and gets the same records. `s` has no fork. |
| Then | An earlier release accepts the loss of the run with `x`'s creation and `s`'s reference. | It accepts the loss of the run with `x`'s creation. |
| What is stored | A head with default settings, no lineage and no mark | The same |
| An erasure of `s` must | Delete or name `x` | Leave `x` alone |

After that salvage, `x` also equals a stream that was created with default settings and has lost nothing. So to name every candidate would name most streams for ever.
The operator was given the names that had lost their settings, so the changelog's step is to erase those too.

The same goes for a later loss in a cluster that 0.2.0 upgraded from 0.1.0, and that was then restored or copied. It has a life and an ordinary era, like the copy of a cluster that 0.2.0 created.
To name all earlier streams that lose their creation would be possible there, but only by doing so in every restored cluster. The miss needs one loss to take the reference, the creation, and the rows that both the upgrade's and the restore's repairs have written, and to spare a row between them.
That is an assumption in [the promises](../../docs/promises.md#what-no-node-can-tell-apart).

## A restored copy whose stand-in is lost before it has been named

| | History A | History B |
|---|---|---|
| Under 0.3.0 | `s` is restored as `x`. | `t` is restored as `x`, or `x` as itself. |
| Then | The stand-in of `s` is lost, before any purge of version 3. | An unrelated row is lost. |
| What is stored | The tag of the original's ID, which is a hash that holds no name | The same |
| An erasure of `s` must | Delete or name `x` | Leave `x` alone |

The original may be long gone, or in another cluster, so its tag leads to no name. The changelog's steps are a purge after the upgrade, and to erase such copies by their own names after an earlier loss.

## A first append to a stream that an earlier release has restored

| | History A | History B |
|---|---|---|
| Before the backup | Producer `p` appends `r` with counter 0, and gets no answer. | Producer `q` appends `r`. |
| Then | 0.3.0 restores the stream by prefix, with its records and without its producers. | The same |
| The request | `p` appends `r` with counter 0, as a retry. | `p` appends `r` with counter 0, for the first time. |
| It must be | Refused, or called a duplicate | Stored |

Only the backup tells them apart, and a node has no access to it, nor need it still exist. To refuse every new producer would close those streams for good.
Freshet's clients send `Freshet-Last-Deletion`, and are refused already. The changelog's step is to stop any other producer that is still retrying.

## The offsets that 0.3.0's TypeScript and Python clients make

They give each record of a page the salt of the page's end.

| | History A | History B |
|---|---|---|
| The backup has | Records 0 to 9 | Records 0 to 9, of which 5 to 9 followed a snapshot that was put back |
| An owner with the salt `s`, of which the backup knows nothing, wrote | Record 10, after the backup | Other records from 5 on, before the snapshot was put back |
| The request | A read from 7, with the salt `s` | The same |
| It must get | The records | 404 |

The stream refuses, which is safe in both. Salts begin only when a node restarts after the upgrade has been finalised, so the changelog's step is to upgrade those two clients first.
