# When a stream gets an object of its own

**Status:** in use. [A year of history](a-year-of-history.md) added objects for smaller streams, and [packs](packs.md) hold the smallest.

## The problem

A stream in an object of its own is never rewritten by merges, and replays in large reads. But each
such object is a PUT, and PUTs are the bill. `--stream-object-size` is how much a stream must have in
one merge to get one.

## The measurement

    freshet-lab bench soak --duration 4m --reclaim-within 1m --stream-object-size SIZE

Three nodes take 9,375 appends/s over 75,000 streams by Zipf's law, and 500 short-lived streams a
second. Figures are for each GB of records, and leave out the log, whose PUTs depend on time and not on
bytes. Amplification is compressed bytes written over raw bytes taken; these records compress 2.5
times. Prices are $5 for a million PUTs, $0.40 for a million GETs, and $23 for a TB-month.

| Threshold | Write amplification | with the log | PUTs | GETs | Requests for 30 TB | Keeping it, a month |
|---|---|---|---|---|---|---|
| 0 | 1.15 | 2.85 | 1,010,772 | 979,783 | **$163,801** | $123 |
| 256 KiB | 2.02 | 3.77 | 1,350 | 1,084 | **$264** | $90 |
| 4 MiB, two runs | 2.13, 2.15 | 3.88, 3.91 | 1,262, 1,348 | 1,079, 971 | **$254, $269** | $90 |
| 256 KiB, for 30 minutes, reclaiming within 2 | 3.61 | 5.39 | 1,564 | 4,775 | $309 | $89 |

Two thirds of this load's bytes are deleted, so keeping all of 30 TB would cost about $270. The log
adds $650 a month for each node at 50 PUTs/s: $5,200 for 8 nodes.

## The choice

256 KiB stays. A threshold of 0 halves the rewriting and costs six hundred times as much. Between
256 KiB and 4 MiB the bill does not move, so the lower one wins on rewriting, if only by 6%.

These runs are short, and reclaim far sooner than the default of a day, so most of their rewriting is
merges of whole shards to drop deleted streams. Months of data would pass through more tiers instead.
Creating 40 million streams of one record (`bench idle`) gave an amplification of 1.44 and 355 PUTs
for a GB; one stream of 1 GB (`bench replay`) gave 0.61 and 87.

Small objects are joined once a stream has eight. Joining each to the last, as a binary counter does,
would rewrite a byte six times on the way from 256 KiB to 16 MiB; this way it is about twice. Since
[large records](large-records.md), only objects under 1 MiB are joined, so it is about once.

[A year of history](a-year-of-history.md) showed what these short runs could not, and changed both rules: age counts
towards the threshold, and only objects under 64 KiB are joined.
