# Former names

Older entries use these words, and [those that flags and metrics keep](../docs/glossary.md#former-names).

| Formerly | Now |
|---|---|
| vouch | to write a progress marker |
| steward; heir | coordinator; new owner |
| watch; suspicion; follower | controller; failure detector; map watcher |
| inquest; verdict; stretch | WAL recovery; its outcome; batch range |
| litter, tidy; calendar | garbage collection; sweep schedule |
| anchor; review; retired | fork reference; its check; soft-deleted |
| kin; loan; birth; moment | fork links; source range; creation; logical time |
| fates; early; confirm | in-doubt writes; reorder buffer; read barrier |
| errand; hindrance; series; elsewhere | call kind; hold reason; ordered calls; not owner |
| archive; reel; census; mint | run reader; table stream; list scan; object ID allocator |
| catalog; ledger; books; holdings | metadata client; metadata snapshot; commit state; owned shards |
| base; life; brake; pulse; lane, of threads | node context; supervisor; fatal signal; pause detector; thread pool |
| door (before it named a crate); gate; wicket; lobby | router; authenticator; auth cache; unauthenticated connections |
| scales; pan; lot | load model; node load; rendezvous score |
